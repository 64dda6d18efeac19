"""Some awkward requests get 500, a status that the manual does not list, or an error that is not RFC 9457 JSON.

Promise (H1): "Every answer has a documented status. Every error is RFC 9457 JSON ... The only 500 is `newer_format`."
Trigger: letters beyond ASCII that are not escaped (curl sends a query so), a long list of rows, or two chunked frames
sent one behind the other. `--control` sends each in its tame form.
Right: a documented status, with a JSON problem if it is an error, and no refusal of a valid frame.
"""

import http.client
import socket
from urllib.parse import quote, urlsplit

from small_farm import CONTROL, rod, running, verdict

DOCUMENTED = {200, 201, 307, 401, 403, 404, 405, 409, 410, 413, 422, 429, 503}

with running() as farm:
    token, (settings, frames) = farm.token("g01"), rod()
    store, leader = farm.declare("g01/rod", settings, token)[0], farm.endpoints[0]
    pixels = frames["flats"][0].tobytes()

    def request(line: bytes, more: bytes = b"\r\n") -> bytes:
        return line + f" HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n".encode() + more

    def odd(text: bytes) -> bytes:
        return quote(text).encode() if CONTROL else text

    chunks = b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(pixels), pixels)
    rows = b",".join([b"1"] * (64 if CONTROL else 5000))
    cases = {
        "?match=é": (leader, request(b"GET /v1/scans?match=" + odd("é".encode())), DOCUMENTED),
        "5,000 rows": (leader, request(b"GET /v1/scans/g01/rod/packed/slices/" + rows), DOCUMENTED),
        "Latin-1 in an index": (store, request(b"PUT /v1/scans/g01/rod/flats/1" + odd(b"\xa0")), DOCUMENTED),
        "Latin-1 in a link": (store, request(b"GET /links/" + odd(b"\xe9") + b"/x"), DOCUMENTED),
        "chunked frames": (
            store,
            request(b"PUT /v1/scans/g01/rod/flats/0", chunks) * (1 if CONTROL else 2),
            {200, 201},
        ),
    }
    wrong = []
    for name, (url, data, allowed) in cases.items():
        with socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), timeout=10) as connection:
            connection.sendall(data)
            (answer := http.client.HTTPResponse(connection)).begin()
            kind = answer.headers.get("Content-Type", "no body")
            if answer.status not in allowed or (answer.status >= 400 and "problem+json" not in kind):
                wrong.append(f"{name}: {answer.status} ({kind})")
verdict(bool(wrong), "; ".join(wrong) or "every answer is a documented one")
