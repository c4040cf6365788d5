"""Calls to the HTTP API. Each notes when it was sent and what came back.

A call with no answer, or with 503, may or may not have taken effect.
"""

import hashlib
import random
import time
import uuid
from typing import Any

import httpx
import msgspec

from audit.history import History
from audit.layout import replica_of

TIMEOUT_S, RETRY_S = 3.0, 120
AT_REST_S = 0.5
LAG_S = 10.0  # for the last record to reach every coordinator
STALE = "Firstfault-Stale"


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


class Api:
    def __init__(
        self, urls: dict[str, str], history: History, http: httpx.Client | None = None
    ) -> None:
        self.nodes = list(urls)
        self._urls, self._history = urls, history
        self._http = http or httpx.Client(timeout=TIMEOUT_S, trust_env=False)
        self._records: dict[str, dict[str, Any]] = {}

    def add(self, node: str, url: str) -> None:
        self._urls[node] = url
        self.nodes = [*self.nodes, node]

    def close(self) -> None:
        self._http.close()

    def get(self, node: str, path: str, **query: Any) -> httpx.Response | None:
        try:
            response = self._http.get(self._urls[node] + path, params=query)
        except httpx.TransportError:
            return None
        if response.status_code == 500:
            self._history.note("trouble", text=f"{node} answered 500 to GET {path} {query}")
        return response if response.status_code == 200 else None

    def current(self, path: str) -> Any:
        """An answer that a majority confirmed, or None."""
        response = self.get(random.choice(self.nodes), path)
        return response.json() if response and STALE not in response.headers else None

    def _post(self, kind: str, node: str, path: str, body: dict[str, Any]) -> int:
        sent_s, status, answer = time.time(), 0, None
        try:
            response = self._http.post(self._urls[node] + path, json=body)
            status = response.status_code
            answer = response.json() if status == 200 else response.text
        except httpx.TransportError:
            pass
        self._history.note(
            kind, node=node, path=path, sent_s=sent_s, body=body, status=status, answer=answer
        )
        return status

    def post_lines(self, node: str, post_id: str, host: str, lines: list[str]) -> int:
        return self._post("post", node, "/v1/events", {"id": post_id, "host": host, "lines": lines})

    def act_once(self, node: str, verb: str, request_id: str, **fields: Any) -> int:
        path = "/v1/recover" if verb == "recover" else f"/v1/actions/{verb}"
        body = {"request_id": request_id, "actor": "audit", **fields}
        return self._post("action", node, path, body)

    def change(self, **fields: Any) -> bool:
        node, body = random.choice(self.nodes), {"actor": "audit", **fields}
        return self._post("action", node, "/v1/coordinators", body) == 200

    def act(self, verb: str, at: list[str] | None = None, **fields: Any) -> int:
        """Retries under one id at any coordinator, and repeats a success once more."""
        request_id, deadline_s = uuid.uuid4().hex, time.time() + RETRY_S
        while time.time() < deadline_s:
            status = self.act_once(random.choice(at or self.nodes), verb, request_id, **fields)
            if status == 200:
                self.act_once(random.choice(at or self.nodes), verb, request_id, **fields)
            if status not in (0, 503):
                return status
            time.sleep(0.1)
        return 0

    def read_status(self, node: str) -> None:
        sent_s = time.time()
        if response := self.get(node, "/v1/status"):
            status = response.json()
            self._history.note(
                "status",
                node=node,
                sent_s=sent_s,
                slots=status["slot"],
                stale=STALE in response.headers,
                condition=status["condition"],
                members=[each["name"] for each in (status["quorum"] or {}).get("members", ())],
            )

    def read_ledger(self, node: str, since: int) -> int | None:
        """One page. Returns the slot after the last one read."""
        sent_s = time.time()
        if (values := self._page(node, since)) is None:
            return None
        self._note_ledger(node, sent_s, since, values, final=False)
        return since + len(values)

    def read_final_ledgers(self) -> bool:
        """Says whether they were at rest, since a record can be decided between two reads."""
        rounds = [(time.time(), list(map(self._whole, self.nodes)))]
        time.sleep(AT_REST_S if len(set(map(len, rounds[0][1]))) == 1 else LAG_S)
        rounds.append((time.time(), list(map(self._whole, self.nodes))))
        is_at_rest = rounds[0][1] == rounds[1][1] and all(rounds[0][1])
        for (sent_s, ledgers), final in zip(rounds, (False, is_at_rest), strict=True):
            for node, values in zip(self.nodes, ledgers, strict=True):
                self._note_ledger(node, sent_s, 0, values, final)
        return is_at_rest

    def _page(self, node: str, since: int) -> list[bytes] | None:
        if not (response := self.get(node, "/v1/ledger", since=since, wait_s=0)):
            return None
        return list(map(bytes, msgspec.msgpack.decode(response.content, type=list[msgspec.Raw])))

    def _whole(self, node: str) -> list[bytes]:
        """Empty unless every page came."""
        values: list[bytes] = []
        while page := self._page(node, len(values)):
            values += page
        return [] if page is None else values

    def _note_ledger(
        self, node: str, sent_s: float, since: int, values: list[bytes], final: bool
    ) -> None:
        """Each distinct value is noted once."""
        for value in values:
            if sha(value) not in self._records:
                entry = _decode(value)
                self._history.note("value", sha=sha(value), entry=entry)
                self._records[sha(value)] = entry["record"]
        if values:
            shas = [sha(value) for value in values]
            self._history.note(
                "ledger", node=node, sent_s=sent_s, since=since, shas=shas, final=final
            )

    def generation_of(self, rank: int) -> int:
        """The latest epoch whose plan, as any client has read it, restarts this rank."""
        records = list(self._records.values())
        job = next((record["job"] for record in records if record["type"] == "Begin"), None)
        if job is None:  # No client has read the ledger's start yet, so none has read a plan.
            return 0
        plans = [record["plan"] for record in records if record.get("plan")]
        replica = replica_of(job, rank)
        return max((p["epoch"] for p in plans if replica in p["replicas"] + p["parked"]), default=0)

    def read_costs(self, node: str, final: bool = False) -> list[int]:
        """Notes what each incident cost, and returns their numbers."""
        sent_s = time.time()
        if not (response := self.get(node, "/v1/incidents")):
            return []
        costs = [(row["number"], row["cost"]) for row in response.json()]
        stale = STALE in response.headers
        self._history.note("costs", node=node, sent_s=sent_s, stale=stale, costs=costs, final=final)
        return [number for number, _ in costs]

    def verdicts_read(self, host: str | None = None) -> int:
        """In all, or those that name a host."""
        verdicts = [each["verdict"] for each in list(self._records.values()) if "verdict" in each]
        return sum(host is None or host in verdict["hosts"] for verdict in verdicts)

    def read_incident(self, node: str, number: int) -> tuple[bytes, bytes] | None:
        """Notes the verdict and the plan, and returns the verdict and its bundle."""
        path = f"/v1/incidents/{number}"
        answers = [self.get(node, path + part) for part in ("", "/verdict", "/bundle")]
        detail, verdict, bundle = answers
        if not (detail and verdict and bundle):
            return None
        self._history.note(
            "incident",
            node=node,
            number=number,
            verdict=verdict.content.decode(),
            bundle=sha(bundle.content),
            plan=detail.json().get("plan"),
        )
        return verdict.content, bundle.content


def _decode(value: bytes) -> dict[str, Any]:
    entry = msgspec.msgpack.decode(value)
    if isinstance(entry, bytes):
        entry = msgspec.msgpack.decode(entry)
    record = entry["record"]
    record |= {key: sha(field) for key, field in record.items() if isinstance(field, bytes)}
    return entry
