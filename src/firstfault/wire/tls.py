"""Mutual TLS from a credentials folder. A certificate names its holder's role and name."""

import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast, get_args

from firstfault.wire.peers import Peer, PeerRole

PROBE_KEY_BYTES = 32
_SCHEME = "firstfault://"


class CredentialsError(ValueError):
    """A file of the credentials folder is missing or unusable."""


def authority_path(folder: Path) -> Path:
    return folder / "ca.pem"


def certificate_path(folder: Path, peer: Peer) -> Path:
    """The file holds the private key too."""
    return folder / peer.role / f"{peer.name}.pem"


def probe_key_path(folder: Path) -> Path:
    return folder / "probe.key"


def probe_key(folder: Path) -> bytes:
    try:
        key = bytes.fromhex(probe_key_path(folder).read_text("utf-8-sig"))
        if len(key) != PROBE_KEY_BYTES:
            raise ValueError(f"it should hold {2 * PROBE_KEY_BYTES} hexadecimal digits")
    except (OSError, ValueError) as error:
        raise CredentialsError(f"cannot use {probe_key_path(folder)}: {error}") from error
    return key


def uri(peer: Peer) -> str:
    return f"{_SCHEME}{peer.role}/{peer.name}"


def peer_of(certificate: Mapping[str, Any] | None) -> Peer:
    """The holder of a verified certificate, as `getpeercert` gives it. Raises ValueError."""
    for kind, value in (certificate or {}).get("subjectAltName", ()):
        role, _, name = value.removeprefix(_SCHEME).partition("/")
        if kind == "URI" and value.startswith(_SCHEME) and role in get_args(PeerRole):
            return Peer(cast(PeerRole, role), name)
    raise ValueError("its certificate names no role")


def server_context(folder: Path, me: Peer) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_SERVER, folder, me)
    context.num_tickets = 0  # sessions are never resumed
    return context


def client_context(folder: Path, me: Peer) -> ssl.SSLContext:
    """It verifies the authority only. The caller checks who answered, with `peer_of`."""
    return _context(ssl.PROTOCOL_TLS_CLIENT, folder, me)


def _context(protocol: "ssl._SSLMethod", folder: Path, me: Peer) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    for path, use in (
        (certificate_path(folder, me), context.load_cert_chain),
        (authority_path(folder), context.load_verify_locations),
    ):
        try:
            use(path)
        except OSError as error:
            reason = "it is not PEM data" if isinstance(error, ssl.SSLError) else error.strerror
            message = f"cannot use {path}: {reason}; `firstfault init` writes credentials"
            raise CredentialsError(message) from error
    return context
