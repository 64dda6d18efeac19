"""Random faults at random moments under load: `python -m tests.ledger.soak SEED SECONDS [MEMBERS DEAD_AFTER_S]`.

At most one disk is harmed between two moments at which all members serve, so nothing may be lost.
"""

import asyncio
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from tests.ledger.rig import eventually, nothing_lost_under_load, running_rig


def harm_disk(rig, member, rng):
    match rng.choice(["empty", "old", "flipped", "intact"]):
        case "empty":
            rig.wipe(member)
        case "old":
            rig.put_copies_back(member)
        case "flipped":
            for path in filter(Path.is_file, rig.data_dir(member).rglob("*")):
                used = len(path.read_bytes().rstrip(b"\0"))
                with path.open("r+b") as file:
                    for at in rng.sample(range(used), min(used, rng.choice([0, 1, 20]))):
                        file.seek(at)
                        flipped = file.read(1)[0] ^ 1 << rng.randrange(8)
                        file.seek(at)
                        file.write(bytes([flipped]))


async def one_storm(rig, rng):
    victim = rng.choice(rig.members)
    rig.copy_disks(victim)
    harmed = False
    for _ in range(rng.randint(1, 4)):
        await asyncio.sleep(rng.uniform(0, 2))
        members = rng.sample(rig.members, rng.randint(1, len(rig.members)))
        if rng.random() < 0.25:
            rig.signal(signal.SIGSTOP, *members)
            await asyncio.sleep(rng.uniform(0, 1.5))
            rig.signal(signal.SIGCONT, *members)
            continue
        rig.kill(*members)
        if victim in members and not harmed:
            harm_disk(rig, victim, rng)
            harmed = True
        rig.start(*members)


async def long_absence(rig, rng):
    """A storm among the others, while some stay away for long enough to lose their votes."""
    away = rng.sample(rig.members, rng.randint(1, len(rig.members) // 2))
    victim = rng.choice(others := [member for member in rig.members if member not in away])
    rig.copy_disks(victim)
    rig.signal(signal.SIGSTOP, *away)
    await asyncio.sleep(rig.config.ledger_dead_after_s + rng.uniform(0, 4))
    rig.kill(*(restarted := {victim, *rng.sample(others, rng.randint(0, 2))}))
    harm_disk(rig, victim, rng)
    rig.start(*restarted)
    await asyncio.sleep(rng.uniform(0, 15))
    if rng.random() < 0.5:
        rig.signal(signal.SIGCONT, *away)
    else:
        rig.kill(*away)
        rig.start(*away)
    async with rig.caller("prober") as ledger:  # A member that has just woken still thinks that it serves.
        await eventually(ledger.transact)
    await asyncio.sleep(3)


async def soak(rig, rng, seconds):
    recoveries_s, end = [], time.monotonic() + seconds
    async with nothing_lost_under_load(rig):
        await rig.serving()
        while time.monotonic() < end:
            is_long = rig.config.ledger_dead_after_s < 10 and rng.random() < 0.5
            await (long_absence if is_long else one_storm)(rig, rng)
            began = time.monotonic()
            await rig.serving()
            recoveries_s.append(time.monotonic() - began)
    return f"Nothing lost in {len(recoveries_s)} storms. Seconds to heal: {[round(s, 1) for s in recoveries_s]}"


if __name__ == "__main__":
    seed, seconds, members, dead_after_s = map(int, [*sys.argv[1:], 3, 60][:4])
    with (
        tempfile.TemporaryDirectory() as folder,
        running_rig(Path(folder), members, ledger_dead_after_s=dead_after_s) as rig,
    ):
        verdict = uvloop.run(soak(rig, random.Random(seed), seconds))
    print(verdict)
