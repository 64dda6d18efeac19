"""A real S3 server on loopback, behind a proxy that counts requests and can spoil their answers."""

import contextlib
import http.client
import secrets
import shutil
import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec
import pytest

from slicefarm.archive.bundled import BundledArchive
from slicefarm.archive.s3 import S3Archive, _client
from slicefarm.local.ports import Ports
from slicefarm.model.buckets import S3Access
from tests.waiting import eventually


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    """How to reach it, and its folder."""
    if not (program := shutil.which("minio") or shutil.which(Path(__file__).parents[1] / ".tools/bin/minio")):
        pytest.skip("minio is not installed. `make tools` gets it, if micromamba is on PATH")
    folder, secret = tmp_path_factory.mktemp("minio"), secrets.token_hex(16)
    variables = {"HOME": str(folder), "GOMAXPROCS": "4", "MINIO_ROOT_USER": "tests", "MINIO_ROOT_PASSWORD": secret}
    variables |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")  # It calls nobody.
    with Ports() as ports:
        address = f"127.0.0.1:{ports.claim_any()}"
        command = [program, "server", "--quiet", "--address", address, folder / "data"]
        with subprocess.Popen(command, env=variables) as server:
            try:
                eventually(lambda: _is_ready(address))
                yield S3Access(endpoint=f"http://{address}", access_key="tests", secret_key=secret), folder / "data"
            finally:
                server.kill()


def _is_ready(address):
    with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/minio/health/cluster")
        return connection.getresponse().status == 200


@pytest.fixture
def bucket(minio, tmp_path):
    with contextlib.closing(Bucket(*minio, tmp_path / "s3.toml")) as bucket:
        yield bucket


class Bucket:
    def __init__(self, direct, data, file):
        self.direct, self.file, self.requests = direct, file, []
        _client(direct).create_bucket(Bucket=(name := f"tests-{secrets.token_hex(4)}"))
        self.location, self.files = f"s3://{name}/tomo/archive", data / name / "tomo/archive"
        self.fault = lambda request: None
        """It may change the request's headers, or return "hang up", "cut short", or a status, headers and body."""
        self._proxy = ThreadingHTTPServer(("127.0.0.1", 0), type("Handler", (_Handler,), {"bucket": self}))
        self._proxy.socket.listen(256)
        threading.Thread(target=self._proxy.serve_forever, args=[0.05], daemon=True).start()
        self.access = msgspec.structs.replace(direct, endpoint=f"http://127.0.0.1:{self._proxy.server_port}")
        self.write_access()
        self.objects = self.at(self.location)

    def close(self):
        self._proxy.shutdown()
        self._proxy.server_close()

    def use_tls(self, certificate):
        """With a new certificate that signs itself."""
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=tests -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*request.split(), "-out", certificate, "-keyout", f"{certificate}.key"], check=True)
        (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate, f"{certificate}.key")
        self._proxy.socket = context.wrap_socket(self._proxy.socket, server_side=True)
        self.access = msgspec.structs.replace(self.access, endpoint=self.access.endpoint.replace("http", "https"))

    def write_access(self, **changes):
        fields = msgspec.structs.asdict(self.access) | changes
        self.file.write_bytes(msgspec.toml.encode({name: value for name, value in fields.items() if value}))

    def at(self, location):
        """The plain objects there, past the proxy."""
        return S3Archive(location, lambda: self.direct)

    def archive(self):
        return BundledArchive(S3Archive(self.location, lambda: self.access))

    def keys(self, containing=""):
        found = _client(self.direct).list_objects_v2(Bucket=self.location.split("/")[2], Prefix="tomo/archive/")
        return [it["Key"].split("/", 2)[2] for it in found.get("Contents", ()) if containing in it["Key"]]


def error(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


class _Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.bucket.requests.append((self.command, self.path, self.headers["Range"]))
        fault = self.bucket.fault(self)
        self.close_connection = isinstance(fault, str)
        if fault == "hang up":
            return
        status, headers, body = fault if isinstance(fault, tuple) else self._pass_on(sent)
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body[: len(body) // 2] if fault == "cut short" else body)

    do_PUT = do_HEAD = do_DELETE = do_GET

    def _pass_on(self, sent):
        with contextlib.closing(http.client.HTTPConnection(self.bucket.direct.endpoint.split("/")[2])) as connection:
            connection.request(self.command, self.path, sent or None, dict(self.headers))
            answer = connection.getresponse()
            return answer.status, dict(answer.getheaders()), answer.read()

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()
