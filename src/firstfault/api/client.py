"""A client of the HTTP API, for which any live coordinator will do.

A read goes to one endpoint, and then to all the rest if that is slow or fails, so a frozen
coordinator costs a moment. An answer that no majority confirmed is used only as a last resort.
An action is sent to a coordinator that answered, under one request id however often it is
retried.
"""

import queue
import ssl
import threading
import uuid
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from firstfault.api import models
from firstfault.api.errors import Rejected, Unreachable
from firstfault.recovery import records
from firstfault.wire.peers import parse_address
from firstfault.wire.tls import authority_path

DEFAULT_API_PORT = 7401
HEDGE_AFTER_S = 0.25
READ_TIMEOUT_S = 5.0
ACT_TIMEOUT_S = 15.0  # longer than the coordinator's own wait for a quorum

_T = TypeVar("_T")
_Answer = tuple[str, httpx.Response | httpx.HTTPError]


class Client:
    """Methods raise Unreachable or Rejected. `stale` tells whether the last read may be old."""

    def __init__(
        self, endpoints: Sequence[str], credentials: Path | None = None, token: str = ""
    ) -> None:
        self.endpoints = [_url(endpoint, secure=credentials is not None) for endpoint in endpoints]
        self.stale = False
        trusted = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if credentials:
            try:
                trusted.load_verify_locations(authority_path(credentials))
            except OSError as error:
                raise ValueError(f"cannot use {authority_path(credentials)}: {error}") from error
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._http = httpx.Client(verify=trusted, headers=headers, trust_env=False)

    def close(self) -> None:
        self._http.close()

    def status(self) -> models.Status:
        return self._get("/v1/status", models.Status)

    def incidents(self, last: int = 0) -> list[models.IncidentRow]:
        return self._get("/v1/incidents", list[models.IncidentRow], last=last)

    def incident(self, number: int) -> models.IncidentDetail:
        return self._get(f"/v1/incidents/{number}", models.IncidentDetail)

    def bundle(self, number: int) -> bytes:
        return self._read(f"/v1/incidents/{number}/bundle", {})

    def hosts(self, listed: str = "") -> list[models.HostRow]:
        return self._get("/v1/hosts", list[models.HostRow], hosts=listed)

    def why(self, host: str) -> models.Why:
        return self._get(f"/v1/hosts/{quote(host, safe='')}", models.Why)

    def entries_in_words(self, last: int) -> list[models.HistoryRow]:
        return self._get("/v1/history", list[models.HistoryRow], last=last)

    def events(self, query: models.EventQuery) -> models.EventPage:
        params = {k: v for k, v in msgspec.structs.asdict(query).items() if v not in (None, "")}
        # A cursor is a position on the disk of the coordinator that gave it.
        pinned = query.cursor not in ("", "end")
        data = self._read("/v1/events", params, self.endpoints[:1] if pinned else None)
        return msgspec.json.decode(data, type=models.EventPage)

    def entries(self, since: int, wait_s: float = 0.0) -> list[records.Entry]:
        """Ledger entries from slot `since` on; none if `wait_s` passes without one."""
        data = self._read("/v1/ledger", {"since": since, "wait_s": wait_s}, wait_s=wait_s)
        return [records.decode(value) for value in msgspec.msgpack.decode(data, type=list[bytes])]

    def act(self, verb: str, **fields: Any) -> models.Done:
        """`fields` are those of models.Action."""
        action = models.Action(**{"request_id": uuid.uuid4().hex, **fields})
        return self._post(f"/v1/actions/{verb}", action, models.Done)

    def recover(self, actor: str) -> models.Status:
        return self._post("/v1/recover", models.Action(actor=actor), models.Status)

    def post_events(self, posted: models.Posted) -> models.Acknowledged:
        return self._post("/v1/events", posted, models.Acknowledged)

    def _get(self, path: str, kind: type[_T], **params: Any) -> _T:
        try:
            return msgspec.json.decode(self._read(path, params), type=kind)
        except msgspec.DecodeError as error:
            raise Rejected(f"{self.endpoints[0]} is not a firstfault API ({error})") from error

    def _read(
        self,
        path: str,
        params: Mapping[str, Any],
        endpoints: list[str] | None = None,
        wait_s: float = 0.0,
    ) -> bytes:
        failures: list[str] = []
        best: tuple[str, httpx.Response] | None = None
        for endpoint, answer in self._race(path, params, endpoints or self.endpoints, wait_s):
            if isinstance(answer, httpx.HTTPError) or answer.is_server_error:
                failures.append(f"{endpoint}: {_cause(answer)}")
                continue
            best = endpoint, answer
            if models.STALE_HEADER not in answer.headers:
                break
        if best is None:
            raise Unreachable("no coordinator answered\n  " + "\n  ".join(failures))
        endpoint, answer = best
        self.endpoints = [endpoint, *(other for other in self.endpoints if other != endpoint)]
        self.stale = models.STALE_HEADER in answer.headers
        if not answer.is_success:
            raise Rejected(_cause(answer))
        return answer.content

    def _race(
        self, path: str, params: Mapping[str, Any], endpoints: list[str], wait_s: float
    ) -> Iterator[_Answer]:
        answers: queue.SimpleQueue[_Answer] = queue.SimpleQueue()  # at most one an endpoint

        def ask(endpoint: str) -> None:
            try:
                timeout_s = READ_TIMEOUT_S + wait_s
                answers.put(
                    (endpoint, self._http.get(endpoint + path, params=params, timeout=timeout_s))
                )
            except httpx.HTTPError as error:
                answers.put((endpoint, error))

        def start(some: list[str]) -> None:
            for endpoint in some:
                threading.Thread(target=ask, args=(endpoint,), daemon=True).start()

        start(endpoints[:1])
        waiting, answered = len(endpoints), False
        with suppress(queue.Empty):
            answer = answers.get(timeout=HEDGE_AFTER_S + wait_s)
            waiting, answered = waiting - 1, _usable(answer)
            yield answer
        start(endpoints[1:])
        with suppress(queue.Empty):
            for _ in range(waiting):
                # With some answer in hand, a silent endpoint is not worth its whole time-out.
                answer = answers.get(timeout=HEDGE_AFTER_S if answered else None)
                answered |= _usable(answer)
                yield answer

    def _post(self, path: str, request: msgspec.Struct, kind: type[_T]) -> _T:
        self._read("/v1/history", {"last": 1})  # puts a coordinator with a quorum first
        content, headers = msgspec.json.encode(request), {"Content-Type": "application/json"}
        failures = []
        for endpoint in self.endpoints[:1] if self.stale else self.endpoints:
            answer: httpx.Response | httpx.HTTPError
            try:
                answer = self._http.post(
                    endpoint + path, content=content, headers=headers, timeout=ACT_TIMEOUT_S
                )
            except httpx.HTTPError as error:
                answer = error
            if isinstance(answer, httpx.HTTPError) or answer.is_server_error:
                failures.append(f"{endpoint}: {_cause(answer)}")
            elif answer.is_success:
                return msgspec.json.decode(answer.content, type=kind)
            else:
                raise Rejected(_cause(answer))
        lead = "not confirmed; it may yet take effect, so check `firstfault history`"
        raise Unreachable("\n  ".join([lead, *failures]))


def _url(endpoint: str, secure: bool) -> str:
    scheme = "https" if secure else "http"
    given, _, address = endpoint.rstrip("/").rpartition("://")
    if given not in ("", scheme):
        rule = "with credentials the API speaks https" if secure else "https needs credentials"
        raise ValueError(f"cannot use the endpoint {endpoint}: {rule}")
    return f"{scheme}://{parse_address(address, DEFAULT_API_PORT)}"


def _usable(answer: _Answer) -> bool:
    return isinstance(answer[1], httpx.Response) and not answer[1].is_server_error


def _cause(answer: httpx.Response | httpx.HTTPError) -> str:
    if isinstance(answer, httpx.HTTPError):
        return str(answer) or type(answer).__name__
    try:
        return msgspec.json.decode(answer.content, type=models.Problem).detail
    except msgspec.DecodeError:
        return f"HTTP {answer.status_code} {answer.reason_phrase}"
