"""Which of a worker's cores sum which bundles. Pure."""

from collections import Counter
from collections.abc import Collection
from typing import Any

from slicefarm.model.config import WorkerSettings
from slicefarm.worker.job import Job


def seat_bundles(job: Job[Any], jobs: Collection[Job[Any]], settings: WorkerSettings) -> None:
    """If there are bundles for most cores. A cap on updates holds for all cores, so it keeps them in a team.

    Each core has a seat, and a spare one for what does not divide evenly. So no seat has more than a core's share.
    """
    cores, others = settings.cores or 1, [each for each in jobs if each is not job]
    bundles = sum(len(each.possible_bundles) for each in jobs if not each.summed)
    job.bundles = job.possible_bundles * (cores == 1 or (2 * bundles > cores and not settings.gups))
    taken, seats = Counter(seat for each in others if not each.summed for seat in each.seats), list[int]()
    for _ in job.bundles:
        spare = cores > 1 and min(taken[seat] for seat in range(cores)) >= max(1, bundles // cores)
        seats.append(min(range(cores * (1 + spare)), key=taken.__getitem__))
        taken[seats[-1]] += 1
    job.seats = seats
