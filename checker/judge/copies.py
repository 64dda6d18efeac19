"""Promises about what is on the stores' disks once the cluster has settled."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from checker.history import Audit, Call, Copy, Declared, Drained, Fault, History, Remains, Repair, Restart
from checker.judge.story import Story, cite, missing, stories
from checker.judge.timing import RECOVERY_S
from slicefarm.model.records import MANIFEST_SLOT
from slicefarm.model.scan import FRAME_KINDS

UNSEEN = "unseen"
"""The kind of a fault that stands for any that someone else injects."""
_HIDE_THE_ARCHIVE = ("unmount", "power", "last_copy")
_LASTING = (
    "empty",
    "old",
    "flip",
    "foreign",
    "bad_sector",
    "flip_lines",
    "lost_rack",
    "two_disks",
    "shared_machine",
    "moved_store",
)
_CUTS = ("partition", "one_way", "pair", "unheard", "trickle", "lossy", "mtu")
_CUT_ONE_LINK = ("pair", "cut_then_kill")
"""With a coordinator and a store at each end, both stores are unheard, but the leader loses only one."""
_LEAVE_A_STORE_RUNNING = ("clock", "full_shared", *_CUTS)
_LEAVE_A_DISK_ALONE = ("clock", "pause", "silent_rack", "slow", *_CUTS)
_SIDECARS = ("declaration/", "winners/", "offers/", "listed/")
"""No scan of the checker has measured angles."""


def two_copies(history: History) -> Iterator[str]:
    for repair in history.all(Repair):
        if not repair.done:
            yield f"repair had not finished between {repair.start_s:.1f} and {repair.end_s:.1f}: {repair.obstacle}"
    for audit in history.all(Audit):
        due = _copies_due(audit)
        for (folder, blob), copies in _by_blob(audit).items():
            if len({copy.machine for copy in copies}) < 2:
                yield f"{folder}/{blob} is on one machine at {audit.at_s:.1f}: {copies}"
            elif len({it.machine for it in copies}) < due[folder] or len({it.rack or it.machine for it in copies}) < 2:
                yield f"{folder}/{blob} is in one rack, or lacks its third copy, at {audit.at_s:.1f}: {copies}"
            elif len({(copy.file, copy.is_its_slice or copy.content) for copy in copies}) > 1:
                yield f"the copies of {folder}/{blob} differ at {audit.at_s:.1f}: {copies}"
        for blobs in filter(None, _expected(history, audit) - _held(audit)):
            yield f"no folder holds exactly one scan's {_summary(blobs)} at {audit.at_s:.1f}"


def stores_can_rebuild(history: History) -> Iterator[str]:
    """Without one of these, a lost ledger would take the frames with it. `two_copies` counts their copies."""
    for audit in history.all(Audit):
        named = {copy.folder for copy in audit.copies if copy.file.startswith(("manifest.", "declaration."))}
        for folder in {copy.folder for copy in audit.copies if copy.file.startswith(FRAME_KINDS)} - named:
            yield f"{folder} has frames, but neither a manifest nor a declaration, at {audit.at_s:.1f}"


def no_orphans(history: History) -> Iterator[str]:
    hurt = {node for fault in history.all(Fault) if fault.kind not in _LEAVE_A_DISK_ALONE for node in fault.nodes}
    hurt |= {restart.node for restart in history.all(Restart)}
    for audit in history.all(Audit):
        due = _copies_due(audit)
        for (folder, blob), copies in _by_blob(audit).items():
            if len(copies) > due[folder]:
                yield f"{folder}/{blob} has {len(copies)} copies at {audit.at_s:.1f}: {copies}"
        for blobs in _held(audit) - _expected(history, audit):
            yield f"a folder with {_summary(blobs)} matches no scan at {audit.at_s:.1f}"
        for copy in audit.copies:
            if copy.is_undescribed and copy.store not in hurt:
                yield f"{copy} has bytes that nothing describes, although its store was never hurt"


def archive_matches(history: History) -> Iterator[str]:
    """The stores' side of archiving is judged by `no_orphans`."""
    for audit in history.all(Audit):
        held = Counter((folder.scan, frozenset(map(_slot, folder.files)) - {MANIFEST_SLOT}) for folder in audit.archive)
        wanted = Counter((story.declared.scan, blobs) for story, blobs, archived in _kept(history, audit) if archived)
        for scan, blobs in wanted - held:
            yield f"the archive lacks {scan} with {_summary(blobs)} at {audit.at_s:.1f}"
        for scan, blobs in held - wanted:
            yield f"the archive has {scan or 'a folder'} with {_summary(blobs)} at {audit.at_s:.1f}, and should not"


def drained_store_can_go(history: History) -> Iterator[str]:
    for drained in history.all(Drained):
        if not drained.done:
            yield f"{drained.store} still had scans to move at {drained.at_s:.1f}"
            continue
        without = Audit(at_s=drained.at_s, copies=drained.copies)
        for breach in two_copies(History([*history.all(Declared), *history.all(Call), without])):
            yield f"without {drained.store}, {breach}"


def rollback_removes_nothing(history: History) -> Iterator[str]:
    """Only frames may be added, with their offers and declaration: without a ledger nobody can tell that they lost."""
    latest = history.all(Audit)[-1:]
    audited = {copy for audit in latest for copy in audit.copies}
    for remains in history.all(Remains):
        for copy in audited - set(remains.copies):
            yield f"{copy} was removed or changed after the ledger went back"
        added = set(remains.copies) - audited
        frames = {copy for copy in added if copy.file.startswith(FRAME_KINDS)}
        contested = {copy.folder for copy in frames}
        for copy in added - frames:
            if not (copy.file.startswith(("declaration.0.", "offers.")) and copy.folder in contested):
                yield f"{copy} was made after the ledger went back"
        for folder in (folder for audit in latest for folder in audit.archive):
            if folder not in remains.archive:
                yield f"the archive's {folder.scan} was removed or changed after the ledger went back"


def no_false_alarm(history: History) -> Iterator[str]:
    """Only `last_copy` leaves data without a known sound copy. A manifest is missing only while both copies are hit."""
    faults = history.all(Fault)
    for call in history.all(Call):
        if call.report and call.report.lost:
            if not any(fault.kind == "last_copy" and fault.start_s < call.end_s for fault in faults):
                yield f"{cite(call)} reports a loss: {call.report.lost}"
        elif call.code == "manifest_missing":
            near = [fault for fault in faults if fault.start_s < call.end_s and call.start_s < _over_s(history, fault)]
            if not _hide_both_copies(near, call.holders):
                yield f"{cite(call)} calls its manifest missing, though no faults hit {call.holders or 'the archive'}"


def _over_s(history: History, fault: Fault) -> float:
    """Lost and damaged copies count until they have been repaired."""
    if fault.kind not in _LASTING:
        return fault.end_s + RECOVERY_S
    return min((r.end_s for r in history.all(Repair) if r.done and r.start_s >= fault.end_s), default=math.inf)


def _hide_both_copies(faults: list[Fault], holders: list[str]) -> bool:
    if any(fault.kind == UNSEEN for fault in faults):
        return True
    if not holders:
        return any(fault.kind in _HIDE_THE_ARCHIVE for fault in faults)
    hit = {node for fault in faults if fault.kind not in _LEAVE_A_STORE_RUNNING for node in fault.nodes}
    left = set(holders).difference(hit, *(fault.unheard for fault in faults if fault.kind not in _CUT_ONE_LINK))
    links = [fault.unheard for fault in faults if fault.kind in _CUT_ONE_LINK and left & set(fault.unheard)]
    return len(set(holders)) >= 2 and not left.difference(*links) and len(links) >= len(left)


def _copies_due(audit: Audit) -> dict[str, int]:
    """By folder. A scan has a manifest once it has ended."""
    ended = (copy.folder for copy in audit.copies if _slot(copy.file) == MANIFEST_SLOT)
    return defaultdict(lambda: 2, dict.fromkeys(ended, audit.ended_copies))


def _slot(file: str) -> str:
    """Files are named KIND.INDEX.DIGEST."""
    return "/".join(file.split(".")[:2])


def _by_blob(audit: Audit) -> dict[tuple[str, str], list[Copy]]:
    """Bytes that nothing describes may stay only while the stores have blobs of their scan, which are judged."""
    groups, in_use = defaultdict(list), {copy.folder for copy in audit.copies if not copy.is_undescribed}
    for copy in audit.copies:
        if not (copy.is_undescribed and copy.folder in in_use):
            groups[copy.folder, _slot(copy.file)].append(copy)
    return groups


def _held(audit: Audit) -> Counter[frozenset[str]]:
    """A folder's name does not tell its scan, so scans are compared by which blobs they have."""
    folders = defaultdict(set)
    for folder, blob in _by_blob(audit):
        folders[folder].add(blob)
    held = {folder: frozenset(blobs - _describing(blobs)) for folder, blobs in folders.items()}
    if audit.series:
        of_series = [held.pop(folder) for folder in folders if folder.startswith(audit.series_id)]
        held[audit.series_id] = frozenset[str]().union(*of_series)
    return Counter(held.values())


def _describing(blobs: set[str]) -> set[str]:
    """Beside a manifest, sidecars are orphans."""
    return blobs & {MANIFEST_SLOT} or {blob for blob in blobs if blob.startswith(_SIDECARS)}


def _expected(history: History, audit: Audit) -> Counter[frozenset[str]]:
    kept = _kept(history, audit)
    scans = [blobs for story, blobs, archived in kept if not archived and "/volumes/" not in story.declared.scan]
    return Counter([*scans, frozenset(audit.series)] if audit.series else scans)


def _kept(history: History, audit: Audit) -> Iterator[tuple[Story, frozenset[str], bool]]:
    """Each scan that nobody deleted, its blobs, and whether they belong in the archive."""
    for story in stories(history):
        reports = [report for call, report in story.reports if call.end_s < audit.at_s]
        if reports and not story.asked("delete"):
            slices = {f"slices/{row}" for row, at_s in enumerate(story.published_s) if at_s < audit.at_s}
            blobs = (set(story.declared.frames) - missing(reports[-1])) | slices
            yield story, frozenset(blobs), bool(story.granted("archive"))


def _summary(blobs: frozenset[str]) -> str:
    return str(dict(sorted(Counter(blob.split("/")[0] for blob in blobs).items())))
