"""The commands. Each exits with 1 if a promise was broken."""

import asyncio
import contextlib
import enum
import os
import pprint
import re
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from checker.campaign import HISTORY, SCRATCH, Tally, describe, run_campaign, run_seed
from checker.crowd import crowd_cluster, run_crowd
from checker.day import DAY_LAYOUT, PERIODS, run_day
from checker.history import History
from checker.judge import Verdict, judge
from checker.judge.day import DAY_RULES, summary
from checker.judge.overload import judge_overload, measure
from checker.judge.shares import SHARE_RULES
from checker.judge.timing import longest_fetch_s, longest_silence_s
from checker.lab.cluster import Cluster
from checker.lab.layout import Layout
from checker.lab.plan import AT_A_FACILITY, BAD_PORTS, KINDS, SICK, draw_plan
from checker.lab.scarcity import GUPS_BESIDE_MEMORY, short_of
from checker.lab.system import why_impossible
from checker.overload import WORKERS, overload_layout, run_overload
from checker.run import run_against, run_in_lab
from checker.series import ALL_KINDS as ALL_SERIES_KINDS
from checker.series import KINDS as SERIES_KINDS
from checker.series import run_series
from checker.shares import SHARES_LAYOUT, run_shares
from checker.sim import launch
from checker.workload.client import Access, Client, connect
from slicefarm.net.event_loop import run_loop


class Ledger(enum.StrEnum):
    any = enum.auto()
    etcd = enum.auto()
    sqlite = enum.auto()

    @property
    def is_etcd(self) -> bool | None:
        return None if self is Ledger.any else self is Ledger.etcd


class Scarce(enum.StrEnum):
    compute = enum.auto()
    memory = enum.auto()
    sums = enum.auto()
    """The cluster of `memory`, with a rush that is reckoned from the workers' caps, so it cannot be too light."""
    link = enum.auto()
    disk = enum.auto()
    stores = enum.auto()


Out = Annotated[Path, typer.Option(help="Where histories and logs are kept.")]
Kinds = Annotated[str, typer.Option(help="The kinds of fault to draw from, separated by commas.")]
Cache = Annotated[bool, typer.Option(help="Whether workers keep bands. If not, every re-run reads the stores.")]
Scenario = Annotated[str, typer.Option(metavar="MODULE:FUNCTION", help="What to simulate.")]
RESULTS = Path("build/checker")
ALL_KINDS = ",".join(KINDS)
app = typer.Typer(
    help="Check the cluster's promises from outside.", add_completion=False, pretty_exceptions_enable=False
)


@app.command()
def campaign(
    runs: int = 20,
    first_seed: int = 0,
    jobs: Annotated[int, typer.Option(help="Runs at once. Allow each three cores.")] = 1,
    kinds: Kinds = ALL_KINDS,
    ledger: Ledger = Ledger.any,
    cache: Cache = True,
    out: Out = RESULTS,
) -> None:
    """Run a cluster on this machine under seeded faults, once for each seed."""
    known = [*KINDS, *BAD_PORTS, *[kinds] * (kinds in SICK)]
    unknown = f"the kinds are {', '.join(known)}, or else only {', '.join(AT_A_FACILITY)}, or one of {', '.join(SICK)}"
    for kind in () if AT_A_FACILITY.keys() >= {*kinds.split(",")} else kinds.split(","):
        if reason := why_impossible(kind) if kind in known else unknown:
            raise typer.BadParameter(f"Leave out {kind!r}: {reason}.", param_hint="--kinds")
    tally = run_campaign(range(first_seed, first_seed + runs), kinds.split(","), out, jobs, ledger.is_etcd, cache)
    typer.echo(tally)
    raise typer.Exit(bool(tally.broken))


@app.command()
def watch(
    cluster: Annotated[Path, typer.Option(exists=True, dir_okay=False, help="Has `endpoints` and `token`.")],
    seconds: Annotated[float, typer.Option(help="How long to start new scans. Heal every fault by then.")] = 60,
    seed: int = 0,
    out: Out = RESULTS,
) -> None:
    """Run the workload against a running cluster, whose faults you inject yourself, and judge it."""
    with _recording(out) as history:
        asyncio.run(run_against(cluster, seed, seconds, history, out / HISTORY))
    silence_s, fetch_s = longest_silence_s(history, 1, seconds), longest_fetch_s(history, 1, seconds)
    typer.echo(f"Not judged: longest silence {silence_s:.2f} s, slowest read of a published slice {fetch_s:.2f} s")
    _conclude(history, judge(history))


@app.command()
def overload(
    gups: Annotated[float, typer.Option(min=0.005, max=0.1, help="The cap of each of the four workers.")] = 0.015,
    scarce: Annotated[Scarce, typer.Option(help="What is short. The disk and the stores need root.")] = Scarce.compute,
    out: Out = RESULTS / "overload",
) -> None:
    """Offer 1.7 times the work that a cluster can do, and judge its admissions. Takes about three minutes."""
    known_gups = {Scarce.compute: gups, Scarce.sums: GUPS_BESIDE_MEMORY}.get(scarce)

    async def rush(connection: contextlib.AbstractAsyncContextManager[Client]) -> float:
        async with connection as client:
            return await run_overload(client, known_gups, scarce is Scarce.stores, scarce is Scarce.memory)

    with _recording(out) as history:
        if scarce is Scarce.compute:
            with _on_loopback(overload_layout(gups), out) as cluster:
                spare_updates_per_s = asyncio.run(rush(cluster.running(history)))
        else:
            with short_of(Scarce.memory if scarce is Scarce.sums else scarce, WORKERS, SCRATCH) as file:
                access = msgspec.json.decode(file.read_bytes(), type=Access)
                spare_updates_per_s = asyncio.run(rush(connect(access, history)))
    typer.echo(measure(history, spare_updates_per_s))
    _conclude(history, judge_overload(history, spare_updates_per_s, saving=scarce in (Scarce.disk, Scarce.stores)))


@app.command()
def day(seed: int = 0, out: Out = RESULTS / "day", periods: int = PERIODS) -> None:
    """Run a beamline's day in five minutes: 150 scans from 14 groups, archiving, and a rolling restart."""
    with _recording(out) as history, _on_loopback(DAY_LAYOUT, out) as cluster:
        asyncio.run(run_day(cluster, seed, history, periods))
    typer.echo(summary(history))
    _conclude(history, judge(history, also=DAY_RULES))


@app.command()
def series(
    seed: int = 0, kinds: Kinds = SERIES_KINDS, ledger: Ledger = Ledger.any, out: Out = RESULTS / "series"
) -> None:
    """Send a series under seeded faults, and judge each volume as a scan."""
    for kind in kinds.split(","):
        if reason := why_impossible(kind) if kind in ALL_SERIES_KINDS.split(",") else f"use only {ALL_SERIES_KINDS}":
            raise typer.BadParameter(f"Leave out {kind!r}: {reason}.", param_hint="--kinds")
    _conclude(*run_seed(seed, kinds.split(","), out, ledger.is_etcd, series=True))


@app.command()
def shares(out: Out = RESULTS / "shares") -> None:
    """Let one group ask for all the workers' time, and judge whether another still gets in."""
    with _recording(out) as history, _on_loopback(SHARES_LAYOUT, out) as cluster:
        asyncio.run(run_shares(cluster, history))
    _conclude(history, judge(history, also=SHARE_RULES))


@app.command()
def crowd(workers: int = 96, seed: int = 0, out: Out = RESULTS / "crowd") -> None:
    """Send four beamlines to many workers behind a full link. With no fault, no work may be repeated."""

    async def stream(file: Path) -> Verdict:
        async with connect(msgspec.json.decode(file.read_bytes(), type=Access), history) as client:
            return await run_crowd(client, seed)

    with _recording(out) as history, crowd_cluster(workers, out) as file:
        waste = asyncio.run(stream(file))
    _conclude(history, judge(history) | waste)


@app.command(name="judge")
def judge_file(file: Annotated[Path, typer.Argument(exists=True, dir_okay=False)]) -> None:
    """Judge the saved history of `campaign` or `watch`, and show all the evidence."""
    history = History.load(file)
    _conclude(history, judge(history), examples=len(history.entries))


@app.command(hidden=True)
def lab(
    scratch: Annotated[Path, typer.Option()],
    seed: int = 0,
    kinds: Kinds = "",
    ledger: Ledger = Ledger.any,
    out: Out = RESULTS,
    private: bool = False,
    series: bool = False,
    cache: Cache = True,
) -> None:
    """One run of a campaign, which starts it in namespaces of its own."""
    plan = draw_plan(seed, kinds.split(","), ledger.is_etcd)
    plan = plan if cache else replace(plan, layout=replace(plan.layout, cache_mb=0))
    with _recording(out) as history:
        (out / "plan.txt").write_text(pprint.pformat([plan, *plan.in_parts, *plan.at_a_facility], width=160))
        run_loop(
            (run_series if series else run_in_lab)(seed, plan, Cluster(plan.layout, scratch, out, private), history)
        )


@app.command()
def simulate(
    seeds: Annotated[str, typer.Option(metavar="A:B", help="From A up to B, which is left out.")] = "0:20",
    jobs: Annotated[int, typer.Option(min=1, help="Seeds at once, on a core each.")] = len(os.sched_getaffinity(0)),
    scenario: Scenario = launch.SCENARIO,
    log: Annotated[bool, typer.Option(help="Show all that the nodes log, on standard error.")] = False,
) -> None:
    """Run and judge a simulated cluster, once for each seed. Failures tell their stories on standard error."""
    if not (bounds := re.fullmatch(r"([0-9]+):([0-9]+)", seeds)) or int(bounds[1]) >= int(bounds[2]):
        raise typer.BadParameter("Give the first seed and the one after the last, as in 0:100.", param_hint="--seeds")
    has_failed = False
    for outcome in launch.simulate(range(int(bounds[1]), int(bounds[2])), scenario, jobs=jobs, logs=log):
        typer.echo(outcome.line)
        if outcome.failures:
            has_failed = True
            typer.echo(outcome.told(), err=True)
    raise typer.Exit(has_failed)


@app.command()
def diverge(seed: int, scenario: Scenario = launch.SCENARIO) -> None:
    """Simulate a seed twice, and show the first event in which the runs differ."""
    typer.echo((difference := launch.first_difference(seed, scenario)) or "The two runs are the same.")
    raise typer.Exit(bool(difference))


@contextlib.contextmanager
def _recording(out: Path) -> Iterator[History]:
    out.mkdir(parents=True, exist_ok=True)
    history = History()
    try:
        yield history
    finally:
        history.save(out / HISTORY)


@contextlib.contextmanager
def _on_loopback(layout: Layout, out: Path) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="checker-", dir=SCRATCH) as scratch:
        yield Cluster(layout, Path(scratch), out.resolve(), private=False)


def _conclude(history: History, verdict: Verdict, examples: int = 3) -> None:
    tally = Tally()
    tally.add(history, verdict)
    typer.echo(f"{tally}\n{describe(verdict, examples)}")
    raise typer.Exit(bool(verdict))


app(prog_name="python -m checker")
