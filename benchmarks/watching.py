"""Does watching lengthen the tail? Streams scans in turn with and without web pages open on them, in Chromium.

Flags that are not listed here go to benchmarks.tail, which streams, times and checks each scan.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from playwright.sync_api import Browser, Response

from benchmarks.browser import launched, scan_address, sign_in
from benchmarks.flags import chosen, parser_for
from benchmarks.tail import Cluster
from slicefarm.client import Client
from slicefarm.client.access import load_access

_LOOK_MS = 300


def _watched_tail_s(browser: Browser, cluster: Path, name: str, flags: argparse.Namespace, pages: int) -> float:
    """Every page is on a row of its own, the first zoomed in to full resolution, and the second scrubbing through."""
    access, seen = load_access(cluster), Counter[str]()

    def note(reply: Response) -> None:
        seen["requests"] += "/v1/" in reply.url
        if "/links/" in reply.url and reply.ok:
            kind = "preview" if reply.headers.get("slicefarm-partial") == "true" else "final"
            seen.update({f"{kind}s": 1, f"{kind} kB": int(reply.headers["content-length"]) // 1000})

    with contextlib.ExitStack() as stack:
        size = {"width": 1440, "height": 900}
        opened = [stack.enter_context(browser.new_page(viewport=size, ignore_https_errors=True)) for _ in range(pages)]
        for number, page in enumerate(opened):
            sign_in(page, access.endpoints[0], access.token, f"{scan_address(f'{name}-0')}?row={9 * number}")
            page.on("response", note)
        command = [sys.executable, "-m", "benchmarks.tail", "--cluster", str(cluster), "--name", name, "--json"]
        output = stack.enter_context(tempfile.TemporaryFile())
        tail = stack.enter_context(subprocess.Popen([*command, *flags.for_tail], stdout=output))
        while opened and tail.poll() is None:
            opened[0].wait_for_timeout(_LOOK_MS)
            for page, key in zip(opened, ["1", "PageDown"], strict=False):
                if page.get_by_role("application").count():
                    page.get_by_role("application").press(key)
        if tail.wait():
            sys.exit("benchmarks.tail failed.")
        output.seek(0)
        tail_s: float = json.load(output)["observed"]["tail_s"]
    print(f"{pages} pages: tail {tail_s:.2f} s", *(f"{count} {what}" for what, count in seen.items()), sep=", ")
    return tail_s


def main() -> None:
    parser = parser_for(__doc__, Cluster)
    parser.allow_abbrev = False
    parser.add_argument("--pages", type=int, default=6, help="open pages (default: 6)")
    parser.add_argument("--pairs", type=int, default=5, help="scans with pages, and as many without (default: 5)")
    parser.add_argument("--gups", type=float, help="each worker's cap, in 10^9 updates a second")
    flags, for_tail = parser.parse_known_args()
    flags.for_tail = for_tail
    tails_s: dict[int, list[float]] = {0: [], flags.pages: []}
    with (
        chosen(Cluster, flags).running(flags.gups) as cluster,
        Client.from_file(cluster) as client,
        launched() as browser,
    ):
        for pair in range(flags.pairs):
            for pages in sorted(tails_s, reverse=pair % 2 == 1):
                name = f"watching/pair{pair}-pages{pages}"
                tails_s[pages].append(_watched_tail_s(browser, cluster, name, flags, pages))
                client.delete(f"{name}-0")
    medians = {f"median_tail_s_with_{pages}_pages": round(statistics.median(s), 2) for pages, s in tails_s.items()}
    print(json.dumps(medians) if flags.json else "\n".join(f"{what}: {value}" for what, value in medians.items()))


if __name__ == "__main__":
    main()
