"""After readers were busy during one scan, the idle cluster refuses scans that it accepted before, and does not
recover.

Promises: O7 (after a rush the cluster accepts scans again by itself), O6, O4 (`waiting_may_help`).

Trigger: while a small scan is sent, eight readers fetch thumbnails of an earlier scan's slices for 60 s. Each store has
one core.
Then everything stops. The control has no readers.

Right: a scan of many small frames, which the fresh cluster accepts with half of its deadline to spare, is
accepted again by the idle cluster, within the 150 s that it is offered for.
"""

import random
import re
import signal
import threading
import time

from deadline_rig import CONTROL, Scan, option, running, say, verdict

with running("--workers", 2, "--worker-cores", 2, "--stores", 3) as c:
    config = c.folder / "config.store.toml"
    head, stores = config.read_text().split("[[stores]]", 1)
    stores, tail = stores.split("[workers]", 1)
    config.write_text(head + "[[stores]]" + re.sub(r"(?m)^cores = \d+$", "cores = 1", stores) + "[workers]" + tail)
    for node in c.role("store"):
        c.signal(node, signal.SIGTERM)
    time.sleep(3)
    for node in c.role("store"):
        c.start(node)
    time.sleep(6)
    c.settle()

    def offer(name, quiet=False):
        big = Scan(name, rows=8, columns=64, angles=30000, fps=20000, deadline_s=10)
        if c.declare(big, quiet):
            c.call("POST", f"scans/{name}/cancel")
        return big.refusal

    assert c.declare(old := Scan("g01/old", rows=4, columns=2048, angles=60, fps=100))
    c.play(old).join()
    time.sleep(3)
    assert not offer("g01/before"), "this machine is too small for the script"
    assert c.declare(small := Scan("g01/small", rows=256, columns=512, angles=3600, fps=60))
    c.play(small)

    def read(row):
        while not small.saved_at:
            c.call("GET", f"scans/g01/old/slices/{row % 4}?size={random.randrange(100, 400)}")

    for reader in range(0 if CONTROL else 8):
        threading.Thread(target=read, args=(reader,), daemon=True).start()
    small.thread.join()
    say(small)
    began = time.monotonic()
    while (refusal := offer("g01/after", quiet=True)) and time.monotonic() - began < option("wait", 150):
        say(
            {key: refusal[key] for key in ("resource", "needed", "available", "waiting_may_help")},
            c.overview()["resources"]["stores"],
        )
        time.sleep(15)
    say(refusal and refusal["detail"])
verdict(
    bool(refusal),
    f"the idle cluster {'still refused' if refusal else 'accepted'} the scan {time.monotonic() - began:.0f} s after all work had ended",
)
