"""A client of the HTTP API, for which any live coordinator will do.

A read goes to one endpoint, and then to all the rest if that is slow or fails, so a frozen
coordinator costs a moment. An answer that no majority confirmed is used only as a last resort.
An action goes first to a coordinator that has a quorum, under one request id however often
it is retried.
"""

import queue
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from http.client import TOO_EARLY, UNAUTHORIZED
from math import inf
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.api.transport import Answer, exchange
from firstfault.job import hostlist
from firstfault.ledger.status import Quorum
from firstfault.report import models
from firstfault.wire.members import Location
from firstfault.wire.peers import Address, parse_address
from firstfault.wire.tls import authority_path

DEFAULT_API_PORT = 7401
HEDGE_AFTER_S = 0.25
READ_TIMEOUT_S = 5.0
ACT_TIMEOUT_S = 15.0  # longer than the coordinator's own wait for a quorum
MAX_URL_HOSTLIST = 16_000  # characters. Quoted, that stays within the 64 KiB that servers take

_T = TypeVar("_T")


class Client:
    """Methods raise Unreachable or Rejected. `stale` tells whether the last read may be old."""

    def __init__(
        self, endpoints: Sequence[str], credentials: Path | None = None, token: str = ""
    ) -> None:
        self.endpoints = [_address(endpoint, credentials is not None) for endpoint in endpoints]
        self.stale = False
        self.patience_s = 0.0  # for a slow majority to confirm a status
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token has characters that no token has")
        self._credentials, self._token = credentials, token
        self._trust = _trust(credentials) if credentials else None
        tokens = read_tokens(credentials) if credentials else {}
        self._role = next((role for role in tokens if tokens[role] == token), "")

    @property
    def _headers(self) -> dict[str, str]:
        bearer = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        return {"Content-Type": "application/json"} | bearer

    def _follow_credentials(self) -> None:
        """They may change while a command lasts. Unusable files change nothing."""
        if self._credentials:
            with suppress(ValueError):
                self._trust = _trust(self._credentials)
                self._token = read_tokens(self._credentials).get(self._role, self._token)

    def status(self) -> models.Status:
        first = self._get("/v1/status", models.Status)
        is_outside = self.stale and first.quorum and not first.quorum.has_quorum
        found = (self._put_first(lambda quorum: quorum.has_quorum) if is_outside else None) or first
        if self.stale and self.patience_s and found.quorum and found.quorum.has_quorum:
            body = self._read("/v1/status", {"wait_s": self.patience_s}, self.patience_s)
            return self._decode(body, models.Status)
        return found

    def incidents(self, last: int = 0) -> list[models.IncidentRow]:
        return self._get("/v1/incidents", list[models.IncidentRow], last=last)

    def incident(self, number: int) -> models.IncidentDetail:
        return self._get(f"/v1/incidents/{number}", models.IncidentDetail)

    def bundle(self, number: int) -> bytes:
        return self._read(f"/v1/incidents/{number}/bundle", {})

    def hosts(self, listed: str = "") -> list[models.HostRow]:
        if len(listed) <= MAX_URL_HOSTLIST:
            return self._get("/v1/hosts", list[models.HostRow], hosts=listed)
        names, rows, stale = list(dict.fromkeys(hostlist.expand(listed))), [], False
        size = MAX_URL_HOSTLIST // (1 + max(map(len, names)))
        for start in range(0, len(names), size):
            rows += self.hosts(",".join(names[start : start + size]))
            stale |= self.stale
        self.stale = stale
        return rows

    def why(self, host: str, incident: int | None = None) -> models.Why:
        query = {"incident": incident} if incident else {}
        return self._get(f"/v1/hosts/{quote(host, safe='')}", models.Why, **query)

    def report(self, last_s: float | None = None) -> models.Report:
        return self._get("/v1/report", models.Report, **({"last_s": last_s} if last_s else {}))

    def entries_in_words(self, last: int) -> list[models.HistoryRow]:
        return self._get("/v1/history", list[models.HistoryRow], last=last)

    def barrier(self) -> int:
        body = self._read("/v1/barrier", {"wait_s": READ_TIMEOUT_S}, READ_TIMEOUT_S)
        return self._decode(body, int)

    def events(self, query: models.EventQuery) -> models.EventPage:
        if len(query.hosts) > MAX_URL_HOSTLIST:
            page, wanted = self.events(replace(query, hosts="")), _host_set(query.hosts)
            return replace(page, events=tuple(row for row in page.events if row.host in wanted))
        params = {k: v for k, v in msgspec.structs.asdict(query).items() if v not in (None, "")}
        return self._get("/v1/events", models.EventPage, **params)

    def entries(self, since: int, wait_s: float = 0.0) -> list[records.Entry]:
        """Ledger entries from slot `since` on; none if `wait_s` passes without one."""
        data = self._read("/v1/ledger", {"since": since, "wait_s": wait_s}, wait_s=wait_s)
        return [records.decode(value) for value in msgspec.msgpack.decode(data, type=list[bytes])]

    def act(self, verb: str, **fields: Any) -> models.Done:
        """`fields` are those of models.Action."""
        action = models.Action(**{"request_id": uuid.uuid4().hex, **fields})
        return self._post(f"/v1/actions/{verb}", action, models.Done)

    def change_coordinators(
        self, verb: Any, name: str, location: Location | None, actor: str
    ) -> models.Done:
        change = models.Change(
            verb=verb, name=name, location=location, actor=actor, request_id=uuid.uuid4().hex
        )
        return self._post("/v1/coordinators", change, models.Done)

    def check_health(self) -> None:
        self._read("/healthz", {})

    def status_for_recover(self) -> models.Status:
        """Of a coordinator that needs `recover`, if one does. The first may be cut off."""
        first = self.status()
        if first.quorum and first.quorum.needs_recover:
            return first
        return self._put_first(lambda quorum: quorum.needs_recover) or first

    def _put_first(self, suits: Callable[[Quorum], bool]) -> models.Status | None:
        """The status of a coordinator that suits, if one answers. It is asked first from now on."""
        for answer in self._race("/v1/status", self.endpoints, 0.0):
            found = self._decode(answer.body, models.Status) if answer.code == 200 else None
            if found and found.quorum and suits(found.quorum):
                self.endpoints = sorted(self.endpoints, key=lambda each: each != answer.endpoint)
                return found
        return None

    def recover(self, actor: str, absent_lost: bool = False) -> models.Status:
        quorum = self.status_for_recover().quorum
        if absent_lost and quorum:
            self._refuse_if_deciding({m.name for m in quorum.members if m.state == "unreachable"})
        action = models.Action(actor=actor, request_id=uuid.uuid4().hex, absent_lost=absent_lost)
        endpoints = self.endpoints[:1] if self.stale else self.endpoints
        return self._send("/v1/recover", action, models.Status, endpoints)

    def _refuse_if_deciding(self, absent: set[str]) -> None:
        for answer in self._race("/v1/status", self.endpoints, 0.0):
            quorum = self._decode(answer.body, models.Status).quorum if answer.code == 200 else None
            if quorum and quorum.has_quorum and quorum.name in absent:
                raise Rejected(
                    f"{quorum.name} is not lost: it decides under another list of coordinators,"
                    " so this would begin a second ledger. Use `firstfault coordinators add`"
                )

    def _get(self, path: str, kind: type[_T], /, **params: Any) -> _T:
        return self._decode(self._read(path, params), kind)

    def _decode(self, data: bytes, kind: type[_T]) -> _T:
        try:
            return msgspec.json.decode(data, type=kind)
        except msgspec.DecodeError as error:
            raise Rejected(f"{self.endpoints[0]} is not a firstfault API ({error})") from error

    def _read(self, path: str, params: Mapping[str, Any], wait_s: float = 0.0) -> bytes:
        self._follow_credentials()
        answers = []
        for answer in self._race(f"{path}?{urlencode(params)}", self.endpoints, wait_s):
            answers.append(answer)
            if answer.usable and not answer.stale:
                break
        if not (usable := [answer for answer in answers if answer.usable]):
            _reject_token([answer for answer in answers if answer.code])
            raise Unreachable(_failures("no coordinator answered", answers))
        best = min(usable, key=lambda answer: answer.stale)
        self.endpoints = sorted(self.endpoints, key=lambda endpoint: endpoint != best.endpoint)
        self.stale = best.stale
        return _body(best)

    def _race(self, target: str, endpoints: list[Address], wait_s: float) -> Iterator[Answer]:
        answers: queue.SimpleQueue[Answer] = queue.SimpleQueue()  # at most one an endpoint

        def ask(endpoint: Address) -> None:
            timeout_s = READ_TIMEOUT_S + wait_s
            answers.put(exchange(endpoint, self._trust, target, self._headers, timeout_s))

        def start(some: list[Address]) -> None:
            for endpoint in some:
                threading.Thread(target=ask, args=(endpoint,), daemon=True).start()

        start(endpoints[:1])
        waiting, answered = len(endpoints), False
        with suppress(queue.Empty):
            answer = answers.get(timeout=HEDGE_AFTER_S + wait_s)
            waiting, answered = waiting - 1, answer.usable
            yield answer
        start(endpoints[1:])
        with suppress(queue.Empty):
            for _ in range(waiting):
                # With some answer in hand, a silent endpoint is not worth its whole time-out.
                answer = answers.get(timeout=HEDGE_AFTER_S if answered else None)
                answered |= answer.usable
                yield answer

    def _post(self, path: str, request: msgspec.Struct, kind: type[_T]) -> _T:
        self._read("/v1/history", {"last": 1})  # puts a coordinator with a quorum first
        if self.stale and len(self.endpoints) > 1:  # a slow majority confirms no read in time
            self._put_first(lambda quorum: quorum.has_quorum)
        return self._send(path, request, kind, self.endpoints)

    def _send(
        self, path: str, request: msgspec.Struct, kind: type[_T], endpoints: list[Address]
    ) -> _T:
        body, answers = msgspec.json.encode(request), list[Answer]()
        # With no majority in sight, one wait for it is enough. A retired one refuses at once.
        last_try_s = time.monotonic() + READ_TIMEOUT_S if self.stale else inf
        for endpoint in endpoints:
            answer = exchange(endpoint, self._trust, path, self._headers, ACT_TIMEOUT_S, body)
            may_be_waiting = any(not 0 < each.code < 500 for each in answers)
            if answer.usable and not (answer.code == TOO_EARLY and may_be_waiting):
                done = self._decode(_body(answer), kind)
                self.stale = False
                return done
            answers.append(answer)
            if time.monotonic() > last_try_s:
                break
        _reject_token(answers)  # one that was silent may have taken it
        lead = "not confirmed; it may yet take effect, so check `firstfault history`"
        raise Unreachable(_failures(lead, answers))


@lru_cache(maxsize=1)  # a search asks for many pages
def _host_set(listed: str) -> frozenset[str]:
    return frozenset(hostlist.expand(listed))


def _address(endpoint: str, secure: bool) -> Address:
    scheme, _, address = endpoint.rstrip("/").rpartition("://")
    if scheme not in ("", "https" if secure else "http"):
        rule = "with credentials the API speaks https" if secure else "https needs credentials"
        raise ValueError(f"cannot use the endpoint {endpoint}: {rule}")
    return parse_address(address, DEFAULT_API_PORT)


def _trust(credentials: Path) -> ssl.SSLContext:
    path = authority_path(credentials)
    try:
        return _trusting(path, path.read_bytes())
    except OSError as error:
        raise ValueError(f"cannot use {path}: {error}") from error


@lru_cache(maxsize=1)
def _trusting(authorities: Path, contents: bytes) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=authorities)


def _body(answer: Answer) -> bytes:
    if answer.code != 200:
        raise Rejected(answer.cause)
    return answer.body


def _reject_token(answers: list[Answer]) -> None:
    if answers and all(answer.code == UNAUTHORIZED for answer in answers):
        raise Rejected(answers[0].cause)


def _failures(lead: str, answers: list[Answer]) -> str:
    return "\n  ".join([lead, *(f"{answer.endpoint}: {answer.cause}" for answer in answers)])
