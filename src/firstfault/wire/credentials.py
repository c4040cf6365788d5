"""Writes a cluster's credentials: an authority, certificates, API tokens and the probe key.

A file that exists is never replaced, so running it again only adds what is missing. Only
`rotate` replaces files, in three steps. Machines that are one step apart accept each other.
"""

import ipaddress
import secrets
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Literal, get_args

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from firstfault.files import replace_file
from firstfault.job.hostlist import is_host_name
from firstfault.wire import tls
from firstfault.wire.keyring import read_certificates
from firstfault.wire.peers import Peer, PeerRole, is_ip_address

TOKEN_ROLES = ("operator", "monitor", "job", "reader")  # for the HTTP API
VALID_FOR = timedelta(days=5 * 365)
BACKDATED_BY = timedelta(days=1)  # hosts' clocks disagree
_PEM = serialization.Encoding.PEM
_Key = ec.EllipticCurvePrivateKey
_KEY, _NEXT_KEY = "ca.key", "ca.next.key"
_LATER = "later authority"  # as one that a change has made is named

Step = Literal["trust", "issue", "drop"]


def write_credentials(folder: Path, coordinators: Mapping[str, str], hosts: Iterable[str]) -> None:
    """`coordinators` maps names to addresses, which HTTPS clients check. Raises ValueError."""
    wanted = {Peer("coordinator", name): address for name, address in coordinators.items()}
    wanted.update({Peer("host", name): "" for name in hosts})
    for peer in wanted:
        if not is_host_name(peer.name):
            raise tls.CredentialsError(f"{peer.name!r} cannot be the name of a {peer.role}")
    authority, authority_key = _authority(folder)
    trusted = [each.subject for each in read_certificates(tls.authority_path(folder))]
    for peer, held in _issued(folder, wanted):
        if held.issuer not in trusted:
            raise tls.CredentialsError(
                f"{tls.certificate_path(folder, peer)} is from an authority that ca.pem does not"
                " hold: remove it, and it is issued again"
            )
    if not tls.probe_key_path(folder).exists():
        _write_probe_keys(folder, [secrets.token_bytes(tls.PROBE_KEY_BYTES)])
    for role in TOKEN_ROLES:
        if not (path := folder / "tokens" / f"{role}.token").exists():
            _write(path, secrets.token_urlsafe(32).encode() + b"\n")
    for peer, address in wanted.items():
        if not (path := tls.certificate_path(folder, peer)).exists():
            # There are thousands, and unlike the authority each can be issued again.
            _write(path, _issue(peer, address, authority, authority_key), sync=False)


def rotate(folder: Path, step: Step) -> bool:
    """Takes one step toward a new authority and probe key. Each may be repeated. Raises ValueError.

    The new ones come last in their files. Returns False for a `drop` with nothing to drop.
    """
    trusted, keys = read_certificates(tls.authority_path(folder)), tls.probe_keys(folder)
    authority, key = _signer(folder, _KEY)
    next_path, has_issued = folder / _NEXT_KEY, len(trusted) > 1 and authority == trusted[-1]
    if step == "trust":
        if has_issued:
            raise tls.CredentialsError("the last change is unfinished: run `--rotate drop` first")
        if len(keys) == 1:
            _write_probe_keys(folder, [*keys, secrets.token_bytes(tls.PROBE_KEY_BYTES)])
        if not (next_path.exists() and len(trusted) > 1):
            new, new_key = _new_authority(_LATER)
            _write(next_path, _key_bytes(new_key))
            _write_authorities(folder, [*trusted, new])
    elif step == "issue":
        if not has_issued:
            if not next_path.exists():
                raise tls.CredentialsError(
                    "no machine would accept a new certificate yet: run `--rotate trust` first,"
                    " and copy its files to every machine"
                )
            authority, key = _signer(folder, _NEXT_KEY)
            next_path.replace(folder / _KEY)
        _write_probe_keys(folder, keys if keys[0] == keys[-1] else [keys[-1], *keys])
        for peer, held in _issued(folder):
            if held.issuer != authority.subject:
                _write(
                    tls.certificate_path(folder, peer), _issue(peer, _address(held), authority, key)
                )
    else:
        if next_path.exists() or any(
            each.issuer != authority.subject for _, each in _issued(folder)
        ):
            raise tls.CredentialsError(
                "certificates of the old authority are in use: run `--rotate issue` first, and"
                " copy its files to every machine"
            )
        if len(trusted) == 1 and _LATER not in authority.subject.rfc4514_string():
            raise tls.CredentialsError(
                "no change is under way, so there is nothing to drop: run `--rotate trust` first"
            )
        _write_probe_keys(folder, keys[-1:])
        _write_authorities(folder, [authority])
    return step != "drop" or len(trusted) > 1


def write_rank_credentials(folder: Path, host: str, ranks_folder: Path) -> None:
    """For ranks that may not read `folder`. They prove their host only to each other.

    Their authority follows from the probe key, which every agent has and no rank. So there is no
    further file to give out, and `rotate` changes it in the same three steps.
    """
    authorities = [_rank_authority(key) for key in dict.fromkeys(tls.probe_keys(folder))]
    _write_authorities(ranks_folder, (certificate for certificate, _ in authorities))
    me = Peer("host", host)
    _write(tls.certificate_path(ranks_folder, me), _issue(me, "", *authorities[0]), mode=0o640)


def _rank_authority(probe_key: bytes) -> tuple[x509.Certificate, _Key]:
    secret = HKDF(hashes.SHA256(), 39, None, b"firstfault ranks").derive(probe_key)
    # 31 bytes are always below the order of the curve.
    key = ec.derive_private_key(1 + int.from_bytes(secret[:31]), ec.SECP256R1())
    return _self_signed(_subject("ranks' authority", secret[31:].hex()), key), key


def _issued(
    folder: Path, peers: Iterable[Peer] | None = None
) -> Iterator[tuple[Peer, x509.Certificate]]:
    """The certificates that the folder holds: of these peers, or else all."""
    roles = get_args(PeerRole)
    found = (Peer(role, path.stem) for role in roles for path in (folder / role).glob("*.pem"))
    for peer in list(found) if peers is None else peers:
        if (path := tls.certificate_path(folder, peer)).exists():
            yield peer, read_certificates(path)[-1]


def _address(certificate: x509.Certificate) -> str:
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    addresses = (each for each in names if isinstance(each, x509.IPAddress | x509.DNSName))
    return next((str(each.value) for each in addresses), "")


def _signer(folder: Path, key_name: str) -> tuple[x509.Certificate, _Key]:
    path, key_path = tls.authority_path(folder), folder / key_name
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise tls.CredentialsError(f"cannot sign with {key_path}: {error}") from error
    for certificate in read_certificates(path):
        if isinstance(key, _Key) and key.public_key() == certificate.public_key():
            return certificate, key
    raise tls.CredentialsError(f"{key_path} is not the key of {path}")


def _authority(folder: Path) -> tuple[x509.Certificate, _Key]:
    path, key_path = tls.authority_path(folder), folder / _KEY
    if path.exists():
        return _signer(folder, _KEY)
    if key_path.exists():
        raise tls.CredentialsError(f"{path} is missing: put it back, or move the whole folder away")
    if any(_issued(folder)):
        raise tls.CredentialsError(
            f"{path} is missing, and a new authority would not accept the certificates beside it:"
            " put it back, or move the whole folder away"
        )
    certificate, key = _new_authority()
    _write(key_path, _key_bytes(key))
    _write_authorities(folder, [certificate])
    return certificate, key


def _new_authority(role: str = "authority") -> tuple[x509.Certificate, _Key]:
    key = ec.generate_private_key(ec.SECP256R1())
    return _self_signed(_subject(role, secrets.token_hex(8)), key), key


def _self_signed(name: x509.Name, key: _Key) -> x509.Certificate:
    signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    return (
        _builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_only, critical=True)
        .sign(key, hashes.SHA256())
    )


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


def _write_authorities(folder: Path, authorities: Iterable[x509.Certificate]) -> None:
    data = b"".join(each.public_bytes(_PEM) for each in authorities)
    _write(tls.authority_path(folder), data, mode=0o644)


def _write_probe_keys(folder: Path, keys: Iterable[bytes]) -> None:
    _write(tls.probe_key_path(folder), b"".join(key.hex().encode() + b"\n" for key in keys))


def _write(path: Path, data: bytes, mode: int = 0o600, sync: bool = True) -> None:
    path.parent.mkdir(0o755, parents=True, exist_ok=True)
    replace_file(path, data, sync, mode)
