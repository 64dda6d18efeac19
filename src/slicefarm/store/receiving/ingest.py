"""Taking frames from a detector. The coordinator plays no part."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.blobs.manifests import ManifestReader
from slicefarm.blobs.sending import Frame
from slicefarm.ledger.client import Ledger
from slicefarm.model.acquisitions import bound_name, bound_to_another, later, name_in
from slicefarm.model.epochs import AWAITS_REBUILD, Epoch, awaits_rebuild, caught_up_key
from slicefarm.model.errors import Problem, deleted_scan, invalid, unknown_scan
from slicefarm.model.measured import ANGLES_HEADER, angles_in
from slicefarm.model.old_formats import (
    decode_header,
)
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, LOSS_KEY, REBUILT_KEY, Header, Record, ScanKeys
from slicefarm.model.scan import ScanSettings
from slicefarm.model.segments import frame_home, outer_name, segment_name
from slicefarm.model.sidecars import Declaration
from slicefarm.net.convoys import Sharing
from slicefarm.net.front import Convoy, Pieces, Request, route
from slicefarm.net.server import SCAN_PATH, parse, problem_response, requested_scan, require_still_in_force
from slicefarm.net.threads import Threads
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.frames import Layout
from slicefarm.store.receiving.gate import Turn
from slicefarm.store.receiving.lanes import Lanes
from slicefarm.store.receiving.remembered import Remembered
from slicefarm.store.receiving.urgency import Timetable, Urgency
from slicefarm.store.saving.commits import Saved
from slicefarm.store.saving.saver import Saver

_TIMEOUT_S, _ARRIVED_TIMEOUT_S = 1.0, 20.0
"""For how long a frame may wait for its turn. Refusing one whose body is here would only make it cross again."""

TellPending = Callable[[str, list[Frame], str | None], None]
"""Takes a scan's or a segment's id, frames that are about to be saved, and their acquisition."""


class _Scan(NamedTuple):
    header: Header
    settings: ScanSettings
    timetable: Timetable
    plain: Layout
    """That of most requests."""
    epoch: int = 0
    bound: str | None = None
    """These two are as the ledger had them when the scan was met."""


class Ingest:
    def __init__(
        self,
        ledger: Ledger,
        saver: Saver,
        lanes: Lanes,
        urgency: Urgency,
        tally: Tally,
        packers: Threads,
        stores: Stores,
        tell_pending: TellPending = lambda *_: None,
    ) -> None:
        self._manifests, self._tell_pending = ManifestReader(stores), tell_pending
        self._ledger, self._saver, self._lanes, self._urgency = ledger, saver, lanes, urgency
        self._packers, self._tally = packers, tally
        self._scans, self._remembered = dict[str, _Scan](), Remembered()
        self._meetings: dict[str, asyncio.Task[_Scan | Problem]] = {}

    def routes(self) -> list[web.RouteDef]:
        return [route("PUT", SCAN_PATH + "/{kind}/{index}", self._put_frames)]

    def name_of(self, scan_id: str) -> str:
        """Empty unless frames of it have come lately."""
        return next((name for name, scan in self._scans.items() if scan.header.id == scan_id), "")

    async def _put_frames(self, request: Request) -> Pieces:
        name = f"{request.match_info['group']}/{request.match_info['name']}"
        self._lanes.usual.gate.count_work(1)
        self._remembered.use(name, time.monotonic())
        try:
            async with self._saver.partners.required():
                scan = self._scans.get(name) or await self._meet(requested_scan(request))
                return await self._save(request, name, scan)
        except Problem as problem:
            if problem.status == 422:  # That went by remembered settings, and a deleted scan answers only 410.
                await self._look_up(requested_scan(request))
            elif problem.code == AWAITS_REBUILD:
                self._forget(name)
            raise
        finally:
            self._lanes.usual.gate.count_work(-1)

    async def _save(self, request: Request, name: str, scan: _Scan) -> Pieces:
        (header, settings, timetable, layout, *_), kind, slots = scan, request.match_info["kind"], list[str]()
        if header.rerun_of:
            raise invalid(f"{name!r} is a re-run, and takes no frames.")
        acquisition = name_in(named) if header.binds and (named := request.match_info.get("acquisition")) else None
        for text in request.match_info["index"].split(","):
            slots.append(settings.frame_slot(kind, index := parse(text, int, "The frame's index")))
        if len(slots) > 1 or "Content-Encoding" in request.headers:
            layout = Layout(settings, len(slots), request.headers)
        angles = angles_in(request.headers.get(ANGLES_HEADER), settings, kind, len(slots))
        request.check_size(layout.most_bytes, layout.is_exact)
        age_s = time.time() - header.accepted_at if header.accepted_at else 0
        priority = timetable.priority(kind, index, time.monotonic(), age_s)
        turn = Turn(priority, header.id, layout.pixel_bytes, request.match_info["group"], request.has_arrived)
        turn.timeout_s = _ARRIVED_TIMEOUT_S if turn.has_arrived else _TIMEOUT_S
        gate, frames, counted_bytes, has_left = self._lanes.of(layout.pixel_bytes).gate, list[Frame](), 0, False

        lap_s = time.monotonic()

        def note(step: str) -> None:
            nonlocal lap_s
            began_s, lap_s = lap_s, time.monotonic()
            self._tally.note(step, lap_s - began_s)

        def written() -> None:
            note("frame_copies")
            leave() if is_patient else frames.clear()

        def leave() -> None:
            nonlocal has_left
            if not has_left:
                has_left = True
                frames.clear()
                self._tally.under_way_bytes -= counted_bytes
                gate.leave(turn)

        try:
            await gate.enter(turn)
            note("frame_turn")
            self._tally.under_way_bytes += (counted_bytes := layout.pixel_bytes)
            frames = await self._receive(request, turn, layout, slots)
            note("frame_body")
            digests = [frame.digest for frame in frames]
            if angles[0] is not None:
                frames = [frame._replace(angle_deg=angle) for frame, angle in zip(frames, angles, strict=True)]
            if request.transport.is_closing():  # Its sender gave up waiting, and sends it elsewhere.
                raise ConnectionResetError
            known = self._saver.bound.get(header.id, scan.bound)
            if header.ended:
                _compare(name, slots, digests, angles, *await self._records(name, slots))
            elif acquisition and (bound := later(known, acquisition)) != acquisition:
                await self._require_repeats(name, bound or "", slots, digests, angles)
                acquisition = None
            # A frame that has its record is written all the same, since its copies may be lost. Audits drop a surplus.
            request.must_finish = True
            # Its turn ends before the commit. Admitting less would not make the ledger quicker, which takes batches.
            # But where senders give up, the wait is for this store's own CPU, and frames would pile up behind the gate.
            is_patient = gate.patience_s(turn.group) == math.inf
            saved = await self._save_at_home(scan, frames, written, isinstance(request, Convoy), acquisition)
            note("frame_record")
        finally:
            leave()
        records, phase = (saved.records, "active") if saved.scan_is_open else await self._records(name, slots)
        if acquisition and saved.acquisition and saved.acquisition != acquisition:
            records = await self._require_repeats(name, saved.acquisition, slots, digests, angles)
        if phase not in ("active", "stalled"):
            self._forget(name)

        def verdict(slot: str, digest: str, angle_deg: float | None) -> tuple[int, Any]:
            try:
                _compare(name, [slot], [digest], [angle_deg], records, phase)
            except Problem as problem:
                return problem.status, problem_response(problem).body
            return 201 if saved.claim([slot]) else 200, msgspec.json.encode({"digest": digest})

        if isinstance(request, Convoy):  # Its frames are saved by now, so none may be handled again as a repeat.
            verdicts = list(map(verdict, slots, digests, angles))
            return request.answer_each([status for status, _ in verdicts], [body for _, body in verdicts])
        _compare(name, slots, digests, angles, records, phase)
        request.sharing = None if slots[1:] else Sharing(layout.most_bytes, layout.is_exact)
        answer = {"digests": digests} if digests[1:] else {"digest": digests[0]}
        return Pieces(msgspec.json.encode(answer), 201 if saved.claim(slots) else 200, "application/json")

    async def _receive(self, request: Request, turn: Turn, layout: Layout, slots: list[str]) -> list[Frame]:
        if turn.has_arrived:
            body = await request.read_body(layout.most_bytes, layout.is_exact)
        else:
            gate, allowance, _ = self._lanes.of(layout.pixel_bytes)
            with allowance.holding(f"group {turn.group!r}", layout.pixel_bytes) as hold:
                async with allowance.giving_way(hold):
                    body = await request.read_body(layout.most_bytes, layout.is_exact)
                await gate.arrived(turn)
        await require_still_in_force(request)
        self._tally.frames += len(slots)
        self._tally.frame_bytes += layout.pixel_bytes
        return await layout.frames(slots, body, self._packers)

    async def _save_at_home(
        self, scan: _Scan, frames: list[Frame], written: Callable[[], object], may_wait: bool, named: str | None
    ) -> Saved:
        """A series' projections go to their segments."""
        by_home, header, epoch = defaultdict[str, list[Frame]](list), scan.header, scan.epoch
        for frame in frames if header.is_series else ():
            by_home[frame_home(header.id, frame.slot)].append(frame)
        for home in by_home or [header.id]:
            self._tell_pending(home, by_home.get(home, frames), named)
        if len(by_home) < 2:
            home = by_home.popitem()[0] if by_home else header.id
            return await self._saver.save(home, frames, written, may_wait, named, epoch)
        each = await asyncio.gather(*(self._saver.save(*it, acquisition=named, epoch=epoch) for it in by_home.items()))
        parts = [saved.part([frame.slot for frame in frames]) for saved in each]
        records = {slot: record for part in parts for slot, record in part.records.items()}
        created, bound = set[str]().union(*(part.created for part in parts)), max(it.acquisition or "" for it in each)
        return Saved(records, created, all(it.scan_is_open for it in each), bound or None)

    async def _require_repeats(
        self, name: str, bound: str, slots: list[str], digests: list[str], angles: Sequence[float | None]
    ) -> Mapping[str, Record]:
        """Frames of another acquisition are refused, unless they are saved already and so add nothing."""
        records, _ = await self._records(name, slots)
        saved = {(slot, record.digest, record.angle_deg) for slot, record in records.items()}
        if not saved.issuperset(zip(slots, digests, angles, strict=True)):
            raise bound_to_another(name, bound)
        return records

    async def _records(self, name: str, slots: list[str]) -> tuple[Mapping[str, Record], str]:
        """With the scan's phase."""
        try:
            header, values = await self._read(name, slots)
        except Problem:
            self._forget(name)
            raise
        records = RecordSet(header.id).records_in(values, only={*slots})
        for home in {frame_home(header.id, slot) for slot in slots if header.is_series} - {header.id}:
            key = HEADERS_PREFIX + (segment := segment_name(name, home))
            values = (await self._ledger.transact(read=[key, *RecordSet(home).keys_of_frames(slots)])).values
            if key in values:  # Until a leader has heard of the segment, it has only blocks.
                _, values = await self._read(segment, slots)
            records |= RecordSet(home).records_in(values, only={*slots})
        return records, header.phase

    async def _meet(self, name: str) -> _Scan:
        """A scan's first frames come in hundreds, and share one look at its settings.

        That look may have begun before the scan was opened, so each frame that it fails has one of its own.
        """

        async def meet() -> _Scan | Problem:
            try:
                return await self._look_up(name)
            except Problem as problem:
                return problem
            finally:
                del self._meetings[name]

        if is_own := name not in self._meetings:
            self._meetings[name] = asyncio.create_task(meet())
        if isinstance(met := await asyncio.shield(self._meetings[name]), _Scan):
            return met
        if is_own or met.status == 503:
            raise Problem(met.status, met.code, met.detail)
        return await self._look_up(name)

    async def _look_up(self, name: str) -> _Scan:
        header, values = await self._read(name)
        if (epoch := Epoch.found_in(values)).holds_back(header, values.get(caught_up_key(header.id))):
            raise awaits_rebuild()
        keys = ScanKeys(header.id)
        settings = msgspec.msgpack.decode(values[keys.settings], type=ScanSettings)
        met = epoch.number, bound_name(values.get(keys.acquisition, b""))
        scan = self._scans.get(name) or _Scan(header, settings, Timetable(settings), Layout(settings, 1, {}), *met)
        self._urgency.meet(header.id, header.order)
        if not header.ended:
            self._scans[name] = scan
            self._saver.declare(Declaration.of(name, header, settings))
            for surplus in self._remembered.add(name, len(values[keys.settings]), time.monotonic()):
                self._forget(surplus)
        return scan

    def _forget(self, name: str) -> None:
        if scan := self._scans.pop(name, None):
            self._remembered.drop(name)
            self._saver.forget(scan.header.id)

    async def _read(self, name: str, slots: Sequence[str] = ()) -> tuple[Header, dict[str, bytes]]:
        """The scan's header, and values that include its settings and any records of those slots."""
        key = HEADERS_PREFIX + name
        if not (found := (await self._ledger.transact(read=[key])).values):
            raise unknown_scan(name)
        keys = ScanKeys(scan_id := decode_header(found[key]).id)
        standing = [LOSS_KEY, REBUILT_KEY, caught_up_key(scan_id), keys.acquisition]
        others = [keys.manifest, *RecordSet(scan_id).keys_of_frames(slots)] if slots else standing
        found = (await self._ledger.transact(read=[key, keys.settings, *others])).values
        if (header := decode_header(found[key])).phase == "deleted":
            raise deleted_scan(outer_name(name))
        try:
            return header, found | await self._manifests.read(header.id, header.manifest) if header.manifest else found
        except Problem:
            if (await self._ledger.transact(read=[key])).values[key] == found[key]:
                raise
        return await self._read(name, slots)  # It was deleted or archived meanwhile, or has a new manifest.


def _compare(
    name: str,
    slots: list[str],
    digests: list[str],
    angles: Sequence[float | None],
    records: Mapping[str, Record],
    phase: str,
) -> None:
    for slot, digest, angle_deg in zip(slots, digests, angles, strict=True):
        if slot not in records and phase != "cancelled":
            raise Problem(409, "finished", f"The series {name!r} has been finished, and ends before {slot}.")
        if slot not in records:
            raise Problem(409, "cancelled", f"Scan {name!r} was cancelled, and takes no more frames.")
        if records[slot].digest != digest:
            told = f"Other pixels are already saved as {slot} of {name!r}. Another scan needs another name."
            raise Problem(409, "conflict", told)
        if (saved_deg := records[slot].angle_deg) != angle_deg:
            raise Problem(409, "conflict", f"{slot} of {name!r} is already saved, with the angle {saved_deg}.")
