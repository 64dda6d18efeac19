"""Runs a shift of mixed traffic on a cluster of this machine, and compares every tail with an ideal schedule's.

The seed decides the traffic. One resource is then capped, so that the traffic is --load times what it can carry.
Every slice is checked. benchmarks/README.md says how to measure another release.
"""

import contextlib
import dataclasses
import functools
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.shift.answers import wrong_answers
from benchmarks.shift.detectors import detect
from benchmarks.shift.faults import FAULTS
from benchmarks.shift.figures import Figures, figures
from benchmarks.shift.ideal import Machines
from benchmarks.shift.scientists import watch
from benchmarks.shift.slow_cores import stores_on_few_cores
from benchmarks.shift.slow_disk import stores_on_a_slow_disk
from benchmarks.shift.traffic import Offer, draw_shift
from slicefarm.detector.children import run_in_children
from slicefarm.detector.start import CommonStart
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.errors import invalid

_DETECTOR_PROCESSES = 8
_BEFORE_THE_RUSH = 0.25
"""Of the shift."""
_AMPLE_LOAD = 0.05
SCARCE = ("compute", "link", "stores", "store-cpu")


@dataclass(frozen=True, kw_only=True)
class Shift:
    seed: int = flag(0, "decides the traffic")
    load: float = flag(0.6, "the traffic over the capacity of the scarce resource")
    scarce: str = flag("compute", "compute, link, stores (their disk) or store-cpu; the last two need root")
    seconds: float = flag(40.0, "in which the scans are taken")
    deadline_s: float = flag(20.0, "of every scan; it is scaled with the shift, or overload would refuse nothing")
    workers: int = flag(20, "of one core each")
    stores: int = flag(3, "stores in the tier")
    data_in: Path = flag(Path("/dev/shm"), "where to keep the data meanwhile", Path)
    fault: str = flag("", f"strikes when the most work is under way: {', '.join(FAULTS)}")
    compare: str = flag("", f"run again, and compare the tails: without-rush, or with one of {', '.join(FAULTS)}")
    all: bool = flag(False, "list every scan's tail")
    keep_logs: Path | None = flag(None, "copy the nodes' logs to this folder", Path)

    def __post_init__(self) -> None:
        if (
            self.scarce not in SCARCE
            or self.fault not in ("", *FAULTS)
            or self.compare not in ("", "without-rush", *FAULTS)
        ):
            raise invalid("See --help for the values of --scarce, --fault and --compare.")

    def machines(self, offers: list[Offer]) -> Machines:
        """Capacity goes by the sizes of exact slices, so that every release gets the same machines."""
        plain, busy_s = Machines(), self.seconds * self.load
        frames_bytes = plain.frame_packing * sum(offer.frames_bytes for offer in offers)
        slices_bytes = plain.slice_packing * sum(offer.slices_bytes for offer in offers)
        return {
            "compute": Machines(self.workers, updates_per_s=sum(offer.updates for offer in offers) / busy_s),
            "link": Machines(self.workers, link_bytes_per_s=max(frames_bytes, slices_bytes) / busy_s),
            "stores": Machines(self.workers, disk_bytes_per_s=2 * (frames_bytes + slices_bytes) / busy_s),
        }["stores" if self.scarce == "store-cpu" else self.scarce]

    @contextlib.contextmanager
    def cluster(self, machines: Machines) -> Iterator[Path]:
        stores_cores = self._stores_cores() if self.scarce == "store-cpu" else None
        plan = LocalPlan(
            workers=self.workers,
            worker_cores=1,
            stores=self.stores,
            coordinators=3 if "leader" in self.compare + self.fault else 1,
            gups=machines.updates_per_s / self.workers / 1e9 if self.scarce == "compute" else None,
            link_mb_s=machines.link_bytes_per_s / 1e6 if self.scarce == "link" else None,
        )
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="slicefarm-", dir=self.data_in)))
            if self.scarce == "stores":
                stack.enter_context(stores_on_a_slow_disk(folder, self.stores, machines.disk_bytes_per_s))
            if self.keep_logs:
                stack.callback(shutil.copytree, folder / "farm/logs", self.keep_logs, dirs_exist_ok=True)
            cluster = stack.enter_context(local_cluster(folder / "farm", plan))
            if stores_cores:
                stack.enter_context(stores_on_few_cores(cluster, stores_cores))
            yield cluster

    def _stores_cores(self) -> float:
        ample = dataclasses.replace(self, scarce="link", load=_AMPLE_LOAD, fault="", compare="", keep_logs=None)
        return _stores_cpu_s(ample) / (self.seconds * self.load)

    def play(self, offers: list[Offer], machines: Machines, fault: str = "") -> Figures:
        limit_s = self.seconds + 6 * self.deadline_s
        scans = sorted((o for o in offers if not o.rerun_of), key=lambda offer: offer.settings.fps)
        shares = [scans[first::_DETECTOR_PROCESSES] for first in range(_DETECTOR_PROCESSES)]
        with self.cluster(machines) as cluster:
            start = CommonStart(len(shares) + 1)
            seen, *sent = run_in_children(
                [
                    functools.partial(watch, cluster, offers, fault, limit_s, start),
                    *(functools.partial(detect, cluster, share, limit_s, start) for share in shares),
                ]
            )
        openings = {name: opening for some in (*sent, seen.reruns) for name, opening in some.items()}
        rate = min(machines.updates_per_s / 1e9, machines.link_bytes_per_s / 1e6, machines.disk_bytes_per_s / 1e6)
        setup = (
            f"Seed {self.seed}, {self.load:.0%} of {self.scarce} ({rate:.0f} "
            f"{'GUPS' if self.scarce == 'compute' else 'MB/s'}), {self.workers} workers, {self.stores} stores {fault}"
        )
        found = figures(setup, offers, machines, openings, seen, wrong_answers(offers, seen))
        return replace(found, shows_all=self.all)


@functools.cache
def _stores_cpu_s(ample: Shift) -> float:
    """What this release's stores need for the whole shift, going by the scans that they take when nothing is short."""
    found, offers = measure(ample), draw_shift(ample.seed, ample.seconds, ample.deadline_s)
    sizes = {offer.name: offer.frames_bytes + offer.slices_bytes for offer in offers if not offer.abandoned}
    return found.cpu_s["store"] * sum(sizes.values()) / sum(sizes[tail.scan] for tail in found.tails)


def measure(shift: Shift) -> Figures:
    offers = draw_shift(shift.seed, shift.seconds, shift.deadline_s)
    machines = shift.machines(offers)
    if not shift.compare:
        return shift.play(offers, machines, shift.fault)
    early = [offer for offer in offers if offer.start_s < _BEFORE_THE_RUSH * shift.seconds]
    calm = shift.play(early if shift.compare == "without-rush" else offers, machines)
    troubled = shift.play(offers, machines, shift.compare if shift.compare in FAULTS else shift.fault)
    more_s, scan = troubled.most_growth(calm)
    comparison = f"Against a run without the {'fault' if shift.compare in FAULTS else 'rush'}: {more_s:+.2f} s, {scan}"
    return replace(troubled, comparison=comparison, wrong_slices=calm.wrong_slices + troubled.wrong_slices)


if __name__ == "__main__":
    run(parser_for(__doc__, Shift), lambda flags: measure(chosen(Shift, flags)))
