"""What can be wrong, in words: by code, the trouble and what to do about it. The worst comes first."""

import itertools
from collections.abc import Collection, Mapping

from slicefarm.model.health import Alarm

_NAMED = 5

_ALARMS = {
    "data_lost": ("Data is lost in {scan}.", "A scan's status says what it lacks, and what to do."),
    "data_unreachable": ("Data is unreachable in {scan}.", "Start the stores that are down, or mount the archive."),
    "cannot_save": (
        "No frame can be saved: fewer than two machines have a store with room and a disk that takes writes.",
        "Start, mend, empty or add stores.",
    ),
    "no_workers": (
        "No worker can take work, so scans wait and new ones are refused.",
        "Start workers, or undo their draining.",
    ),
    "wrong_result": (
        "Slices from {worker} did not match in the last hour, so published ones may be wrong.",
        "Re-run the scan that the log names. Unless it blames a step, check the memory before you restart {them}.",
    ),
    "scan_blocked": (
        "Workers get nowhere with {scan}.",
        "See that they can reach every store, and the stores the archive.",
    ),
    "scan_too_large": ("No worker that is left has the memory for {scan}.", "Start one with more memory."),
    "scan_stuck": (
        "No progress is made with {scan}, although the frames are saved.",
        "Restart the workers, and then the leader. Please report it, with their logs.",
    ),
    "missed_deadline": (
        "The deadline was missed by {scan} in the last hour.",
        "Look for nodes that failed then, and for the resource that is the limit.",
    ),
    "scheduling_errors": (
        "Scheduling failed in the last hour, so scans may be late.",
        "Please report the traceback in the log of {names}.",
    ),
}
_WARNINGS = {
    "ledger_down": (
        "The ledger lacks {member}.",
        "Start {them} again. A member that runs says in its log why it does not serve, or whom it cannot reach.",
    ),
    "no_room_for_repairs": (
        "Data of {scan} is on one machine only, and no store has room for a second copy.",
        "Delete or archive scans, or add stores. If a store is gone for good, draining it frees the last tenth.",
    ),
    "store_down": ("Nothing is heard from {store}.", "Start {them} again, or drain {them} if gone for good."),
    "store_trouble": (
        "A store runs, but fails at its work. {names}",
        "Check its disk, its port, and its ways to the ledger and the stores.",
    ),
    "out_of_reach": (
        "A store or a standby runs, but is not reached by every node: {names}.",
        "Check the network between them, and that the caller was restarted on the present configuration and authority.",
    ),
    "moved_store_runs": ("A store that has moved still runs in its old place: {names}.", "Stop it there."),
    "racks_differ": (
        "The leader and {store} disagree on a store's rack, machine or zone, so new copies may have to be moved.",
        "Run `slicefarm join` for the stores whose entries have changed, or restart all nodes with the same file.",
    ),
    "settings_differ": (
        "The coordinators' files differ in {names}, so the value that keeps the most data is used.",
        "Give all coordinators the same, and restart them.",
    ),
    "standby_down": (
        "The leader lacks {standby}.",
        "Start {them} again with the leader's configuration, or mend what the log names.",
    ),
    "worker_down": ("Nothing is heard from {worker}.", "Start {them} again, or retire {them} if gone for good."),
    "few_workers": ("Fewer workers can take work than least_workers asks for: {names}.", "Start more."),
    "taking_over": ("{names} has just taken over, and nodes are still reporting in.", "Wait a few seconds."),
    "slow_ledger_disk": ("The ledger's disk is slow at {names}.", "Stop what else uses it, or give it a quicker one."),
    "slow_store": ("The disk is slow at {names}.", "Stop what else uses it, or drain that store."),
    "store_lags": (
        "A store completes transfers far later than the others, so they go elsewhere: {names}.",
        "Check its network and its disk. It gets its share again once it keeps up.",
    ),
    "worker_lags": ("Rows were taken from {worker} for a silence that has ended.", "Check the network and the load."),
    "slow_link": ("A link is slow: {names}.", "Check its cards, cables and switches, and what else uses it."),
    "repairing": (
        "Some data may be on one machine only, while copies are checked and made again.",
        "Stop no store until that is done.",
    ),
    "no_room_for_third_copies": (
        "Data of {scan} has only two copies, since the running stores lack the room for all third copies.",
        "Delete or archive scans, or add stores. To do without third copies, set ended_copies = 2.",
    ),
    "store_full": ("Under a tenth of the space is free on {store}.", "Delete or archive scans, or add stores."),
    "archiving_held_up": (
        "Archiving is held up. {names}",
        "See that every store of the tier has the archive mounted, with room.",
    ),
    "deletions_held_up": ("Deleted scans stay in the archive. {names}", "Until then they take room there."),
    "unconfirmed_deletions": (
        "Data of {scan} is kept, since the ledger recorded the deletion without the store or archive that has it.",
        "If the ledger may be a trial's, put the right one back. Otherwise run `slicefarm confirm-deletions`.",
    ),
    "unknown_scans": (
        "The ledger knows no scan for {folder} in the archive or the stores' blobs/, as after it was restored.",
        "They may be someone's only copy. Put the newer ledger back, run `slicefarm rebuild`, or move {them} away.",
    ),
    "scan_failed": ("Reconstruction failed for {scan} in the last hour.", "A scan's status says why."),
    "overloaded": (
        "For lack of capacity, {scan} could not be accepted in the last hour.",
        "The list of scans says what was short.",
    ),
    "other_version": (
        "New scans cannot use {worker}, whose engine is not the one that they get.",
        "Install the same version everywhere.",
    ),
    "shared_name": ("Several running workers go by the name {names}.", "Restart each with a --name of its own."),
}


def alarms_for(found: Mapping[str, Collection[str]]) -> list[Alarm]:
    """`found` has the names that each code is about. A code without any is not raised."""
    return [
        Alarm(code, "alarm" if code in _ALARMS else "warning", *(text.format_map(Names(names)) for text in texts))
        for code, texts in (_ALARMS | _WARNINGS).items()
        if (names := found.get(code))
    ]


class Names(dict[str, str]):
    """Fills `{scan}` with "2 scans (a, b)", likewise any other noun, `{names}` with "a, b", and `{them}`."""

    def __init__(self, names: Collection[str]) -> None:
        self._count = len(names)
        super().__init__(them="them" if len(names) > 1 else "it")
        self.update(names=", ".join(itertools.islice(names, _NAMED)) + ", ..." * (len(names) > _NAMED))

    def __missing__(self, noun: str) -> str:
        return f"{self._count:,} {noun}{'s' * (self._count > 1)} ({self['names']})"
