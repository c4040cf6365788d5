"""A process's credentials, which follow their files, so that they can change while a job trains.

Files are read again on a thread, since they may be on a file system that hangs. Unusable ones
change nothing, and are reported. A connection that is open stays open, so a listener's files are
read whether or not anyone calls.
"""

import hashlib
import os
import re
import ssl
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, cached_property, partial
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

import structlog
from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from msgspec.structs import replace

from firstfault.tasks import start_thread
from firstfault.wire import tls
from firstfault.wire.peers import Peer
from firstfault.wire.trust import SAFE_STEPS, Trust

LOOK_GAP_S = 5.0
HURRIED_GAP_S = 0.5  # at a handshake, or a probe that no key opens
CALLER_COUNTS_S = 10.0  # a link tries again much sooner
MAX_CALLERS = 1024
NONCE_BYTES = 12
# What a caller gives as the server's name: its issuer, its authorities, and its own name.
_INTRODUCTION = re.compile(r"([0-9a-f]{8}(?:-[0-9a-f]{8}){1,6})((?:\.[A-Za-z0-9_-]{1,63}){1,8})")

T = TypeVar("T")

_log = structlog.get_logger()


class _Reader:
    """One thread for each process, since starting one makes a busy event loop wait."""

    def __init__(self) -> None:
        self._calls = SimpleQueue[Callable[[], None]]()
        self._gaps_s: WeakKeyDictionary[_Followed[Any], float] = WeakKeyDictionary()
        self._is_started = threading.Lock()

    def run(self, call: Callable[[], None]) -> None:
        self._calls.put(call)
        self.start()

    def start(self) -> None:
        if self._is_started.acquire(blocking=False):
            try:
                start_thread("firstfault-keys", self._work)
            except OSError:  # the next look tries again
                self._is_started.release()

    def watch(self, files: "_Followed[Any]", gap_s: float) -> None:
        self.run(partial(self._gaps_s.update, {files: gap_s}))

    def _work(self) -> None:
        while True:
            with suppress(Empty):
                self._calls.get(timeout=self._look_at_the_watched())()

    def _look_at_the_watched(self) -> float | None:
        """Returns how soon to do so again."""
        for files, gap_s in self._gaps_s.items():
            files.look(gap_s)
        return min(self._gaps_s.values(), default=None)


@cache
def _reader(pid: int) -> _Reader:
    return _Reader()


class _Followed(Generic[T]):
    """What `load` makes of these files. Raises CredentialsError if that fails the first time."""

    def __init__(self, paths: list[Path], load: Callable[[], T]) -> None:
        self._paths, self._load = paths, load
        self._contents = self._read()
        self.value, self.fault = load(), ""
        self._looked_at_s = time.monotonic()  # inf while it looks

    def look(self, gap_s: float) -> None:
        """Returns at once. `value` changes a moment later, if the files have."""
        if time.monotonic() - self._looked_at_s >= gap_s:
            self._looked_at_s = float("inf")
            _reader(os.getpid()).run(self._look)
        elif self._looked_at_s == float("inf"):
            _reader(os.getpid()).start()

    def _look(self) -> None:
        try:
            if (contents := self._read()) != self._contents or self.fault:
                self._contents, self.value, self.fault = contents, self._load(), ""
                _log.info("the credentials have changed", folder=str(self._paths[0].parent))
        except Exception as error:  # whatever the files hold, the only reading thread goes on
            if self.fault != str(error):
                _log.warning("keeping the earlier credentials", error=str(error))
            self.fault = str(error)
        finally:
            self._looked_at_s = time.monotonic()

    def _read(self) -> dict[Path, bytes]:
        contents = {}
        for path in self._paths:
            with suppress(OSError):  # `load` names it, if it is needed
                contents[path] = path.read_bytes()
        return contents


_FOR_GOOD: list[_Followed[None]] = []


def follow_for_good(paths: list[Path], on_change: Callable[[], None]) -> None:
    """Calls it now, and on a thread whenever these files have changed."""
    _FOR_GOOD.append(files := _Followed(paths, on_change))
    _reader(os.getpid()).watch(files, HURRIED_GAP_S)


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:8]


def read_trust(folder: Path, me: Peer) -> Trust:
    """Raises CredentialsError, also if the files do not belong together."""
    own, authority = tls.certificate_path(folder, me), tls.authority_path(folder)
    issuer = _digest(read_certificates(own)[-1].issuer.public_bytes())
    authorities = [_digest(each.subject.public_bytes()) for each in read_certificates(authority)]
    if issuer not in authorities:
        raise tls.CredentialsError(
            f"the certificate {own} is from an authority that {authority} does not hold. Copy both"
            f" from one folder; {SAFE_STEPS}"
        )
    probes = me.role == "host" and tls.probe_key_path(folder).exists()
    keys = tls.probe_keys(folder) if probes else ()
    return Trust(issuer, tuple(sorted(authorities)), tuple(map(_digest, keys)))


def read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise tls.CredentialsError(f"cannot use {path}: {error}") from error


class _Loaded:
    def __init__(self, folder: Path, me: Peer, serves: bool) -> None:
        self.client = tls.client_context(folder, me)
        self.server = tls.server_context(folder, me) if serves else None
        self.trust = read_trust(folder, me)


class Keyring:
    """Raises CredentialsError if the folder cannot prove who this is."""

    def __init__(self, folder: Path, me: Peer) -> None:
        self._folder, self._me, self._serves = folder, me, False
        paths = [tls.authority_path(folder), tls.certificate_path(folder, me)]
        self._files = _Followed(
            [*paths, tls.probe_key_path(folder)], lambda: _Loaded(folder, me, self._serves)
        )
        self._callers: dict[str, tuple[float, Trust]] = {}

    @property
    def trust(self) -> Trust:
        self._files.look(LOOK_GAP_S)
        trust = self._files.value.trust
        return replace(trust, fault=self._files.fault) if self._files.fault else trust

    @property
    def refused_callers(self) -> dict[str, Trust]:
        """Those whose handshakes fail for their authority. They are unproven, and only shown."""
        since_s = time.monotonic() - CALLER_COUNTS_S
        self._callers = {name: each for name, each in self._callers.items() if each[0] > since_s}
        return {name: trust for name, (_, trust) in self._callers.items()}

    def calling(self) -> tuple[ssl.SSLContext, str]:
        """The context for a call, and the server's name to give in it."""
        self._files.look(HURRIED_GAP_S)
        loaded = self._files.value
        name = f"{'-'.join((loaded.trust.issuer, *loaded.trust.authorities))}.{self._me.name}"
        return loaded.client, name if _INTRODUCTION.fullmatch(name) else ""

    @cached_property
    def server(self) -> ssl.SSLContext:
        return self.keep_current(tls.server_context(self._folder, self._me))

    def keep_current(self, context: ssl.SSLContext) -> ssl.SSLContext:
        """Has a listener's context use the latest files. What it asks of callers stays."""
        self._serves, context.sni_callback = True, self._on_handshake
        # The API's callers do not try again, and ranks are too many to look as often.
        gap_s = HURRIED_GAP_S if self._me.role == "coordinator" else LOOK_GAP_S
        _reader(os.getpid()).watch(self._files, gap_s)
        return context

    def _on_handshake(
        self, session: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object
    ) -> None:
        self._files.look(HURRIED_GAP_S)
        loaded = self._files.value
        if loaded.server:  # the files have changed since the listener's context was made
            session.context = loaded.server
        if match := _INTRODUCTION.fullmatch(name or ""):
            (issuer, *authorities), caller = match[1].split("-"), match[2][1:]
            theirs = Trust(issuer, tuple(authorities))
            self._callers.pop(caller, None)
            is_refused = theirs.refuses(loaded.trust) or loaded.trust.refuses(theirs)
            if is_refused and len(self._callers) < MAX_CALLERS:
                self._callers[caller] = time.monotonic(), theirs


class ProbeCipher:
    """Seals with the first key of `probe.key`, and opens with any. Raises CredentialsError."""

    def __init__(self, folder: Path) -> None:
        self._files = _Followed([tls.probe_key_path(folder)], partial(self._load, folder))

    @staticmethod
    def _load(folder: Path) -> list[ChaCha20Poly1305]:
        return list(map(ChaCha20Poly1305, tls.probe_keys(folder)))

    def seal(self, data: bytes) -> bytes:
        self._files.look(LOOK_GAP_S)
        nonce = os.urandom(NONCE_BYTES)
        return nonce + self._files.value[0].encrypt(nonce, data, None)

    def open(self, data: bytes) -> bytes:
        """Raises ValueError."""
        for cipher in self._files.value:
            with suppress(InvalidTag):
                return cipher.decrypt(data[:NONCE_BYTES], data[NONCE_BYTES:], None)
        self._files.look(HURRIED_GAP_S)
        raise ValueError("no probe key opens it")
