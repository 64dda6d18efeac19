"""Checks every slice that was published or read against the single-machine reference."""

from concurrent.futures import ProcessPoolExecutor

from benchmarks.shift.scientists import Seen
from benchmarks.shift.traffic import Offer
from benchmarks.verifier import slice_digests
from slicefarm.detector.children import SPAWN

_SAMPLES_A_JOB = 3e7
_CENTER_TOLERANCE = 0.5


def wrong_answers(offers: list[Offer], seen: Seen) -> list[str]:
    finished, wrong = [offer for offer in offers if offer.name in seen.finishes_s], []
    with ProcessPoolExecutor(mp_context=SPAWN) as pool:
        jobs = [
            [
                pool.submit(
                    slice_digests, offer.settings, seen.centers[offer.name], rows, offer.seed, 1, offer.hides_center
                )
                for rows in _pieces(offer)
            ]
            for offer in finished
        ]
        for offer, parts in zip(finished, jobs, strict=True):
            expected, got = [digest for part in parts for digest in part.result()], seen.digests[offer.name]
            center = offer.rerun_center if offer.rerun_of else offer.settings.known_center
            if abs(seen.centers[offer.name] - center) > _CENTER_TOLERANCE * offer.hides_center:
                wrong.append(f"{offer.name} has the centre {seen.centers[offer.name]}, not {center}")
            if sorted(row for row, _ in got[: len(expected)]) != list(range(len(expected))):
                wrong.append(f"{offer.name} did not publish each row once")
            wrong += [f"{offer.name}/slices/{row}" for row, digest in got if digest != expected[row]]
    return wrong


def _pieces(offer: Offer) -> list[range]:
    settings = offer.settings
    step = max(8, int(_SAMPLES_A_JOB / settings.columns / (settings.angles + settings.columns)))
    return [range(settings.rows)[start : start + step] for start in range(0, settings.rows, step)]
