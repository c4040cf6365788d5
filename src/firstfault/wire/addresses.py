"""What names stand for, kept so that nothing urgent waits for a name server.

A name that is in use is looked up again every few seconds, in the background, since a host may come
back with another address. A look-up that fails proves nothing, and the address stays. Only a name
that the servers have denied for `DENIED_KEPT_S` is forgotten, since its address may be given away.

An agent writes its addresses to a file, from which its ranks and its successor take them.
"""

import asyncio
import socket
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path

import msgspec
import structlog

from firstfault.files import replace_file
from firstfault.tasks import start_thread
from firstfault.wire.peers import is_ip_address

FRESH_S = 5.0
RETRY_S = 0.25  # for a name that has no address yet
SLOW_S = 0.25  # a look-up that takes longer counts as failing until it ends
DENIED_KEPT_S = 900.0  # far longer than it takes to name a dead host that has lost its name
MAX_LOOKUPS = 64  # under way; each has a thread, since `getaddrinfo` may block for many seconds
MAX_NAMES = 1 << 14
PATIENCE_S = 3.0  # for a fresh address, before a kept one serves
_DENIALS = (socket.EAI_NONAME, socket.EAI_NODATA)

_log = structlog.get_logger()


@dataclass
class _Entry:
    address: str | None = None
    looked_at_s: float = -inf  # when its latest look-up began, or ended if it has
    lookup: Future[None] | None = None  # under way
    error: OSError | None = None  # of the latest that ended
    denied_since_s: float = inf


class AddressBook:
    """Any thread may use it. An IP address may be given for a name, and stands for itself."""

    def __init__(self, kept: Path | None = None, family: int = socket.AF_INET) -> None:
        """`kept` is the file of the host's agent."""
        self._kept, self._family = kept, family
        self._entries: dict[str, _Entry] = {}
        self._read: tuple[object, dict[str, str]] = (None, {})  # which file it was, and what it had
        self._lock = threading.Lock()
        self._room = threading.Semaphore(MAX_LOOKUPS)

    def get(self, name: str) -> str | None:
        """Never waits. It begins a look-up if one is due."""
        if is_ip_address(name):
            return name
        self.refresh(name)
        return self.peek(name)

    def peek(self, name: str) -> str | None:
        """The same, but it asks no server."""
        entry = self._entries.get(name)
        return entry.address if entry else name if is_ip_address(name) else None

    def resolve(self, name: str) -> str:
        """Waits only if it has no address at all. Raises OSError."""
        if self.get(name) is None and (lookup := self.refresh(name)):
            lookup.result()
        return self._found(name)

    async def resolve_soon(self, name: str) -> str:
        """The same in an event loop. An address that comes another way ends the wait too."""
        if self.get(name) is None and (lookup := self.refresh(name)):
            ended = asyncio.wrap_future(lookup)
            while not ended.done() and self.get(name) is None:
                await asyncio.wait([ended], timeout=RETRY_S)
        return self._found(name)

    def refresh(self, name: str) -> Future[None] | None:
        """Begins a look-up if one is due, and gives the one that is under way."""
        with self._lock:
            self._read_kept()
            entry, now_s = self._entry(name), time.monotonic()
            is_due = now_s - entry.looked_at_s >= (FRESH_S if entry.address else RETRY_S)
            if entry.lookup is None and is_due and self._room.acquire(blocking=False):
                entry.lookup, entry.looked_at_s = Future(), now_s
                entry.lookup.set_running_or_notify_cancel()  # so that no waiter can cancel it
                try:
                    start_thread("look-up", partial(self._look_up, name, entry))
                except OSError as error:
                    entry.lookup, entry.error = None, error
                    self._room.release()
            return entry.lookup

    def is_failing(self, name: str) -> bool:
        entry = self._entries.get(name, _Entry())
        is_slow = entry.lookup is not None and time.monotonic() - entry.looked_at_s > SLOW_S
        return is_slow or entry.error is not None

    def stand_in_for(self, name: str) -> str:
        """The name, unless its servers fail. One that they deny may be getting a new address."""
        with self._lock:
            self._read_kept()
        if (kept := self.peek(name)) and kept != name and (lookup := self.refresh(name)):
            is_late = not wait([lookup], PATIENCE_S).done
            error = self._entries[name].error
            if is_late or (error and error.errno not in _DENIALS):
                return kept
        return name

    def suggest(self, name: str, address: str) -> None:
        """The address that a host has given as its own. It serves while look-ups do not."""
        is_of_use = self.peek(name) is None or self.is_failing(name)
        is_of_family = (":" in address) == (self._family == socket.AF_INET6)
        if is_of_use and is_of_family and is_ip_address(address):
            with self._lock:
                self._entry(name).address = address

    def write(self) -> None:
        """Brings the file up to date. Only its owner calls this. Raises OSError."""
        with self._lock:
            self._read_kept()
            known = {name: each.address for name, each in self._entries.items() if each.address}
            if self._kept and known and (known != self._read[1] or not self._kept.exists()):
                replace_file(self._kept, msgspec.json.encode(known), mode=0o640)
                self._read = None, known

    def _found(self, name: str) -> str:
        if address := self.peek(name):
            return address
        error = self._entries.get(name, _Entry()).error
        why = error.strerror if error else "too many look-ups are under way"
        raise socket.gaierror(error.errno if error else socket.EAI_AGAIN, f"{name}: {why}")

    def _entry(self, name: str) -> _Entry:
        if name not in self._entries and len(self._entries) >= MAX_NAMES:
            del self._entries[min(self._entries, key=lambda old: self._entries[old].looked_at_s)]
        return self._entries.setdefault(name, _Entry())

    def _read_kept(self) -> None:
        """What has changed in the file is news, whatever this process had found."""
        with suppress(OSError, msgspec.DecodeError):
            if self._kept is None:
                return
            status, (file, before) = self._kept.stat(), self._read
            if (found := (status.st_ino, status.st_mtime_ns)) != file:
                now = msgspec.json.decode(self._kept.read_bytes(), type=dict[str, str])
                self._read = found, now
                for name, address in now.items() - before.items():
                    self._entry(name).address = address

    def _look_up(self, name: str, entry: _Entry) -> None:
        choices, error = [], None
        try:
            found = socket.getaddrinfo(name, None, self._family, socket.SOCK_STREAM)
            choices = [str(each[4][0]) for each in found]
        except OSError as failure:
            error = failure
        except ValueError:  # a label is empty or too long, or holds a null
            error = socket.gaierror(socket.EAI_NONAME, "it is not a name")
        if error and not entry.error:
            _log.warning("cannot look up", name=name, keeping=entry.address, error=str(error))
        with self._lock:
            lookup, now_s = entry.lookup, time.monotonic()
            entry.lookup, entry.looked_at_s, entry.error = None, now_s, error
            is_denied = error is not None and error.errno in _DENIALS
            entry.denied_since_s = min(entry.denied_since_s, now_s) if is_denied else inf
            if choices and entry.address not in choices:
                entry.address = choices[0]
            elif now_s - entry.denied_since_s >= DENIED_KEPT_S:
                entry.address = None
        self._room.release()
        if lookup:
            lookup.set_result(None)
