"""Random days at a beamline with tomoscan, as a pvAccess bridge hears them. Time is simulated."""

import math
import random
from collections import deque
from dataclasses import dataclass, field

from benchmarks.live_detectors import LOCATIONS
from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.pva import numbering
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.plan import VARIABLES
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.bridges.pva.timeline import Span, Timeline

SHAPE = Shape(2, 4, "uint16")
MODES = ["Start", "Start", "End", "Both", "None"]
FAULTS = ("early ends", "lost frames", "late frames", "wraps", "stalls", "restarts", "no room", "unknown labels")
ATTRIBUTES = ("ImageMode", "NumImagesCounter", "NumImages")
"""A camera attaches none, the first, the first two, or all."""
LOOK_S, EPOCH_S = 0.05, 1e6


@dataclass
class Shot:
    time_s: float
    number: int
    label: str | None
    scan: int | None
    """None for live view and dummy frames."""
    index: int
    is_idle: bool = False
    values: tuple[int, int, int] = (2, 7, 1)
    """Of `ATTRIBUTES`."""


@dataclass
class Day:
    """What happens at the beamline. Its timing follows tomoscan's source."""

    draw: random.Random
    faults: set[str]
    shots: list[Shot] = field(default_factory=list)
    changes: list[tuple[float, str, object]] = field(default_factory=list)
    angles: list[tuple[float, ...]] = field(default_factory=list)
    now_s: float = 3.0
    length: int = 1

    def __post_init__(self):
        draw = self.draw
        self.first_id, self.number = draw.choice([None, None, 0, 1]), draw.randrange(1000, 30000)
        self.skips_zero, self.label, self.live_step_s = draw.random() < 0.5, "projections", None
        if "wraps" in self.faults:
            self.first_id, self.number = None, 2**16 - draw.randrange(1, 200)
        self.steps, self.has_dummies = draw.choice([(False, False), (False, False), (True, False), (False, True)])
        self.initial = self._settings() | {"StartScan": "Done", "AbortScan": "No"}
        self.initial["PSOCountsPerRotation"] = 1440 / 1.001  # Each step is then rounded up by a thousandth.
        self.initial |= {"InterlacedScan": "No"} if self.steps else {}
        self.values = dict(self.initial)
        self.stale = Shot(-100, self.number, self.label, None, 0)
        for scan in range(draw.randint(1, 3)):
            self._between_scans()
            self._scan(scan)
        self._between_scans()

    def _happens(self, fault, chance):
        return fault in self.faults and self.draw.random() < chance

    def _settings(self):
        draw = self.draw
        counts = {"NumAngles": draw.randint(8, 120), "NumFlatFields": draw.randint(1, 6), "NumDarkFields": 2}
        rotation = {"RotationStart": float(draw.randrange(360)), "RotationStep": draw.choice([-3, 0.25, 1.5])}
        return counts | rotation | {"FlatFieldMode": draw.choice(MODES), "DarkFieldMode": draw.choice(MODES)}

    def _set(self, **variables):
        self.values |= variables
        self.changes += [(self.now_s, name, value) for name, value in variables.items() if name in VARIABLES]

    def _start_camera(self, mode):
        """Drivers whose ids can restart at 0 count from 0."""
        self.mode, self.count = mode, -(self.first_id == 0)
        self.number = self.number if self.first_id is None else self.first_id - 1

    def _shoot(self, step_s, scan=None, index=0):
        self.now_s, self.number = self.now_s + step_s, (self.number + 1) % 2**16
        self.number += self.skips_zero and not self.number and self.first_id is None
        label = None if scan is not None and self.is_mislabelled else self.label
        self.count += 1
        is_idle, values = self.values["StartScan"] == "Done", (self.mode, self.count, self.length)
        self.shots.append(Shot(self.now_s, self.number, label, scan, index, is_idle, values))

    def _start_live_view(self, step_s):
        self._start_camera(2)
        self.live_step_s, self.next_live_s = step_s, self.now_s + step_s

    def _wait(self, duration_s):
        end_s = self.now_s + duration_s
        while self.live_step_s and self.next_live_s < end_s:
            self._shoot(self.next_live_s - self.now_s)
            self.next_live_s += self.live_step_s
        self.now_s = end_s

    def _between_scans(self):
        draw = self.draw
        for _ in range(draw.randint(1, 3)):
            self._wait(draw.uniform(0.2, 4))
            if (act := draw.random()) < 0.3:
                self._set(**self._settings())
            elif act < 0.5:
                self.live_step_s = None
            elif act < 0.7:
                self._start_live_view(draw.choice([0.02, 0.1, 0.5]))
        self._wait(draw.uniform(0.01, 2))

    def _scan(self, scan):
        draw, values = self.draw, self.values
        self._set(StartScan="Acquire", AbortScan="No")
        self._wait(draw.uniform(0, 0.05))
        self.live_step_s, self.is_mislabelled = None, self._happens("unknown labels", 0.3)
        self._wait(0.1)
        asked, counts = values["RotationStep"], values["PSOCountsPerRotation"] / 360
        self._set(RotationStep=draw.choice([asked, round(asked * counts) / counts]))
        count, start, step = (values[name] for name in ("NumAngles", "RotationStart", "RotationStep"))
        self.angles.append(tuple(start + index * step for index in range(count)))
        taken = [(kind, values[f"{name}FieldMode"], values[f"Num{name}Fields"]) for kind, name in _REFERENCES]
        phases = [(kind, n) for kind, mode, n in taken if mode in ("Start", "Both")] + [("projections", count)]
        phases += [(kind, n) for kind, mode, n in taken[::-1] if mode in ("End", "Both")]
        exposure_s = draw.choice([0.01, 0.01, 0.05, 0.3])
        last_phase = draw.randrange(len(phases)) if self._happens("early ends", 0.6) else None
        for phase, (kind, frames) in enumerate(phases):
            self._wait(draw.uniform(0.6, 3))
            self.label, self.length = kind, frames
            if phase == last_phase:
                frames = draw.choice([draw.randrange(frames), frames - 1])
            self._acquire(scan, frames, exposure_s)
            if phase == last_phase:
                if draw.random() < 0.3:
                    self._set(AbortScan="Yes")
                break
        self._wait((0.5 if self.steps else draw.uniform(0, 0.2)) + draw.uniform(0.05, 0.3))
        if draw.random() < 0.7:
            self._start_live_view(exposure_s)
        self._wait(draw.choice([draw.uniform(0.01, 0.5), draw.uniform(0.5, 5)]))
        self._set(StartScan="Done")
        self._wait(4 * exposure_s)  # Nobody stops live view before it has shown a few frames.

    def _acquire(self, scan, frames, exposure_s):
        draw, is_turning = self.draw, self.label == "projections"
        if is_turning and self.has_dummies:
            for _ in range(3):
                self._start_camera(0)
                self._shoot(exposure_s + draw.uniform(0.1, 0.35))
            self._wait(draw.uniform(0.55, 3))
        self._start_camera(1)
        edit_at = draw.randrange(5, 200)
        for index in range(frames):
            move_s = draw.uniform(0.3, 0.8) if self.steps and is_turning else 0
            late_s = draw.choice([0.3, 3]) if is_turning and self._happens("late frames", 0.02) else 0
            self._shoot(exposure_s + move_s + late_s, scan, index)
            if is_turning and index == edit_at:
                self._set(**self._settings())


_REFERENCES = ("darks", "Dark"), ("flats", "Flat")


class Bridge:
    """Does what the monitor does, on the simulated clock."""

    def __init__(self, day, attributes):
        self.attributes = ATTRIBUTES[:attributes]
        self.day, self.assembly, self.came, self.unheld = day, Assembly(), {}, 0
        draw, faults, end_s = day.draw, day.faults, day.now_s
        self.camera_offset_s = EPOCH_S + draw.choice([0, draw.uniform(-20, 20), -1e5])
        self.ioc_offset_s = draw.choice([None, draw.uniform(1e3, 1e6)])

        def stall():
            since_s = draw.uniform(1, end_s) if "stalls" in faults and draw.random() < 0.6 else math.inf
            return since_s, since_s + draw.uniform(0.5, 8)

        (paused, images_stall, words_stall), shots, changes = (stall(), stall(), stall()), day.shots, day.changes
        restart_s = draw.uniform(1, end_s) if "restarts" in faults else math.inf
        self.shots, self.changes, self.values, self.last = deque(shots), deque(changes), dict(day.initial), day.stale
        self.loses = draw.choice([0.01, 0.1]) if "lost frames" in faults else 0
        self._start(now_s := 0.0)
        while (now_s := now_s + LOOK_S) < end_s + 15:
            if now_s > restart_s:
                self._stop(now_s)
                self._start(now_s := now_s + draw.uniform(0.1, 2))
                restart_s = math.inf
            if not paused[0] < now_s < paused[1]:
                self._look(now_s, images_stall[0] < now_s < images_stall[1], words_stall[0] < now_s < words_stall[1])
        self.sequencer.gave_up_waiting()
        self._stop(now_s)

    def _start(self, now_s):
        while self.changes and self.changes[0][0] <= now_s:
            _, name, self.values[name] = self.changes.popleft()
        while self.shots and self.shots[0].time_s <= now_s:
            self.last = self.shots.popleft()
        self.timeline, self.arrivals = Timeline({}, {"StartScan": "StartScan"}), deque()
        self.sequencer, self.heard_s, self.silent_s = Sequencer(self.assembly, "camera"), now_s, 0
        for name, value in self.values.items():
            self.timeline.hear(name, value, Span(now_s - LOOK_S, now_s))
        stamp_s, frame = self.last.time_s + self.camera_offset_s, Frame(None, self.last.number, SHAPE)
        marks, plan = self._marks(self.last), self.timeline.now()
        self.sequencer.numbering.tick(numbering.Shot(frame=frame, marks=marks, plan=plan, stamp_s=stamp_s))

    def _marks(self, shot):
        label = {"HDF5FrameLocation": LOCATIONS.get(shot.label, "/entry/data")}
        return Marking().read(label | dict(zip(self.attributes, shot.values, strict=False)))

    def _look(self, now_s, images_stall, words_stall):
        self.silent_s += LOOK_S
        while self.shots and self.shots[0].time_s <= now_s and not images_stall:
            self.last = shot = self.shots.popleft()
            if self.day.draw.random() >= self.loses:
                serial = None if self.day._happens("no room", 0.02) else len(self.came)
                self.came |= {} if serial is None else {serial: shot}
                stamp_s, self.silent_s = shot.time_s + self.camera_offset_s, 0
                self.arrivals.append((Frame(serial, shot.number, SHAPE), self._marks(shot), stamp_s, now_s))
        if words_stall:
            return
        while self.changes and self.changes[0][0] <= now_s:
            time_s, name, self.values[name] = self.changes.popleft()
            stamp_s = self.ioc_offset_s and time_s + self.ioc_offset_s
            self.timeline.hear(name, self.values[name], Span(self.heard_s, now_s), stamp_s)
        self.heard_s = now_s
        self._sort()
        if self.silent_s:
            self.sequencer.heard_nothing_for(self.silent_s)

    def _sort(self):
        while self.arrivals:
            frame, marks, stamp_s, came_s = self.arrivals.popleft()
            plan = self.timeline.plan_at(stamp_s, came_s, came_s + EPOCH_S - stamp_s, marks.kind == "projections")
            self.sequencer.take(numbering.Shot(frame=frame, marks=marks, plan=plan, stamp_s=stamp_s))

    def _stop(self, now_s):
        self.timeline.lose_touch(Span(self.heard_s, now_s))
        self._sort()
        self.sequencer.stop()


def check(seed, attributes, faults=None):
    """Asserts what must always hold. Returns how many scans were taken, and how many of them are complete."""
    draw = random.Random(seed)
    day = Day(draw, {fault for fault in FAULTS if draw.random() < 0.3} if faults is None else set(faults))
    bridge = Bridge(day, attributes)
    assembly, came, sources = bridge.assembly, bridge.came, []
    dropped, aside = [serial for serial in assembly.dropped if serial is not None], [a.serial for a in assembly.aside]
    placed = [serial for scan in assembly.scans for *_, serial in scan.unsaved()]
    assert sorted([*placed, *dropped, *aside]) == list(came), "every frame has one fate"
    assert all(came[serial].is_idle for serial in dropped), "only live view between scans is dropped"
    for scan in assembly.scans:
        shots = [(kind, index, came[serial]) for kind, index, serial in scan.unsaved()]
        assert all(shot.scan is not None for *_, shot in shots), "no live view has a slot"
        assert len({shot.scan for *_, shot in shots}) <= 1, "no scan has frames of another"
        assert all(shot.label == kind for kind, _, shot in shots), "each has its kind"
        for _, index, shot in (slot for slot in shots if slot[0] == "projections"):
            assert scan.geometry.angles_deg[index] == day.angles[shot.scan][shot.index], "each has its angle"
        sources += [shot.scan for *_, shot in shots[:1] if not scan.lost]
    is_told = any(remark.is_loss for remark in assembly.remarks) or any(scan.lost for scan in assembly.scans)
    missed = [came[serial] for serial in aside if came[serial].scan is not None]
    assert is_told or not any(shot.label == "projections" for shot in missed), "projections that go aside are a loss"
    return len(day.angles), len(sources), is_told
