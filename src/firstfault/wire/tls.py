"""Mutual TLS from a credentials folder. A certificate names its holder's role and name."""

import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast, get_args

from firstfault.wire.peers import Peer, PeerRole

PROBE_KEY_BYTES = 32
# Under TLS 1.3 a caller's handshake ends before the other side has judged its certificate.
TURNED_AWAY = (
    "it hung up on this machine's certificate. Its ca.pem may lack that authority, as when this"
    " machine has missed a change of credentials"
)
_SCHEME = "firstfault://"
_UNKNOWN_AUTHORITY = (2, 19, 20, 21)  # OpenSSL's X509_V_ERR codes for an issuer that is not found


class CredentialsError(ValueError):
    """A file of the credentials folder is missing or unusable."""


def authority_path(folder: Path) -> Path:
    return folder / "ca.pem"


def certificate_path(folder: Path, peer: Peer) -> Path:
    """The file holds the private key too."""
    return folder / peer.role / f"{peer.name}.pem"


def probe_key_path(folder: Path) -> Path:
    return folder / "probe.key"


def probe_keys(folder: Path) -> tuple[bytes, ...]:
    """There is more than one only during a change of credentials."""
    try:
        data = bytes.fromhex(probe_key_path(folder).read_text("utf-8-sig"))
        if not data or len(data) % PROBE_KEY_BYTES:
            raise ValueError(f"each key should have {2 * PROBE_KEY_BYTES} hexadecimal digits")
    except (OSError, ValueError) as error:
        raise CredentialsError(f"cannot use {probe_key_path(folder)}: {error}") from error
    return tuple(data[at : at + PROBE_KEY_BYTES] for at in range(0, len(data), PROBE_KEY_BYTES))


def why_untrusted(error: ssl.SSLCertVerificationError) -> str:
    why = f"its certificate is not trusted: {error.verify_message}"
    if error.verify_code not in _UNKNOWN_AUTHORITY:
        return why
    return f"{why}. The ca.pem here lacks its authority, so one of the two has other credentials"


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
