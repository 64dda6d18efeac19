"""A camera, and perhaps tomoscan, that feed the pvAccess sequencer. A frame's serial number stands for its pixels."""

import dataclasses
import itertools

from benchmarks.live_detectors import LOCATIONS
from slicefarm.bridges.assembly import Assembly, Frame
from slicefarm.bridges.pixels import Shape
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.numbering import Shot
from slicefarm.bridges.pva.plan import plan_from
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.model.scan import FRAME_KINDS

SHAPE = Shape(2, 4, "uint16")
MODES = ["Start", "End", "Both", "None"]
ANGLES = 10
ALL, COUNTED, MODE, NONE = (("ImageMode", "NumImagesCounter", "NumImages")[:count] for count in (3, 2, 1, 0))
"""What a camera may attach besides the label."""
VOUCHED = Marking(has_live_view=False)


@dataclasses.dataclass
class Beamline:
    flats: str = "Start"
    darks: str = "Start"
    attributes: tuple = ALL
    tomoscan: bool = True
    marking: Marking | None = None
    """By default, the user vouches for frames that have only a label."""
    pause_s: float | None = None
    next_id: int = 500
    restart_at: int | None = None
    after: object = lambda last: last + 1
    first_count: int = 1
    variables: dict = dataclasses.field(default_factory=dict)

    def __post_init__(self):
        counts = {"NumAngles": ANGLES, "RotationStep": 18, "NumDarkFields": 2, "NumFlatFields": 3}
        plan = plan_from(counts | {"FlatFieldMode": self.flats, "DarkFieldMode": self.darks} | self.variables)
        self.plan = dataclasses.replace(plan, has_runs=self.tomoscan, is_idle=self.tomoscan)
        self.marking = self.marking or (Marking() if self.attributes else VOUCHED)
        self.assembly = Assembly()
        self.sequencer = Sequencer(self.assembly, "camera", self.pause_s)
        self.time_s, self.kind, self.mode, self.count, self.length = 0.0, "projections", 2, 77, ANGLES
        self.truth, self.scans, self.idle, self.warned, self.heard = {}, itertools.count(), [], {}, []
        self.sequencer.numbering.tick(self._shot(None, self.next_id - 1))  # The channel's first update.

    def _shot(self, serial, number, reconnected=False):
        attached = dict(zip(self.attributes, (self.mode, self.count, self.length), strict=False))
        marks = self.marking.read({"HDF5FrameLocation": LOCATIONS.get(self.kind, self.kind)} | attached)
        frame = Frame(serial, number, SHAPE)
        return Shot(frame=frame, marks=marks, plan=self.plan, stamp_s=self.time_s, reconnected=reconnected)

    def start_camera(self, kind=None, length=None, mode=1):
        self.kind, self.length, self.mode = kind or self.kind, length or self.length, mode
        self.count, self.next_id = self.first_count - 1, self.next_id if self.restart_at is None else self.restart_at

    def frames(self, indexes, scan, lost=(), reconnected=False, steps_s=(0.1,)):
        for index, step_s in zip(indexes, itertools.cycle(steps_s)):
            number, self.next_id, self.time_s = self.next_id, self.after(self.next_id), self.time_s + step_s
            self.count += 1
            if (self.kind, index) not in lost:
                self.truth[serial := len(self.truth)] = scan, self.kind, index
                self.idle += [serial] * self.plan.is_idle
                self.heard.append(self._shot(serial, number, reconnected))
                self.sequencer.take(self.heard[-1])

    def pause(self, length_s=40):
        self.time_s += length_s
        self.sequencer.heard_nothing_for(length_s)

    def says(self, running):
        if self.tomoscan:
            self.plan = dataclasses.replace(self.plan, is_idle=not running, run=self.plan.run + running)

    def live_view(self, before_done, after_done=0, step_s=0.1):
        self.start_camera(mode=2)
        self.frames(range(before_done), "live", steps_s=[step_s])
        self.says(running=False)
        self.frames(range(after_done), "live", steps_s=[step_s])

    def phases(self):
        before, after = self.plan.before, self.plan.after
        closing = [(kind, range(before.get(kind, 0), before.get(kind, 0) + n)) for kind, n in after.items()]
        return [*((kind, range(n)) for kind, n in before.items()), ("projections", range(self.plan.angles)), *closing]

    def scan(self, lost=(), abort_at=None, steps_s=(0.1,), before=lambda kind: None):
        """It ends with its last frame, before any pause or `Done`."""
        scan = next(self.scans)
        self.says(running=True)
        for kind, indexes in self.phases():
            before(kind)
            self.pause()
            self.start_camera(kind, len(indexes))
            self.frames(indexes[: abort_at if kind == "projections" else None], scan, lost, steps_s=steps_s)
            if kind == "projections" and abort_at is not None:
                break

    def stop(self):
        """Checks what must always hold, and returns the frames that each scan lacks, by its number."""
        self.sequencer.stop()
        fates, lacking = [*self.assembly.dropped, *(aside.serial for aside in self.assembly.aside)], {}
        for scan in self.assembly.scans:
            (source,) = {self.truth[serial][0] for kind, _, serial in scan.unsaved() if kind == "projections"}
            assert source not in lacking and isinstance(source, int)
            if warned := [kind for kind in FRAME_KINDS if f"leading {kind} follow a scan" in " ".join(scan.notes)]:
                self.warned[source] = warned
            for kind, index, serial in scan.unsaved():
                is_warned_of = kind in warned and index < self.plan.before[kind] and self.truth[serial][0] < source
                assert self.truth[serial][0] == source or is_warned_of
                assert self.truth[serial][1] == kind
                assert kind != "projections" or self.truth[serial][2] == index
                fates.append(serial)
            lacking[source] = sorted(slot for slots in scan.lost.values() for slot in slots)
        assert sorted(fates) == list(self.truth)
        assert all(self.truth[serial][0] == "live" for serial in self.assembly.dropped)
        assert self.marking.live_view or set(self.assembly.dropped) <= set(self.idle)
        return lacking

    @property
    def aside(self):
        """Where each frame came from."""
        return [self.truth[aside.serial][0] for aside in self.assembly.aside]

    @property
    def log(self):
        return "\n".join(remark.text for remark in self.assembly.remarks)

    @property
    def reports_loss(self):
        return any(remark.is_loss for remark in self.assembly.remarks) or any(s.lost for s in self.assembly.scans)


def projections(*indexes):
    return [("projections", index) for index in indexes]
