"""What nodes show, and whom nodes and clients believe."""

import contextlib
import functools
import os
import ssl
from collections.abc import Iterator
from pathlib import Path

from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Keys
from slicefarm.model.errors import invalid
from slicefarm.model.nodes import Node
from slicefarm.net.memfd import memfd_create


def authorities(config: ClusterConfig) -> str | None:
    """Those that vouch for the cluster's nodes, as PEM: its own, and the facility's. None if no node uses TLS."""
    if not config.uses_tls:
        return None
    if config.keys:
        return config.keys.authority + facility_authority(config)
    from slicefarm.net.certificates import authority_pem  # Clients and plain clusters start sooner without it.

    return authority_pem(*config.credentials).decode() + facility_authority(config)


def facility_authority(config: ClusterConfig) -> str:
    if not config.authority:
        return ""
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding

    try:  # Only the certificates are taken, since the text goes into every cluster.json.
        found = x509.load_pem_x509_certificates(Path(config.authority).read_bytes())
    except (OSError, ValueError) as error:
        raise invalid(f"authority must name a file of PEM certificates, but {config.authority}: {error}") from error
    return b"".join(certificate.public_bytes(Encoding.PEM) for certificate in found).decode()


@functools.lru_cache(maxsize=8)
def trusting(authority: str, *protocols: str) -> ssl.SSLContext:
    """Verifies certificates and host names, against these authorities alone."""
    try:
        context = ssl.create_default_context(cadata=authority)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise invalid(f"The authority is not the text of a PEM certificate: {error}") from error
    context.set_alpn_protocols(protocols)
    return context


def showing(node: Node, keys: Keys) -> ssl.SSLContext:
    """With the facility's certificate if the node has one, or else with the cluster's own."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.num_tickets = 0  # asyncio's clients never resume a session.
    with identity_files(node, keys) as files:
        try:
            context.load_cert_chain(*files, password="")
        except OSError as error:
            raise invalid(
                f"{node.name} cannot use its certificate {node.certificate} and private_key {node.private_key}. "
                f"They must be PEM files that belong together, with no passphrase: {error}"
            ) from error
    return context


@contextlib.contextmanager
def identity_files(node: Node, keys: Keys) -> Iterator[tuple[str, str]]:
    """The paths of its certificate and of its private key."""
    if node.certificate:
        yield node.certificate, node.private_key or node.certificate
    elif keys.identity:
        with memory_file(keys.identity.encode()) as descriptor:
            yield (path := f"/proc/self/fd/{descriptor}"), path
    else:
        raise invalid(f"{node.name} uses TLS, but its file has no certificate. Write it again with `slicefarm roles`.")


@contextlib.contextmanager
def memory_file(content: bytes) -> Iterator[int]:
    """Keeps keys off the disk, which may be full or damaged."""
    with os.fdopen(memfd_create("pem"), "wb", buffering=0) as file:
        file.write(content)
        yield file.fileno()
