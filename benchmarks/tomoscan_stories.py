"""Random scans, timed as tomoscan's source would time them, through the pvAccess sequencer. No network is used.

python -m benchmarks.tomoscan_stories
"""

import itertools
import random
from collections import Counter
from dataclasses import replace

from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.pva.plan import plan_from
from slicefarm.bridges.pva.sequence import Sequencer

STORIES = 400
PAUSE_S = 2
RHYTHMS = {
    "fly, 10 ms": (0.01, lambda _: 0.01),
    "fly, 10 ms, held up": (0.01, lambda draw: 0.01 + (draw.random() < 1 / 300) * draw.uniform(0, 0.5)),
    "fly, 1 s": (1.0, lambda _: 1.0),
    "steps of 1 s, within 50%": (0.1, lambda draw: draw.uniform(0.5, 1.5)),
    "steps of 0.3 s and a move": (0.3, lambda draw: 0.3 + draw.uniform(0.1, 0.8)),
}
"""The exposure, and a way to draw one step."""
ENDINGS = ("whole", "dummy frames", "write error", "camera timeout")


def frames_of(draw: random.Random, rhythm: str, ending: str, angles: int) -> tuple[list[tuple], float]:
    """Each frame's time, kind and true index (None for dummies and live view), and when tomoscan says Done."""
    exposure_s, step_s = RHYTHMS[rhythm]
    frames, now_s = [], 10.0
    for index in range(3):
        frames.append((now_s := now_s + exposure_s, "flats", index))
    now_s += draw.uniform(0.5, 5)
    if ending == "dummy frames":
        for _ in range(3):
            frames.append((now_s := now_s + exposure_s + draw.uniform(0.1, 0.35), "projections", None))
        now_s += draw.uniform(0.55, 4)
    lacking = {"write error": draw.randrange(1, angles - 7), "camera timeout": draw.randint(1, 3)}.get(ending, 0)
    for index in range(angles - lacking):
        frames.append((now_s := now_s + step_s(draw), "projections", index))
    # It looks at the camera five times a second, or sleeps after a step scan. Then it saves a file and sets the mode.
    now_s += (0.5 if rhythm.startswith("steps") else draw.uniform(0, 0.2)) + draw.uniform(0.02, 0.3)
    now_s += 30 * (ending == "camera timeout")
    done_s = now_s + draw.uniform(0.01, 0.5)
    frames += [(now_s + (count + 1) * exposure_s, "projections", None) for count in range(2 * angles)]
    return frames, done_s


def outcome(draw: random.Random, rhythm: str, ending: str) -> str:
    angles = draw.randint(12, 400)
    frames, done_s = frames_of(draw, rhythm, ending, angles)
    steps = {"InterlacedScan": "No"} if rhythm.startswith("steps") else {}
    plan = plan_from(
        {"NumAngles": angles, "RotationStep": 0.1, "NumFlatFields": 3, "StartScan": "Acquire"} | steps, run=1
    )
    sequencer, shape, before_s = Sequencer(assembly := Assembly(), "", PAUSE_S), Shape(2, 4, "uint16"), 10.0
    sequencer.counter.tick(Frame(None, 0, shape), "projections", 0, replace(plan, run=0), "")
    backlog_s = draw.choice([0, 0, 0, draw.uniform(0, 1)])
    for serial, (time_s, kind, _) in enumerate(frames):
        is_done = time_s + backlog_s > done_s
        if not backlog_s:
            sequencer.heard_nothing_for(time_s - before_s, replace(plan, running=not is_done))
        said = replace(plan, running=not is_done, is_idle=time_s > done_s + 0.3)
        sequencer.take(Frame(serial, serial + 1, shape), kind, before_s := time_s, said, "")
    sequencer.stop()
    placed = [slot for scan in assembly.scans for slot in scan.unsaved() if slot[0] == "projections"]
    is_right = all(frames[serial][2] == index for _, index, serial in placed)
    return f"{'complete' if len(placed) == angles else 'stalled'}{'' if is_right else ', WRONG'}"


def main() -> None:
    for rhythm, ending in itertools.product(RHYTHMS, ENDINGS):
        if not (ending == "dummy frames" and rhythm.startswith("steps")):  # 13-BM has only fly scans.
            counts = Counter(outcome(random.Random(seed), rhythm, ending) for seed in range(STORIES))
            print(f"{rhythm:26}{ending:16}{dict(sorted(counts.items()))}")


if __name__ == "__main__":
    main()
