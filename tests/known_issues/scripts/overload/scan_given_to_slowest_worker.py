"""A narrow scan goes to a worker that is known to be far slower than the rest, and is never backed up. No fault.

Promises: B8 (stragglers), T7 (a slow worker is backed up once it is 1.5 s behind its peers), O2 (deadlines are met).

Trigger: of three workers, one is 50 times slower (`--gups`), and says so in its reports. Three one-row scans are sent
together. The control has three quick workers.

Right: every accepted scan meets its deadline of 10 s. A quick worker needs 0.7 s.
"""

from deadline_rig import CONTROL, Scan, running, say, verdict

with running("--workers", 3, "--worker-cores", 1, "--stores", 3, "--gups", 0.5) as c:
    c.restart_workers("--gups", "0.5" if CONTROL else "0.01", only=c.role("worker")[:1])
    say({w["name"]: round(w["gups"], 3) for w in c.overview()["workers"]})
    scans = [Scan(f"g0{n}/row", rows=1, columns=1024, angles=300, fps=100, deadline_s=10) for n in range(3)]
    scans = [scan for scan in scans if c.declare(scan)]
    for scan in scans:
        c.play(scan)
    scans[0].thread.join(2)
    say("rows held:", c.leases())
    for scan in scans:
        scan.thread.join()
        say(scan)
    counters = c.overview()["counters"]
worst = max((scan.tail_s for scan in scans), default=999)
verdict(
    worst > 10,
    f"the worst tail of {len(scans)} accepted scans was {worst:.1f} s against 10, with {counters['backup_leases']} backups",
)
