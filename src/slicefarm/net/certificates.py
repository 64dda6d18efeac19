"""The cluster's own certificates. They are derived from the secret, so none needs keeping and none expires.

The keys are P-256, since browsers refuse Ed25519.
"""

import ipaddress
from collections.abc import Collection, Iterable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID

from slicefarm.model.credentials import Credentials
from slicefarm.model.roles import Role

_KEY_USES = ("digital_signature", "content_commitment", "key_encipherment", "data_encipherment", "key_agreement")
_KEY_USES_OF_AUTHORITIES = ("key_cert_sign", "crl_sign", "encipher_only", "decipher_only")


def authority_pem(*credentials: Credentials, only_for: Collection[str] = ()) -> bytes:
    """With `only_for`, it vouches for no other hosts, so a browser that trusts it is as safe as before elsewhere."""
    critical: list[x509.ExtensionType] = [x509.BasicConstraints(ca=True, path_length=0), _usage("key_cert_sign")]
    if only_for:
        critical.append(_limited_to(only_for))
    return b"".join(_certificate(each, "authority", _key(each, "authority"), critical, []) for each in credentials)


def node_pem(credentials: Credentials, role: Role, hosts: Collection[str]) -> bytes:
    """A certificate for `hosts`, followed by a private key that no other role or host has.

    Only a ledger's may be shown when dialling, because that is what lets a member into etcd.
    """
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if role == "ledger" else [])]
    extensions = [x509.SubjectAlternativeName(_names(hosts)), x509.ExtendedKeyUsage(uses)]
    key = _key(credentials, " ".join([role, *sorted(set(hosts))]))
    certificate = _certificate(credentials, role, key, [_usage("digital_signature")], extensions)
    return certificate + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _names(hosts: Iterable[str]) -> list[x509.GeneralName]:
    names: list[x509.GeneralName] = []
    for host in dict.fromkeys(hosts):
        try:
            names.append(x509.IPAddress(ipaddress.ip_address(host)))
        except ValueError:
            names.append(x509.DNSName(host))
    return names


def _limited_to(hosts: Collection[str]) -> x509.NameConstraints:
    """A kind of name that is not mentioned would be unlimited, so each kind gets one entry that no real host has."""
    names = _names([*hosts, "invalid", "0.0.0.0"])
    return x509.NameConstraints(
        [x509.IPAddress(ipaddress.ip_network(n.value)) if isinstance(n, x509.IPAddress) else n for n in names], None
    )


def _usage(allowed: str) -> x509.KeyUsage:
    return x509.KeyUsage(**{use: use == allowed for use in (*_KEY_USES, *_KEY_USES_OF_AUTHORITIES)})


def _key(credentials: Credentials, holder: str) -> ec.EllipticCurvePrivateKey:
    scalar = int.from_bytes(credentials.derive(f"tls {holder}")) >> 1  # Below the curve's order.
    return ec.derive_private_key(scalar, ec.SECP256R1())


def _subject(credentials: Credentials, holder: str) -> x509.Name:
    """It differs between clusters, so that one browser can trust several."""
    return x509.Name.from_rfc4514_string(f"CN=slicefarm {holder} {credentials.derive('tls name').hex()[:8]}")


def _certificate(
    credentials: Credentials,
    holder: str,
    private_key: ec.EllipticCurvePrivateKey,
    critical: list[x509.ExtensionType],
    others: list[x509.ExtensionType],
) -> bytes:
    signer, key = _key(credentials, "authority"), private_key.public_key()
    builder = x509.CertificateBuilder(
        issuer_name=_subject(credentials, "authority"),
        subject_name=_subject(credentials, holder),
        public_key=key,
        serial_number=x509.random_serial_number(),
        # Valid at any time that a clock may jump to.
        not_valid_before=datetime(1970, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    )
    identifiers = [
        x509.SubjectKeyIdentifier.from_public_key(key),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()),
    ]
    for extension in [*critical, *others, *identifiers]:
        builder = builder.add_extension(extension, critical=extension in critical)
    return builder.sign(signer, hashes.SHA256()).public_bytes(Encoding.PEM)
