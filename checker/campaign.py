"""Runs many seeds, each in a process of its own, and counts what they covered."""

import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path

from checker.history import Call, Declared, Drained, Fault, History
from checker.judge import Verdict, judge
from checker.judge.story import stories
from checker.judge.timing import lone_outages, longest_fetch_s, longest_silence_s
from checker.lab.plan import AT_A_FACILITY, BAD_PORTS, EVERY_ROLE, IN_PARTS, KINDS, SICK
from checker.lab.system import PRIVATE, why_unprivileged
from checker.series import judge_series

HISTORY = "history.jsonl"
SCRATCH = Path("/dev/shm")
_RARE_ANSWERS = ("in_use", "no_archive", "share", "forbidden", "unauthorized", "manifest_missing")
LEDGER_FLAGS = {None: [], True: ["--ledger", "etcd"], False: ["--ledger", "sqlite"]}


def run_seed(
    seed: int, kinds: list[str], out: Path, etcd: bool | None = None, series: bool = False, cache: bool = True
) -> tuple[History, Verdict]:
    """Leaves the history, the plan, every node's log and the whole verdict in `out`, which must be empty."""
    out.mkdir(parents=True, exist_ok=True)
    private = why_unprivileged() is None
    with tempfile.TemporaryDirectory(prefix="checker-", dir=SCRATCH) as scratch, (out / "lab.log").open("w") as log:
        command = [
            "env",
            *["CHECKER_PARTS=1"] * (not series),
            sys.executable,
            "-m",
            "checker",
            "lab",
            "--seed",
            str(seed),
        ]
        command += ["--kinds", ",".join(kinds), *["--series"] * series, *["--no-cache"] * (not cache)]
        command += ["--out", str(out.resolve()), "--scratch", scratch, *LEDGER_FLAGS[etcd]]
        command = [*PRIVATE, *command, "--private"] if private else command
        code = subprocess.run(command, stdout=log, stderr=log, cwd=Path(__file__).parent.parent).returncode
    history = History.load(out / HISTORY) if (out / HISTORY).exists() else History()
    verdict = judge_series(history) if series else judge(history)
    if code:
        verdict["run_failed"] = (out / "lab.log").read_text().splitlines()[-12:] or [f"exit code {code}"]
    (out / "verdict.txt").write_text(evidence(history, verdict, examples=len(history.entries) + 12))
    return history, verdict


def evidence(history: History, verdict: Verdict, examples: int = 3) -> str:
    """With the faults, since the output may be all that outlasts the machine."""
    faults = sorted(history.all(Fault), key=lambda fault: fault.start_s)
    lines = [f"    {f.start_s:.2f} to {f.end_s:.2f}: {f.kind} {' '.join(f.nodes)} {f.detail}" for f in faults]
    return "\n".join([describe(verdict, examples), "  faults", *lines])


def describe(verdict: Verdict, examples: int = 3) -> str:
    lines = []
    for promise, evidence in verdict.items():
        lines.append(f"  {promise}, {len(evidence)} times")
        lines += [f"    {line[:400]}" for line in evidence[-examples:]]
    return "\n".join(lines) or "  every promise kept"


@dataclass
class Tally:
    totals: Counter[str] = field(default_factory=Counter)
    calls: Counter[str] = field(default_factory=Counter)
    covered: Counter[str] = field(default_factory=Counter)
    faults: Counter[tuple[str, str]] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    silences_s: list[float] = field(default_factory=list)
    fetches_s: list[float] = field(default_factory=list)

    def add(self, history: History, verdict: Verdict) -> None:
        calls, faults = history.all(Call), history.all(Fault)
        self.totals.update(
            {
                "runs": 1,
                "failed runs": bool(verdict),
                "scans": sum(not scan.source and not scan.hoarded for scan in history.all(Declared)),
                "operations": len(calls),
                "of unknown outcome": sum(call.unknown for call in calls),
                "faults": len(faults),
            }
        )
        self.calls.update(call.action for call in calls)
        self.covered.update(_covered(history))
        self.faults.update((fault.kind, role) for fault in faults for role in fault.roles)
        self.broken.update(list(verdict))
        for fault, until_s in lone_outages(history):
            self.silences_s.append(longest_silence_s(history, fault.start_s, until_s))
            self.fetches_s.append(longest_fetch_s(history, fault.start_s, until_s))

    def __str__(self) -> str:
        counters = self.totals, self.calls, self.covered
        lines = [", ".join(f"{count:,} {what}" for what, count in counter.items()) for counter in counters]
        if self.faults:
            lines.append(f"{'':14}" + "".join(f"{role:>12}" for role in EVERY_ROLE))
            kinds = [kind for kind in KINDS if kind not in IN_PARTS]  # Those count as their plain kinds.
            apart = (*AT_A_FACILITY, *BAD_PORTS, *SICK)
            kinds += [kind for kind in apart if any(self.faults[kind, r] for r in EVERY_ROLE)]
            lines += [f"{kind:14}" + "".join(f"{self.faults[kind, r]:12}" for r in EVERY_ROLE) for kind in kinds]
        if self.silences_s:
            lines.append(
                f"{len(self.silences_s)} timed outages: longest silence {max(self.silences_s):.2f} s, "
                f"slowest read of a published slice {max(self.fetches_s):.2f} s"
            )
        lines += [f"BROKEN {promise}: {runs} runs" for promise, runs in self.broken.items()]
        return "\n".join(lines)


def _covered(history: History) -> dict[str, int]:
    """How often the rarer things happened. A rule says nothing about what never did."""
    accepted = [story for story in stories(history) if story.reports]
    answers = Counter(call.resource or call.code for call in history.all(Call) if call.status)
    return {
        "centres searched": sum(story.declared.searched for story in accepted),
        "re-runs": sum(bool(story.declared.source) for story in accepted),
        "sweeps": sum(story.reports[-1][1].is_sweep for story in accepted),
        "incomplete": sum(bool(story.declared.lacks) for story in accepted),
        "archived": sum(story.reports[-1][1].archive == "done" for story in accepted),
        "stores emptied": len(history.all(Drained)),
    } | {f"`{code}`": answers[code] for code in _RARE_ANSWERS}


def run_campaign(seeds: range, kinds: list[str], out: Path, jobs: int, etcd: bool | None, cache: bool = True) -> Tally:
    """Keeps a folder in `out` for each run that failed. No later run of its seed touches it."""
    tally = Tally()
    out.mkdir(parents=True, exist_ok=True)

    def run_apart(seed: int) -> tuple[Path, History, Verdict]:
        folder = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=out))
        return folder, *run_seed(seed, kinds, folder, etcd, cache=cache)

    with ThreadPoolExecutor(jobs) as pool:
        runs = {pool.submit(run_apart, seed): seed for seed in seeds}
        try:
            for run in as_completed(runs):
                seed, (folder, history, verdict) = runs.pop(run), run.result()
                tally.add(history, verdict)
                if verdict:
                    print(f"seed {seed} FAILED, see {folder}\n{evidence(history, verdict)}", flush=True)
                else:
                    print(f"seed {seed} kept every promise", flush=True)
                    shutil.rmtree(folder)
        except KeyboardInterrupt:
            tally.totals["runs cut short or not started"] = len(runs)
        finally:
            pool.shutdown(cancel_futures=True)
    return tally
