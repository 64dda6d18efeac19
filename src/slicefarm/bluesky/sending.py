"""The threads that send one run. One pairs its readings and has their files read, and the others save the frames."""

import contextlib
import functools
import itertools
import logging
import queue
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from slicefarm.bluesky.files import Files, require_readable
from slicefarm.bluesky.history import Heard, History
from slicefarm.bluesky.pairing import Exposure, Pairing
from slicefarm.bluesky.reader import Reader
from slicefarm.bluesky.runs import Document, InFile, Reading, Resource, Run
from slicefarm.bluesky.shelf import Shelf
from slicefarm.bluesky.target import REUSE, Target, is_exiting
from slicefarm.client import Client
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.scan import MAX_NAME_LENGTH, scan_name

log = logging.getLogger(__name__)

_SENDERS = 16
FILE_PATIENCE_S, _POLL_S = 30.0, 0.05
"""After a run's end. A shared file system may show a frame late, and a writer may close its file only then."""
_SURPLUS = (
    "It has more projections than were planned, as after a flight that was begun again. So their angles are in doubt, "
    "and the scan is cancelled. Submit the right ones from the file, with --pick-projections."
)
_IN_DOUBT = "A later run may be writing the same files, which shows once it has stopped."


class Sending:
    """`planned` has the plan's angles in the motor's unit, which only the first angle shows."""

    def __init__(
        self,
        client: Client,
        group: str,
        acquisition: str,
        run: Run,
        asked: Mapping[str, Any],
        planned: Sequence[float],
        history: History,
        earlier: Sequence["Sending"],
    ) -> None:
        self._client, self._group, self._acquisition, self._run = client, group, acquisition, run
        self._asked, self._planned = dict(asked), () if "angles_deg" in asked else planned
        self._pairing, self._reader, self._shelf = Pairing(asked["measured_angles"]), Reader(), Shelf()
        self._heard = queue.SimpleQueue[Reading | None]()
        """None stands for the run's end."""
        self._jobs = queue.Queue[Callable[[], None] | None](_SENDERS)
        lenders = [asked.get(key) for key in REUSE]
        self._lenders = {one._name: one for one in earlier if one._name in lenders and one._runs_before < sys.maxsize}
        """Runs that have stopped. Their scans may get other names."""
        self._name: str = f"{group}/{asked['name']}"
        self._history = history
        self._runs_before: int = sys.maxsize
        self._rivals: dict[Resource, list[Heard]] = {}
        """The runs that started between this one's end and the first sight of each file."""
        self._last_put: Callable[[], None] | None = None
        """A fly scan's last projection waits for the run's end, since only that shows whether there are too many."""
        self._has_surplus = False
        self._target: Target | None = None
        self._is_open, self._take, self._trouble = False, 1, ""
        self._error: BaseException | None = None
        self._moved_s, self._has_stopped, self._is_over = time.monotonic(), False, threading.Event()
        threading.Thread(target=self._send_all, name="slicefarm-bluesky", daemon=False).start()

    def hear(self, name: str, document: Document) -> None:
        """On the RunEngine's thread."""
        self._moved_s = time.monotonic()
        with self._failing_alone():
            for reading in () if self._is_over.is_set() else self._run.take(name, document):
                if isinstance(reading.value, InFile):
                    require_readable(reading.value.resource)
                elif isinstance(reading.value, np.ndarray) and reading.kind != "angles":
                    reading.value = self._shelf.put(reading.value)
                self._heard.put(reading)
        if name == "stop":
            self._runs_before = len(self._history.runs)
            self._heard.put(None)

    def saved_scan(self, quiet_s: float) -> str:
        """It stops waiting once neither a document has come nor a frame was saved for `quiet_s`."""
        began_s = time.monotonic()
        while not self._is_over.wait(_POLL_S):
            if time.monotonic() > max(began_s, self._moved_s) + quiet_s + FILE_PATIENCE_S * bool(self._trouble):
                break
        target, is_over = self._target, self._is_over.is_set()
        if self._error:
            raise self._error
        if not is_over and (not target or not self._is_open or target.lacks(False)):
            why = (target and target.obstacle) or self._trouble or "The run has not stopped."
            raise unavailable(f"Nothing has happened for {quiet_s:g} s. Its frames are kept, and still sent. {why}")
        if not target:
            raise invalid("The run had no projections of this detector in the streams that are looked at.")
        if lacks := target.lacks(is_over):
            lost = f" The camera's ids show that {self._pairing.lost:,} were lost." * bool(self._pairing.lost)
            advice = "After `slicefarm cancel`, `slicefarm rerun --incomplete` does without them."
            raise Problem(409, "frames_missing", f"The run has ended, and {target.scan} lacks {lacks}.{lost} {advice}")
        return target.scan

    def _fail(self, error: BaseException) -> None:
        """An open scan still gets the other frames, so a re-run can do without the one that failed."""
        if not self._error:
            self._error = error.with_traceback(None)  # That would keep frames.
            log.error("Run %s cannot be streamed whole. %s", self._acquisition, error)

    @contextlib.contextmanager
    def _failing_alone(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._fail(error)

    def _send_all(self) -> None:
        senders = [threading.Thread(target=self._work, name="slicefarm-bluesky", daemon=True) for _ in range(_SENDERS)]
        with self._failing_alone(), contextlib.closing(self._reader):
            for sender in senders:
                sender.start()
            self._follow_run()
            self._end_run()
        for _ in list(filter(threading.Thread.is_alive, senders)):
            self._jobs.put(None)
        self._jobs.join()
        self._pairing.forget()
        self._last_put = None
        self._shelf, self._heard = Shelf(), queue.SimpleQueue()
        self._is_over.set()

    def _work(self) -> None:
        while job := self._jobs.get():
            with self._failing_alone():
                job()
            del job
            self._moved_s = time.monotonic()
            self._jobs.task_done()
        self._jobs.task_done()

    def _follow_run(self) -> None:
        while not self._has_stopped:
            is_last, retaken = is_exiting(), self._pairing.retaken
            with contextlib.suppress(queue.Empty):
                for count in itertools.count():
                    if not (reading := self._heard.get(not count, _POLL_S)):
                        is_last = True
                        break
                    self._pairing.add(reading)
            if self._pairing.retaken > retaken:
                count = self._pairing.retaken - retaken
                log.warning("Run %s retakes %d frames, and the new ones count.", self._acquisition, count)
            self._has_stopped = is_last
            self._step()

    def _end_run(self) -> None:
        pairing, until_s = self._pairing, time.monotonic() + FILE_PATIENCE_S
        while (left := len(pairing.unseen)) and time.monotonic() < until_s:
            time.sleep(_POLL_S)
            self._step()
            until_s = time.monotonic() + FILE_PATIENCE_S if len(pairing.unseen) < left else until_s
        self._step(last=True)
        while self._is_in_doubt():
            if is_exiting():
                raise unavailable(f"Python exits, and its frames are not saved. {_IN_DOUBT}")
            time.sleep(_POLL_S)
        self._step(last=True)
        planned = self._target.settings.count("projections") if self._target else 0
        if doubt := pairing.place_the_rest(planned, self._run.is_stepped):
            self._fail(doubt)
        self._step(last=True)
        if self._has_surplus and self._target:
            self._fail(invalid(_SURPLUS))
            self._jobs.join()
            self._target.cancel()
        elif self._last_put:
            self._jobs.put(self._last_put)
        self._jobs.join()
        if pairing.unseen:
            self._fail(invalid(f"{len(pairing.unseen):,} readings cannot be had. {self._trouble}"))
        elif pairing.lost:
            log.error("Run %s lost %d projections, as the camera's ids show.", self._acquisition, pairing.lost)
        elif pairing.unpaired:
            self._fail(invalid(f"{pairing.unpaired:,} projections came with no reading of the angle."))
        if self._target and not self._error:
            self._target.finish()

    def _step(self, last: bool = False) -> None:
        pairing = self._pairing
        if pairing.take > self._take:
            self._jobs.join()
            if self._target:
                self._target.cancel()
            self._target, self._is_open, self._take = None, False, pairing.take
            self._last_put, self._has_surplus = None, False
        self._trouble, unseen = "", list(pairing.unseen)
        for angle, samples in self._look(Files.angles, (one for one in unseen if one.kind == "angles"), last):
            pairing.see_angle(angle, samples)
        for frame, [camera_id] in self._look(Files.camera_ids, (one for one in unseen if one.kind != "angles"), last):
            pairing.see_frame(frame, camera_id)
        if self._is_in_doubt():
            self._trouble = _IN_DOUBT
            return
        if self._planned:
            if not (degrees := pairing.degrees):
                return
            self._asked["angles_deg"], self._planned = [angle * degrees for angle in self._planned], ()
        ready = {exposure.frame: exposure for exposure in pairing.ready(self._run.is_stepped)}
        for frame in [frame for frame in ready if callable(frame.value)]:
            self._hand_over(ready.pop(frame), frame.value)  # type: ignore[arg-type]
        for frame, [pixels] in self._look(Files.pixels, list(ready), last=True):
            self._hand_over(ready.pop(frame), functools.partial(np.asarray, pixels))
        for frame in ready:
            pairing.put_back(frame)

    def _is_in_doubt(self) -> bool:
        """Raises once a later run is known to have written a file anew before it was seen."""
        is_running = any(run.is_running for runs in self._rivals.values() for run in runs)
        for resource, runs in self._rivals.items():
            if any(resource.uri in run.begun for run in runs):
                raise invalid(f"A later run has written {resource.uri} anew. Give each run a file of its own.")
        return is_running

    def _look(
        self, how: Callable[..., Iterator[Any]], readings: Iterable[Reading], last: bool
    ) -> Iterator[tuple[Reading, list[Any]]]:
        """Those that can be had, each with a result for each of its places."""
        wanted = defaultdict[Resource, dict[Reading, range]](dict)
        for reading in readings:
            assert isinstance(reading.value, InFile)
            wanted[reading.value.resource][reading] = reading.value.places
        for resource, some in wanted.items():
            results = self._reader.look(how, resource, list(itertools.chain(*some.values())), last)
            for reading, places in some.items():
                own = list(itertools.islice(results, len(places)))
                if problem := next((result for result in own if isinstance(result, Problem)), None):
                    self._trouble = self._trouble or f"Cannot read number {places.start} of {resource.uri}. {problem}"
                else:
                    self._rivals.setdefault(resource, self._history.runs[self._runs_before :])
                    yield reading, own
            next(results, None)

    def _hand_over(self, exposure: Exposure, fetch: Callable[[], np.ndarray]) -> None:
        target = self._target or self._open(fetch())

        def put() -> None:
            if (read_back := target.put(exposure, fetch())) and callable(exposure.frame.value):
                exposure.frame.value = read_back

        count, is_flown = target.settings.count(exposure.kind), isinstance(exposure.frame.value, InFile)
        is_flown &= exposure.kind == "projections" and not (self._run.is_stepped or target.settings.is_series)
        if is_flown and exposure.slot == count - 1:
            self._last_put = put
        elif is_flown and exposure.slot >= count and not self._pairing.lost:
            self._has_surplus = True
        elif exposure.slot < count or not self._pairing.lost:
            self._jobs.put(put)

    def _open(self, frame: np.ndarray) -> Target:
        name, take = self._asked["name"], f"-take{self._take}"
        scan = scan_name(self._group, name if self._take == 1 else name[: MAX_NAME_LENGTH - len(take)] + take)
        if self._take > 1:
            log.warning("Run %s goes on as %s, since saved frames were retaken.", self._acquisition, scan)
        for key in REUSE:
            if lender := self._lenders.get(self._asked.get(key, "")):
                lender._is_over.wait()
                self._asked[key] = lender._target.scan if lender._target else lender._name
        self._target = target = Target(self._client, scan, self._acquisition)
        target.open(self._asked, frame)
        self._is_open = True
        self._jobs.put(target.borrow)
        return target
