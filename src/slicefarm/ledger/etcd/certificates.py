"""Certificates for etcd's peer port. Each member derives them from the cluster's secret, so none is handed out."""

import ipaddress
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from slicefarm.model.credentials import Credentials

_AUTHORITY = "slicefarm ledger authority"


def authority_pem(credentials: Credentials) -> bytes:
    return _certificate(credentials, _AUTHORITY, x509.BasicConstraints(ca=True, path_length=0))


def member_pem(credentials: Credentials, host: str) -> bytes:
    """A certificate for `host`, followed by its private key."""
    name: x509.GeneralName
    try:
        name = x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        name = x509.DNSName(host)
    subject = "slicefarm ledger member"
    key = _key(credentials, subject).private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return _certificate(credentials, subject, x509.SubjectAlternativeName([name])) + key


def _key(credentials: Credentials, subject: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(credentials.derive(subject))


def _certificate(credentials: Credentials, subject: str, extension: x509.ExtensionType) -> bytes:
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(f"CN={_AUTHORITY}"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={subject}"),
        public_key=_key(credentials, subject).public_key(),
        serial_number=x509.random_serial_number(),
        # Valid at any time that a clock may jump to.
        not_valid_before=datetime(1950, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    )
    signed = builder.add_extension(extension, critical=True).sign(_key(credentials, _AUTHORITY), None)
    return signed.public_bytes(Encoding.PEM)
