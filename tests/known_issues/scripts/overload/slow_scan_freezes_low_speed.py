"""After a short slowdown, workers that hold a slow scan's rows never measure their speed again, and scans are refused.

Promises: O7 (the cluster accepts scans again by itself), O6, O4 (`waiting_may_help`).

Trigger: a step scan (a frame a second, for 15 minutes) is acquiring, and uses 1% of the workers. While another scan is
computed, the workers are slowed for a few seconds (SIGSTOP and SIGCONT), as by a noisy neighbour. The control has no
step scan.

Right: a scan that was accepted before the slowdown is accepted again within 100 s.
"""

import signal
import time

from deadline_rig import CONTROL, Scan, running, say, verdict

with running("--workers", 2, "--worker-cores", 1, "--stores", 3) as c:

    def speeds():
        return [round(worker["gups"], 1) for worker in c.overview()["workers"]]

    def offer(name, quiet=False):
        scan = Scan(name, rows=256, columns=1024, angles=angles, fps=1000, deadline_s=30)
        if c.declare(scan, quiet):
            c.call("POST", f"scans/{name}/cancel")
        return scan.refusal

    time.sleep(8)
    angles = int(10 * min(speeds()) * 1e9 / 2048 / (256 * 1024))  # 10 s on one worker
    if not CONTROL:
        assert c.declare(slow := Scan("g01/step-scan", rows=64, columns=1024, angles=900, fps=1))
        c.play(slow)
    assert c.declare(other := Scan("g01/other", rows=64, columns=1024, angles=1500, fps=300, flats_last=True))
    c.send(other, other.keys[2:])
    assert not offer("g01/before"), "this machine is too small for the script"
    say("speeds before:", speeds())
    c.play(other, other.keys[:2])
    while other.thread.is_alive():
        for number, pause_s in (signal.SIGSTOP, 0.27), (signal.SIGCONT, 0.03):
            for node in c.role("worker"):
                c.signal(node, number)
            time.sleep(pause_s)
    say(other)
    began = time.monotonic()
    while (refusal := offer("g01/after", quiet=True)) and time.monotonic() - began < 100:
        shown = {key: refusal[key] for key in ("resource", "needed", "available", "waiting_may_help")}
        say(shown, "speeds:", speeds(), "cores in use:", c.overview()["resources"]["compute"]["used"])
        time.sleep(10)
verdict(
    bool(refusal),
    f"the scan was {'still refused' if refusal else 'accepted'} {time.monotonic() - began:.0f} s after the slowdown had ended",
)
