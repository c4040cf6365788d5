"""Writes a cluster's credentials: an authority, certificates, API tokens and the probe key.

A file that exists is never replaced, so running it again only adds what is missing.
"""

import ipaddress
import secrets
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from firstfault.files import replace_file
from firstfault.job.hostlist import is_host_name
from firstfault.wire import tls
from firstfault.wire.peers import Peer, is_ip_address

TOKEN_ROLES = ("operator", "monitor", "job", "reader")  # for the HTTP API
VALID_FOR = timedelta(days=5 * 365)
BACKDATED_BY = timedelta(days=1)  # hosts' clocks disagree
_PEM = serialization.Encoding.PEM
_Key = ec.EllipticCurvePrivateKey


def write_credentials(folder: Path, coordinators: Mapping[str, str], hosts: Iterable[str]) -> None:
    """`coordinators` maps names to addresses, which HTTPS clients check. Raises ValueError."""
    wanted = {Peer("coordinator", name): address for name, address in coordinators.items()}
    wanted.update({Peer("host", name): "" for name in hosts})
    for peer in wanted:
        if not is_host_name(peer.name):
            raise tls.CredentialsError(f"{peer.name!r} cannot be the name of a {peer.role}")
    authority, authority_key = _authority(folder)
    if not tls.probe_key_path(folder).exists():
        _write(tls.probe_key_path(folder), secrets.token_hex(tls.PROBE_KEY_BYTES).encode() + b"\n")
    for role in TOKEN_ROLES:
        if not (path := folder / "tokens" / f"{role}.token").exists():
            _write(path, secrets.token_urlsafe(32).encode() + b"\n")
    for peer, address in wanted.items():
        if not (path := tls.certificate_path(folder, peer)).exists():
            # There are thousands, and unlike the authority each can be issued again.
            _write(path, _issue(peer, address, authority, authority_key), sync=False)


def _authority(folder: Path) -> tuple[x509.Certificate, _Key]:
    path, key_path = tls.authority_path(folder), folder / "ca.key"
    if path.exists():
        try:
            found = serialization.load_pem_private_key(key_path.read_bytes(), None)
            certificate = x509.load_pem_x509_certificate(path.read_bytes())
        except (OSError, ValueError, TypeError) as error:
            raise tls.CredentialsError(f"cannot sign with {key_path}: {error}") from error
        if not isinstance(found, _Key) or found.public_key() != certificate.public_key():
            raise tls.CredentialsError(f"{key_path} is not the key of {path}")
        return certificate, found
    if key_path.exists():
        raise tls.CredentialsError(f"{path} is missing: put it back, or move {key_path} away too")
    key = ec.generate_private_key(ec.SECP256R1())
    name = _subject("authority", secrets.token_hex(8))
    signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    certificate = (
        _builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_only, critical=True)
        .sign(key, hashes.SHA256())
    )
    _write(key_path, _key_bytes(key))
    _write(path, certificate.public_bytes(_PEM), mode=0o644)
    return certificate, key


def _issue(peer: Peer, address: str, authority: x509.Certificate, authority_key: _Key) -> bytes:
    key = ec.generate_private_key(ec.SECP256R1())
    names: list[x509.GeneralName] = [x509.UniformResourceIdentifier(tls.uri(peer))]
    if is_ip_address(address):
        names.append(x509.IPAddress(ipaddress.ip_address(address)))
    elif address:
        names.append(x509.DNSName(address))
    uses = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
    signer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    certificate = (
        _builder(_subject(peer.role, peer.name), authority.subject, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(signer, critical=False)
        .sign(authority_key, hashes.SHA256())
    )
    return _key_bytes(key) + certificate.public_bytes(_PEM)


def _subject(role: str, name: str) -> x509.Name:
    # A client that finds no DNS name in a certificate may match its common name against the
    # server's address. The space keeps a host's certificate from ever passing for a server's.
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"firstfault {role} {name}"[:64])])


def _builder(subject: x509.Name, issuer: x509.Name, key: _Key) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - BACKDATED_BY)
        .not_valid_after(now + VALID_FOR)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _key_bytes(key: _Key) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _write(path: Path, data: bytes, mode: int = 0o600, sync: bool = True) -> None:
    path.parent.mkdir(0o755, parents=True, exist_ok=True)
    replace_file(path, data, sync, mode)
