"""TLS from the OpenSSL in the wheel of `cryptography`, for the connections that carry pixels.

That one is recent, so its cipher is several times quicker than that of a stable distribution (journal/bulk-path.md).
pyOpenSSL has no public way to check a host's name, or to hand a connection to C. Only this module reaches below it.
"""

import contextlib
import functools
import ipaddress
import ssl
import struct

from OpenSSL import SSL
from OpenSSL._util import ffi, lib

from slicefarm.model.config import Node
from slicefarm.model.credentials import Keys
from slicefarm.net.tls import identity_files, memory_file, showing

_FUNCTIONS = lib.SSL_read, lib.SSL_write, lib.SSL_get_error, lib.BIO_read, lib.BIO_write, lib.ERR_clear_error
_CIPHERS_OF_TLS_1_2 = b"@SECLEVEL=2:ECDHE+AESGCM:ECDHE+CHACHA20"
_CIPHERS_OF_TLS_1_3 = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"
"""The quickest comes first, as in browsers."""
_HANDSHAKE_BYTES = 1 << 17


@functools.lru_cache(maxsize=8)
def calling(authority: str | None, protocol: str = "") -> SSL.Context:
    """Verifies certificates against these authorities alone, or else against the system's."""
    context = _new_context()
    context.set_verify(SSL.VERIFY_PEER)
    if authority:
        with memory_file(authority.encode()) as descriptor:
            context.load_verify_locations(f"/proc/self/fd/{descriptor}")
    elif (system := ssl.get_default_verify_paths()).cafile or system.capath:
        context.load_verify_locations(system.cafile, system.capath)
    if protocol:
        context.set_alpn_protos([protocol.encode()])
    return context


def answering(node: Node, keys: Keys) -> SSL.Context:
    showing(node, keys)  # That refuses unusable files by name.
    context = _new_context()
    with identity_files(node, keys) as (certificate, private_key):
        context.use_certificate_chain_file(certificate)
        context.use_privatekey_file(private_key)
    return context


def _new_context() -> SSL.Context:
    context = SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_2_VERSION)
    context.set_cipher_list(_CIPHERS_OF_TLS_1_2)
    context.set_tls13_ciphersuites(_CIPHERS_OF_TLS_1_3)
    context.set_options(SSL.OP_NO_COMPRESSION | SSL.OP_NO_RENEGOTIATION | SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    return context


class Session:
    """One end of a connection, without its socket."""

    def __init__(self, context: SSL.Context, host: str | None = None) -> None:
        """A caller names the host that the certificate must be for."""
        self._tls = tls = SSL.Connection(context)
        pointers = [tls._ssl, tls._into_ssl, tls._from_ssl, *_FUNCTIONS]
        self.addresses = struct.pack(f"{len(pointers)}P", *(int(ffi.cast("uintptr_t", each)) for each in pointers))
        """For `_native`. They hold for as long as this object lives."""
        if host is None:
            tls.set_accept_state()
        else:
            self._require_name(host)
            tls.set_connect_state()

    def shake_hands(self, heard: bytes) -> bool:
        """Returns whether the handshake is over. Raises `ssl.SSLError`. In any case, send `to_say` afterwards."""
        try:
            if heard:
                self._tls.bio_write(heard)
            self._tls.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            if verdict := lib.SSL_get_verify_result(self._tls._ssl):
                reason = ffi.string(lib.X509_verify_cert_error_string(verdict)).decode()
                raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"certificate verify failed: {reason}") from error
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"The TLS handshake failed: {error}") from error
        return True

    def take_leave(self) -> None:
        with contextlib.suppress(SSL.Error):
            self._tls.shutdown()

    def to_say(self) -> bytes:
        said = b""
        with contextlib.suppress(SSL.WantReadError):
            while True:
                said += self._tls.bio_read(_HANDSHAKE_BYTES)
        return said

    def _require_name(self, host: str) -> None:
        checks = lib.SSL_get0_param(self._tls._ssl)
        lib.X509_VERIFY_PARAM_set_flags(checks, int(ssl.VERIFY_X509_PARTIAL_CHAIN))
        lib.X509_VERIFY_PARAM_set_hostflags(checks, lib.X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS)
        try:
            address = ipaddress.ip_address(host).packed
            is_set = lib.X509_VERIFY_PARAM_set1_ip(checks, address, len(address))
        except ValueError:
            self._tls.set_tlsext_host_name(name := host.encode("idna"))
            is_set = name and lib.X509_VERIFY_PARAM_set1_host(checks, name, len(name))
        if not is_set:
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"No certificate can be checked for the host {host!r}")
