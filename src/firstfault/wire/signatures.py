"""Proves that a file on shared storage was written by one of the cluster's hosts.

A signed file carries its writer's certificate, so it can be checked after the writer has gone.
"""

from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from firstfault.wire import tls
from firstfault.wire.keyring import follow_for_good, read_certificates
from firstfault.wire.peers import Peer

_SCHEME = ec.ECDSA(hashes.SHA256())
_PURPOSE = "firstfault: a signed file"  # the same key signs handshakes


class Unsigned(ValueError):
    """No host has signed that under that name."""


class Signatures:
    """Follows the host's credentials. Like an open connection, it outlasts a dropped authority."""

    def __init__(self, folder: Path, host: str) -> None:
        self._own = tls.certificate_path(folder, Peer("host", host))
        self._trusted = tls.authority_path(folder)
        self._authorities: frozenset[x509.Certificate] = frozenset()
        self._keys: dict[bytes, ec.EllipticCurvePublicKey] = {}  # by checked certificate
        follow_for_good([self._own, self._trusted], self._load)

    @property
    def certificate(self) -> bytes:
        """It changes when the host is issued another."""
        return self._signer[0]

    def sign(self, name: str, data: bytes) -> bytes:
        certificate, key = self._signer
        return msgspec.msgpack.encode((certificate, key.sign(_message(name, data), _SCHEME), data))

    def check(self, name: str, signed: bytes) -> bytes:
        """Returns the data. Raises `Unsigned`."""
        try:
            certificate, proof, data = msgspec.msgpack.decode(
                signed, type=tuple[bytes, bytes, bytes]
            )
            self._key_of(certificate).verify(proof, _message(name, data), _SCHEME)
        except (InvalidSignature, msgspec.DecodeError, ValueError) as error:
            raise Unsigned(name) from error
        return data

    def _load(self) -> None:
        self._authorities |= set(read_certificates(self._trusted))
        both = self._own.read_bytes()
        key = serialization.load_pem_private_key(both, None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise tls.CredentialsError(f"{self._own} was not written by `firstfault init`")
        certificate = x509.load_pem_x509_certificate(both)
        self._signer = certificate.public_bytes(serialization.Encoding.DER), key

    def _key_of(self, encoded: bytes) -> ec.EllipticCurvePublicKey:
        if encoded not in self._keys:
            certificate = x509.load_der_x509_certificate(encoded)
            issuers = [each for each in self._authorities if each.subject == certificate.issuer]
            if not issuers:
                raise ValueError("its authority is unknown")
            certificate.verify_directly_issued_by(issuers[0])
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            uris = names.value.get_values_for_type(x509.UniformResourceIdentifier)
            holder = tls.peer_of({"subjectAltName": [("URI", each) for each in uris]})
            key = certificate.public_key()
            if holder.role != "host" or not isinstance(key, ec.EllipticCurvePublicKey):
                raise ValueError("it is no host's")
            self._keys[encoded] = key
        return self._keys[encoded]


def _message(name: str, data: bytes) -> bytes:
    return msgspec.msgpack.encode((_PURPOSE, name, data))
