"""Random faults at random moments under load: `python -m tests.ledger.soak SEED SECONDS [MEMBERS DEAD_AFTER_S]`.

At most one disk is harmed between two moments at which all members serve, so nothing may be lost.
With `--histories` a harmed disk is one from another history: a trial's, a fork's, or that of a member written off.
With `--trials` half of the storms leave one member with the disk of a trial that went on from the latest state.
"""

import asyncio
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from tests.ledger.rig import eventually, nothing_lost_under_load, running_rig, write_records


async def live_other_histories(rig, rng):
    """Shelves a trial's disks and two forks', and goes on from a backup without one member, which then returns."""

    async def live(restarts, prefix):
        for _ in range(restarts):
            rig.start(*rig.members)
            await rig.serving()
            async with rig.caller("past") as ledger:
                await write_records(ledger, prefix, rng.randint(0, 30))
                await eventually(lambda: ledger.transact(put={prefix: b""}))
            rig.kill(*rig.members)
            (rig.folder / "past" / MARK_FILE).unlink()

    rig.kill(*rig.members)
    for label, origin in [("trial", None), ("backup", None), ("fork", "backup"), ("written-off", "backup")]:
        if origin:
            rig.unshelve(origin, *rig.members)
        await live(rng.randint(1, 3), label)
        rig.shelve(label, *rig.members)
    dead, *others = rng.sample(rig.members, len(rig.members))
    rig.unshelve("backup", *others)
    (rig.data_dir(others[0]) / ACCEPT_LOSS_FILE).write_text(f"ledger-{dead}")
    rig.start(*others)
    await rig.says(others[0], "accepted")
    async with rig.caller("past") as ledger:
        await eventually(lambda: ledger.transact(delete_prefixes=["backup"]))
    rig.kill(*others)
    rig.unshelve("written-off", dead)
    rig.start(*rig.members)


def harm_disk(rig, member, rng):
    if any(rig.folder.glob("shelved-*")):
        rig.unshelve(rng.choice(["trial", "backup", "fork", "written-off"]), member)
        return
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


async def trial_on_copies(rig, rng):
    """All stop, perhaps during a rejoin. A trial on copies deletes everything, and one of its disks stays in."""
    if rng.random() < 0.5:
        dead, restarted = rng.sample(rig.members, 2)
        rig.kill(dead, restarted)
        rig.start(restarted)
        await asyncio.sleep(rng.uniform(0, 4))
    rig.kill(*rig.processes)
    with running_rig(Path(tempfile.mkdtemp(dir=rig.folder)), len(rig.members), start=False) as trial:
        for member in rig.members:
            subprocess.run(["cp", "-a", rig.data_dir(member), trial.data_dir(member)], check=True)
        for _ in range(rng.randint(1, 2)):
            trial.start(*trial.members)
            await trial.serving()
            async with trial.caller() as ledger:
                await eventually(lambda: ledger.transact(delete_prefixes=[""]))
            trial.kill(*trial.members)
        rig.wipe(victim := rng.choice(rig.members))
        trial.data_dir(victim).rename(rig.data_dir(victim))
    rig.start(*rig.members)


async def soak(rig, rng, seconds, histories=False, trials=False):
    if histories:
        await live_other_histories(rig, rng)
    recoveries_s, end = [], time.monotonic() + seconds
    async with nothing_lost_under_load(rig):
        await rig.serving()
        while time.monotonic() < end:
            is_long = rig.config.ledger_dead_after_s < 10 and rng.random() < 0.5
            is_trial = trials and rng.random() < 0.5
            await (trial_on_copies if is_trial else long_absence if is_long else one_storm)(rig, rng)
            began = time.monotonic()
            await rig.serving()
            recoveries_s.append(time.monotonic() - began)
    return f"Nothing lost in {len(recoveries_s)} storms. Seconds to heal: {[round(s, 1) for s in recoveries_s]}"


if __name__ == "__main__":
    numbers = [word for word in sys.argv[1:] if not word.startswith("--")]
    seed, seconds, members, dead_after_s = map(int, [*numbers, 3, 60][:4])
    with (
        tempfile.TemporaryDirectory() as folder,
        running_rig(Path(folder), members, ledger_dead_after_s=dead_after_s) as rig,
    ):
        verdict = uvloop.run(soak(rig, random.Random(seed), seconds, "--histories" in sys.argv, "--trials" in sys.argv))
    print(verdict)
