"""TLS from the OpenSSL in the wheel of `cryptography`, for the connections that carry pixels.

That one is recent, so its cipher is up to five times quicker than that of a stable distribution (journal/tls.md).
Everything here is OpenSSL's own public C interface, as that package's `Binding` gives it.
"""

import functools
import ipaddress
import os
import ssl
import struct
from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding

from slicefarm.model.credentials import Keys
from slicefarm.model.nodes import Node
from slicefarm.net.tls import identity_files, memory_file, showing

ffi, lib = Binding.ffi, Binding().lib

_FUNCTIONS = lib.SSL_read, lib.SSL_write, lib.SSL_get_error, lib.BIO_read, lib.BIO_write, lib.ERR_clear_error
_CIPHERS_OF_TLS_1_2 = b"@SECLEVEL=2:ECDHE+AESGCM:ECDHE+CHACHA20"
_CIPHERS_OF_TLS_1_3 = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"
"""The quickest comes first, as in browsers."""
_SAID_BYTES = 1 << 14


class Context:
    def __init__(self) -> None:
        self.pointer = pointer = ffi.gc(_checked(lib.SSL_CTX_new(lib.TLS_method())), lib.SSL_CTX_free)
        _checked(lib.SSL_CTX_set_min_proto_version(pointer, lib.TLS1_2_VERSION))
        _checked(lib.SSL_CTX_set_cipher_list(pointer, _CIPHERS_OF_TLS_1_2))
        _checked(lib.SSL_CTX_set_ciphersuites(pointer, _CIPHERS_OF_TLS_1_3))
        lib.SSL_CTX_set_options(pointer, lib.SSL_OP_NO_COMPRESSION | lib.SSL_OP_NO_RENEGOTIATION | lib.SSL_OP_NO_TICKET)
        lib.SSL_CTX_set_session_cache_mode(pointer, lib.SSL_SESS_CACHE_OFF)

    def session(self, host: str | None = None) -> "Session":
        """A caller names the host that the certificate must be for."""
        return Session(self, host)


@functools.lru_cache(maxsize=8)
def calling(authority: str | None, protocol: str = "") -> Context:
    """Verifies certificates against these authorities alone, or else against the system's."""

    def trust(*file_and_folder: str | None) -> None:
        paths = (os.fsencode(path) if path else ffi.NULL for path in file_and_folder)
        _checked(lib.SSL_CTX_load_verify_locations(context.pointer, *paths))

    lib.SSL_CTX_set_verify((context := Context()).pointer, lib.SSL_VERIFY_PEER, ffi.NULL)
    if authority:
        with memory_file(authority.encode()) as descriptor:
            trust(f"/proc/self/fd/{descriptor}", None)
    elif (system := ssl.get_default_verify_paths()).cafile or system.capath:
        trust(system.cafile, system.capath)
    if name := protocol.encode():
        _checked(lib.SSL_CTX_set_alpn_protos(context.pointer, bytes([len(name)]) + name, 1 + len(name)) == 0)
    return context


def answering(node: Node, keys: Keys) -> Context:
    showing(node, keys)  # That refuses unusable files by name.
    context = Context()
    with identity_files(node, keys) as (certificate, private_key):
        _checked(lib.SSL_CTX_use_certificate_chain_file(context.pointer, os.fsencode(certificate)))
        _checked(lib.SSL_CTX_use_PrivateKey_file(context.pointer, os.fsencode(private_key), lib.SSL_FILETYPE_PEM))
    return context


class Session:
    """One end of a connection, without its socket. Only one thread at a time may use it."""

    def __init__(self, context: Context, host: str | None) -> None:
        self._ssl = ffi.gc(_checked(lib.SSL_new(context.pointer)), lib.SSL_free)
        self._incoming, self._outgoing = (_checked(lib.BIO_new(lib.BIO_s_mem())) for _ in range(2))
        lib.SSL_set_bio(self._ssl, self._incoming, self._outgoing)  # It frees them too.
        pointers = [self._ssl, self._incoming, self._outgoing, *_FUNCTIONS]
        self.addresses = struct.pack(f"{len(pointers)}P", *(int(ffi.cast("uintptr_t", each)) for each in pointers))
        """For `_native`. They hold for as long as this object lives."""
        if host is None:
            lib.SSL_set_accept_state(self._ssl)
        else:
            self._require_name(host)
            lib.SSL_set_connect_state(self._ssl)

    def shake_hands(self, heard: bytes) -> bool:
        """Returns whether the handshake is over. Raises `ssl.SSLError`. In any case, send `to_say` afterwards."""
        lib.ERR_clear_error()
        if heard:
            _checked(lib.BIO_write(self._incoming, heard, len(heard)) == len(heard))
        if (result := lib.SSL_do_handshake(self._ssl)) == 1:
            return True
        if lib.SSL_get_error(self._ssl, result) == lib.SSL_ERROR_WANT_READ:
            return False
        reasons = _take_reasons()
        if verdict := lib.SSL_get_verify_result(self._ssl):
            reason = ffi.string(lib.X509_verify_cert_error_string(verdict)).decode()
            raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"certificate verify failed: {reason}")
        raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"The TLS handshake failed: {reasons}")

    def take_leave(self) -> None:
        lib.SSL_shutdown(self._ssl)
        lib.ERR_clear_error()

    def to_say(self) -> bytes:
        said, room = b"", ffi.new("char[]", _SAID_BYTES)
        while (count := lib.BIO_read(self._outgoing, room, _SAID_BYTES)) > 0:
            said += ffi.unpack(room, count)
        return said

    def _require_name(self, host: str) -> None:
        checks = lib.SSL_get0_param(self._ssl)
        lib.X509_VERIFY_PARAM_set_flags(checks, int(ssl.VERIFY_X509_PARTIAL_CHAIN))
        lib.X509_VERIFY_PARAM_set_hostflags(checks, lib.X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS)
        try:
            address = ipaddress.ip_address(host).packed
            is_set = lib.X509_VERIFY_PARAM_set1_ip(checks, address, len(address))
        except ValueError:
            name = host.encode("idna")
            is_named = name and lib.SSL_set_tlsext_host_name(self._ssl, name) != 0
            is_set = is_named and lib.X509_VERIFY_PARAM_set1_host(checks, name, len(name))
        if not is_set:
            lib.ERR_clear_error()
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"No certificate can be checked for the host {host!r}")


def _checked(result: Any) -> Any:
    if not result:
        raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"OpenSSL failed: {_take_reasons()}")
    return result


def _take_reasons() -> str:
    reasons = map(lib.ERR_reason_error_string, iter(lib.ERR_get_error, 0))
    return ", ".join(ffi.string(reason).decode() for reason in reasons if reason)
