"""Letting workers fetch a scan's or a volume's last frames while their copies and records are still being made."""

from slicefarm.blobs.sending import Frame
from slicefarm.model.messages.stores import PendingFrames
from slicefarm.model.records import Record, blob_name
from slicefarm.model.segments import outer_id
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.heartbeat import Outbox


def tell_pending(
    store: str, recent: RecentFrames, outbox: Outbox, home: str, frames: list[Frame], acquisition: str | None
) -> None:
    """They have been checked, and are for this scan or segment."""
    is_wanted = (scan_id := outer_id(home)) in outbox.ending
    if is_wanted and recent.keep(home, {blob_name(it.slot, it.digest): it.blob for it in frames}):
        records = {it.slot: Record(it.digest, (store,), angle_deg=it.angle_deg) for it in reversed(frames)}
        outbox.frames_pending(PendingFrames(scan_id, records, acquisition))
