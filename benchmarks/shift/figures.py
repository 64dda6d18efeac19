"""What a shift showed."""

import math
from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np

from benchmarks.shift.detectors import Opening
from benchmarks.shift.ideal import Machines, ideal_finishes_s
from benchmarks.shift.scientists import Seen
from benchmarks.shift.traffic import Offer

_WORST_SHOWN = 4


class Tail(msgspec.Struct, frozen=True):
    scan: str
    about: str
    start_s: float
    tail_s: float
    """Infinite if the scan was not finished in time."""
    ideal_s: float

    def __str__(self) -> str:
        return f"{self.tail_s:6.2f} s, ideal {self.ideal_s:5.2f} s: {self.scan} from {self.start_s:.1f} s, {self.about}"


class Figures(msgspec.Struct, frozen=True):
    setup: str
    offered: int
    refused: dict[str, int]
    """By the resource that was short."""
    needless_refusals: int
    """Those that the ideal schedule could have served too, with no further missed deadline."""
    slowest_refusal_s: float
    tails: list[Tail]
    """The one that is furthest behind the ideal schedule first."""
    missed_deadlines: int
    lost_share: float
    """1 - ideal / actual, for the time at which the last accepted scan was finished."""
    work_done: float
    """Of the scarce resource's time until then: what the scans that met their deadlines need."""
    vain_share: float
    """Of the bytes of frames that detectors tried to send."""
    counters: dict[str, int]
    useful_share: float
    """Of all cores' time until then: what the accepted scans need."""
    workers_cpu_share: float
    """Of the same time, by the operating system. It includes fetching and packing."""
    starved_share: float
    repeated_share: float
    acknowledgement_p99_s: float
    read_p99_s: float
    preview_p99_s: float
    previews_refused_share: float
    cpu_s: dict[str, float]
    wrong_slices: list[str]
    checked_slices: int
    comparison: str = ""
    shows_all: bool = False

    def most_growth(self, calm: "Figures") -> tuple[float, str]:
        """Of any scan's tail against another run, with that scan."""
        tails_s = {tail.scan: tail.tail_s for tail in calm.tails}
        return max((tail.tail_s - tails_s.get(tail.scan, math.inf), tail.scan) for tail in self.tails)

    @property
    def brief(self) -> str:
        worst = self.tails[0]
        return (
            f"missed {self.missed_deadlines}, "
            f"refused {sum(self.refused.values())} ({self.needless_refusals} needless), "
            f"work {self.work_done:.0%}, in vain {self.vain_share:.1%}, lost {self.lost_share:.1%}, "
            f"repeated {self.repeated_share:.1%}, expired {self.counters.get('expired_leases', 0)}, "
            f"ack p99 {self.acknowledgement_p99_s:.2f} s, behind {worst.tail_s - worst.ideal_s:.1f} s"
        )

    def __str__(self) -> str:
        lines = [
            self.setup,
            *map(str, self.tails if self.shows_all else self.tails[:_WORST_SHOWN]),
            f"Worst tail {max(tail.tail_s for tail in self.tails):.2f} s",
            f"Refused {sum(self.refused.values())} of {self.offered} {self.refused}, "
            f"in at most {self.slowest_refusal_s:.3f} s",
            f"Cores useful {self.useful_share:.1%}, on a CPU "
            f"{self.workers_cpu_share:.1%}, starved {self.starved_share:.1%}",
            f"p99: reads {self.read_p99_s:.3f} s, previews "
            f"{self.preview_p99_s:.3f} s ({self.previews_refused_share:.0%} refused)",
            "CPU seconds: " + ", ".join(f"{role} {seconds:.0f}" for role, seconds in self.cpu_s.items()),
            self.comparison,
            f"WRONG: {self.wrong_slices[:10]}" if self.wrong_slices else f"All {self.checked_slices} slices are right",
            self.brief,
        ]
        return "\n".join(filter(None, lines))


def figures(
    setup: str, offers: list[Offer], machines: Machines, openings: dict[str, Opening], seen: Seen, wrong: list[str]
) -> Figures:
    accepted = [offer for offer in offers if offer.name in openings and not openings[offer.name].refused_for]
    workers, refusals = seen.cluster["workers"], [one for one in openings.values() if one.refused_for]

    def total(counter: str) -> float:
        return sum(worker[counter] for worker in workers)

    repeated_share = max(0, total("updates") / sum(offer.updates for offer in accepted) - 1)
    machines = _as_measured(machines, accepted, total("gups"), total("fetched_bytes"), total("returned_bytes"))
    ideal_s = ideal_finishes_s(accepted, machines)
    tails = [
        Tail(o.name, str(o), o.start_s, seen.finishes_s.get(o.name, math.inf) - o.end_s, ideal_s[o.name] - o.end_s)
        for o in accepted
        if not o.abandoned
    ]
    actual_s = max(seen.finishes_s.get(tail.scan, math.inf) for tail in tails)
    deadline_s, by_name = offers[0].settings.deadline_s, {offer.name: offer for offer in offers}
    in_vain, saved = (sum(getattr(one, what) for one in openings.values()) for what in ("bytes_in_vain", "saved_bytes"))
    refused = [offer for offer in offers if offer.name in openings and offer not in accepted]
    return Figures(
        setup=setup,
        offered=len(openings),
        refused=dict(Counter(opening.refused_for for opening in refusals)),
        needless_refusals=needless_refusals(accepted, refused, machines),
        slowest_refusal_s=max((opening.answer_s for opening in refusals), default=0),
        tails=sorted(tails, key=lambda tail: tail.ideal_s - tail.tail_s),
        missed_deadlines=sum(tail.tail_s > deadline_s for tail in tails),
        lost_share=1 - max(ideal_s[tail.scan] for tail in tails) / actual_s,
        work_done=_busy_s([by_name[tail.scan] for tail in tails if tail.tail_s <= deadline_s], machines) / actual_s,
        vain_share=in_vain / (in_vain + saved),
        counters=seen.cluster["counters"],
        useful_share=sum(map(machines.compute_s, accepted)) / actual_s,
        workers_cpu_share=seen.cpu_s["worker"] / total("cores") / actual_s,
        starved_share=total("starved_s") / len(workers) / actual_s,
        repeated_share=repeated_share,
        acknowledgement_p99_s=_p99([took_s for one in openings.values() for took_s in one.acknowledgements_s]),
        read_p99_s=_p99(seen.reads_s),
        preview_p99_s=_p99(seen.previews_s),
        previews_refused_share=seen.previews_refused / max(1, len(seen.previews_s)),
        cpu_s=seen.cpu_s,
        wrong_slices=wrong,
        checked_slices=sum(map(len, seen.digests.values())),
    )


def needless_refusals(accepted: list[Offer], refused: list[Offer], machines: Machines) -> int:
    """They are added in turn, so that two never count on the same room."""

    def late(offers: list[Offer]) -> int:
        finishes_s = ideal_finishes_s(sorted(offers, key=lambda offer: offer.start_s), machines)
        return sum(finishes_s[offer.name] - offer.end_s > offer.settings.deadline_s for offer in offers)

    served, late_anyway = list(accepted), late(accepted)
    for offer in refused:
        served += [offer] * (late([*served, offer]) <= late_anyway)
    return len(served) - len(accepted)


def _busy_s(offers: list[Offer], machines: Machines) -> float:
    """Of the resource that is capped. For the link, that is its busier direction."""
    frames_bytes = [offer.frames_bytes * machines.frame_packing for offer in offers]
    saved_bytes = sum(size for size, offer in zip(frames_bytes, offers, strict=True) if not offer.rerun_of)
    slices_bytes = machines.slice_packing * sum(offer.slices_bytes for offer in offers)
    return max(
        sum(offer.updates for offer in offers) / machines.updates_per_s,
        max(sum(frames_bytes), slices_bytes) / machines.link_bytes_per_s,
        2 * (saved_bytes + slices_bytes) / machines.disk_bytes_per_s,
    )


def _as_measured(machines: Machines, accepted: list[Offer], gups: float, fetched: float, returned: float) -> Machines:
    """The ideal schedule gets the cluster's own engine and packing. Bytes that were sent twice cannot help it."""
    frames_bytes, slices_bytes = sum(o.frames_bytes for o in accepted), sum(o.slices_bytes for o in accepted)
    return replace(
        machines,
        samples_per_s=gups * 1e9 / 2048 if machines.updates_per_s == math.inf else math.inf,
        frame_packing=min(machines.frame_packing, fetched / frames_bytes),
        slice_packing=min(machines.slice_packing, returned / slices_bytes),
    )


def _p99(values: list[float]) -> float:
    return float(np.quantile(values or [math.nan], 0.99))
