"""How many simulated fly scans a pvAccess bridge stops: `python -m experiments.ignored_triggers [SCANS]`.

Each kind of time stamps is tried sound, and with a trigger ignored at the start, in the middle and at the end.
`journal/ignored-triggers.md` has the results.
"""

import sys

import numpy as np

from tests.bridges.beamline import Beamline

COUNT = 200
PLACES = {"sound": None, "start": (1, 9), "middle": (9, COUNT - 8), "end": (COUNT - 8, COUNT)}


def stamps(period_s=0.02, scatter=0.02, ripple=0.0, cycle=150, stall=0.0, gain=0.95, every=0, tick_s=0.0):
    def made(triggers, draw):
        since = triggers - draw.integers(COUNT - 20)
        since = since % every if every else since
        times = triggers + ripple * cycle / np.pi / 2 * np.sin(2 * np.pi * (triggers / cycle + draw.random()))
        times += draw.uniform(0, scatter, COUNT) + (since >= 0) * np.maximum(stall - gain * since, 0)
        return np.floor(times * period_s / tick_s) * tick_s if tick_s else times * period_s

    return made


KINDS = {
    "exact": stamps(scatter=0),
    "exact, 100 a second": stamps(0.01, 0),
    "scatter 0.02, 200 a second": stamps(0.005),
    **{f"scatter {it}": stamps(scatter=it) for it in (0.08, 0.2, 0.3, 0.5, 0.9)},
    "ripple 3% in 150": stamps(ripple=0.03),
    "ripple 10% in 40, scatter 0.2": stamps(scatter=0.2, ripple=0.1, cycle=40),
    "ripple 10% in 20": stamps(ripple=0.1, cycle=20),
    "one stall": stamps(stall=6),
    "a stall made up slowly": stamps(stall=2, gain=0.05),
    "a stall every 13": stamps(stall=1.9, every=13),
    "a stall made up slowly, scatter 0.2": stamps(scatter=0.2, stall=2, gain=0.05),
    **{f"{it} ticks a frame": stamps(it / 64, 0, 0.03, tick_s=1 / 64) for it in (1.02, 1.6, 2.9, 5.3)},
}


def is_stopped(made, place, seed):
    draw, triggers = np.random.default_rng(seed), np.arange(COUNT, dtype=float)
    stamps_s = made(
        triggers + (triggers >= (np.random.default_rng(seed + 999).integers(*place) if place else COUNT)), draw
    )
    beamline = Beamline("None", "None", variables={"NumAngles": COUNT, "PSOCountsPerRotation": 36000.0})
    beamline.scan(steps_s=[1, *np.diff(stamps_s).tolist()])
    return bool(beamline.stop().get(0, True))


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]) if sys.argv[1:] else 40)
    print(f"{'':36}", *(f"{name:>7}" for name in PLACES))
    for kind, made in KINDS.items():
        print(f"{kind:36}", *(f"{sum(is_stopped(made, it, seed) for seed in seeds):7}" for it in PLACES.values()))
