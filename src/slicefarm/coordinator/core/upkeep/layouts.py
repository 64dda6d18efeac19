"""A scan's layout: a digest of all that a plan of repairs depends on, besides the records."""

from collections.abc import Container, Mapping

from slicefarm.blobs.protocol import UNREADABLE, summary_of
from slicefarm.model.membership import Membership
from slicefarm.model.records import Header


def layout_of(summaries: Mapping[str, str], stores: Membership, ended: bool, draining: Container[str] = ()) -> str:
    """`summaries` has one for each store that answered. Copies may share a rack only while no other is in use."""
    in_use = (stores[name] for name, summary in summaries.items() if summary or name not in draining)
    facts, racks = [str(ended)], {store.rack for store in in_use if store.zone == "tier"} - {None}
    for name, summary in summaries.items():
        if summary:
            where = filter(None, (name, stores.machine_of(name), stores[name].zone, stores[name].rack))
            facts.append(f"{'@'.join(where)}={summary}")
    return summary_of(facts + ["one rack"] * (len(racks) == 1) + ["three copies"] * (stores.copies(ended) == 3))[:16]


def has_layout(
    header: Header, answers: Mapping[str, Mapping[str, str]], stores: Membership, draining: Container[str] = ()
) -> bool:
    """By these stores' summaries. One that ran out of time has left out the last scans, and those do not match."""
    summaries = {store: answer.get(header.id, "unknown") for store, answer in answers.items()}
    readable = {store: summary for store, summary in summaries.items() if summary != UNREADABLE}
    return header.layout == layout_of(readable, stores, header.ended, draining)
