"""Histories of what groups and operators do with a scan: read it back, re-run it, archive it, share the cluster."""

from msgspec.structs import replace

from checker.history import NOBODY, Archived, Audit, Declared, Drained, Reference, Remains
from slicefarm.model.recipe import Rerun, Sweep
from tests.checker.histories import BLOBS, COPIES, FEED, audited, call, cancelled, fault, good, put, read, status

RERUN = {"rerun_of": "g/s"}
FOLDER = Archived("g/s", {blob: blob for blob in BLOBS})
SWEEP = Rerun(sweep=Sweep(row=0, centers=(3, 4)))
LOST = ["projections/1"]


def frame(at_s, name, status=200, pixels="true"):
    return call(at_s, "frame", status, frame=name, pixels=pixels)


def searched(**changes):
    found = {
        "complete": status(30, "complete", final=2, marks={"center": 3.5}),
        "reference": Reference(scan="g/s", rows=["pixels-0", "pixels-1"], center=3.5),
    }
    return good(**found | changes)


def again(at_s, state, final=0, marks=RERUN, **facts):
    return status(at_s, state, final=final, marks=marks, scan="g/r", **facts)


def rerun(marks=RERUN, asked=None, lacks=(), **changes):
    """A re-run that is asked for at 40 s and complete at 50 s."""
    entries = {
        "asked": Declared(scan="g/r", rows=2, frames=[], source="g/s", asked=asked or Rerun(), lacks=list(lacks)),
        "accepted": again(40, "reconstructing", marks=marks, action="open"),
        "done": again(50, "complete", 2, marks),
        "its_feed": call(51, "publications", scan="g/r", publications=FEED),
        "its_row_0": read(52, 0, scan="g/r", pixels="other-0"),
        "its_row_1": read(52, 1, scan="g/r", pixels="other-1"),
        "its_reference": Reference(scan="g/r", rows=["other-0", "other-1"]),
    }
    return good(**entries | changes)


def incomplete(marks=RERUN | {"incomplete": True}, allowed=True, **changes):
    """The source never gets its last frame, and is cancelled at 23 s."""
    source = dict.fromkeys(["last", "row_0", "row_1", "feed"]) | {
        "cancel": call(23, "cancel"),
        "complete": status(30, "cancelled", saved=2, missing={"projections": [1]}),
    }
    return rerun(marks, Rerun(incomplete=allowed), LOST, **source | changes)


def never_made(**changes):
    asked = Declared(scan="g/r", rows=2, frames=[], source="g/s", asked=Rerun(), optional=True)
    return good(asked=asked, gone=call(40, "open", 410, scan="g/r"), **changes)


def archive(at_s, state, **facts):
    return status(at_s, "complete", final=2, marks={"archive": state}, **facts)


def archived(copies=(), folders=(FOLDER,), **changes):
    steps = {"archive": archive(33, "asked", action="archive"), "done": archive(35, "done")}
    return good(**steps | {"audit": Audit(at_s=40, copies=list(copies), archive=list(folders))} | changes)


def revoked(**changes):
    steps = {"issue": call(0, "issue", 201, scan="", subject="g/t"), "revoke": revoke(40)}
    return good(**steps | changes)


def revoke(at_s, status=200):
    return call(at_s, "revoke", status, lasting_s=2, scan="", subject="g/t")


def trespass(status, code="", token="h/t"):
    return call(5, "trespass", status, scan="", token=token, code=code)


def listing(at_s, names, token="g/t", **facts):
    return call(at_s, "list", scan="", token=token, listed=names, **facts)


def refusal(at_s, scan, resource):
    return call(at_s, "open", 429, scan=scan, code="overloaded", resource=resource, retry_after=True)


def hoarding(count, resource="share"):
    history = good()
    for number in range(count + 1):
        name = f"h/{number}"
        history.add(Declared(scan=name, rows=1, frames=["flats/0"], optional=True, hoarded=True))
        history.add(call(5, "open", 201, scan=name) if number < count else refusal(6, name, resource))
        history.add(call(9, "delete", 200 if number < count else 404, scan=name))
    return history


def drain(at_s, action="drain", status=200):
    return call(at_s, action, status, scan="", subject="w")


def nodes(at_s, draining, leases=()):
    return call(at_s, "cluster", scan="", draining={"w": draining}, leases={"w": list(leases)})


def drained(copies, done=True):
    return good(a=Drained(store="c", at_s=40, done=done, copies=copies))


GOOD = {
    "a frame is read back": good(a=frame(4, "flats/0"), b=frame(5, "projections/1", 409)),
    "a frame of unknown outcome is read": good(last=put(20, "projections/1", status=None), a=frame(21, LOST[0])),
    "a centre is found": searched(a=call(33, "recipe", center=3.5)),
    "a re-run": rerun(),
    "a sweep": rerun(RERUN | {"is_sweep": True}, SWEEP),
    "a re-run comes too early": rerun(a=call(19, "open", 409, scan="g/r", code="frames_missing")),
    "an incomplete re-run": incomplete(a=call(53, "recipe", scan="g/r", lacks=LOST)),
    "a source is deleted after its re-run": rerun(
        a=call(45, "delete", 409, code="in_use"), b=call(49, "delete"), done=again(50, "complete", 2, saved=0)
    ),
    "a deletion beats a re-run": never_made(a=call(40, "delete")),
    "archived": archived(a=read(36, 0)),
    "deleted from the archive": archived(folders=[], a=call(36, "delete")),
    "no archive": good(a=call(33, "archive", 409, code="no_archive")),
    "a token ends during its revocation": revoked(
        a=read(41, 0, token="g/t"),
        b=call(41, "slice", 401, row=0, token="g/t"),
        c=call(43, "status", 503, token="g/t"),
        d=call(43, "issue", 410, scan="", subject="g/t"),
    ),
    "strangers are turned away": good(a=trespass(403, "forbidden"), b=trespass(401, "unauthorized", NOBODY)),
    "lists": good(a=listing(0.5, []), b=listing(2, ["g/s"]), c=listing(2, [], "h/t"), d=listing(2, [], more=True)),
    "a group is held to its share": hoarding(100),
    "a worker finishes its rows while draining": good(a=drain(2), b=nodes(3, True, ["g/s"])),
    "a drain of unknown outcome lands late": good(a=drain(2, status=None), b=drain(5, "undrain"), c=nodes(7, True)),
    "a store was emptied": drained(COPIES),
}

BAD = [
    ("frames_read_back", good(a=frame(4, "flats/0", pixels="flipped"))),
    ("frames_read_back", good(a=put(3, "flats/0", "rival", 409), b=frame(4, "flats/0", pixels="rival"))),
    ("frames_read_back", good(a=frame(2.2, "flats/0", 409), b=frame(9, "flats/0"))),
    ("frames_read_back", good(a=frame(5, "projections/1"))),
    ("frames_read_back", good(a=frame(40, "flats/0", 503))),
    ("one_center", searched(a=call(33, "recipe", center=4.0))),
    ("one_center", searched(a=status(21, "reconstructing", marks={"center": 4.0}))),
    ("one_center", searched(a=call(33, "recipe"))),
    ("one_center", searched(complete=status(30, "complete", final=2, marks={"center": 4.0}))),
    ("right_bytes", rerun(its_row_0=read(52, 0, scan="g/r"))),
    ("right_bytes", rerun(a=read(53, 0, pixels="other-0"))),
    ("everything_finishes", rerun(done=None)),
    ("never_backwards", rerun(a=call(49, "delete"))),
    ("never_backwards", rerun(done=again(50, "complete", 2, saved=0))),
    ("final_only_when_whole", incomplete(a=read(53, 0))),
    ("documented_answers", rerun(a=call(53, "reopen", 200, scan="g/r"))),
    ("documented_answers", good(a=call(33, "delete", 409, code="conflict"))),
    ("reruns_marked", rerun(marks={})),
    ("reruns_marked", rerun(asked=SWEEP)),
    ("reruns_marked", incomplete(marks=RERUN)),
    ("reruns_marked", incomplete(a=call(53, "recipe", scan="g/r"))),
    ("reruns_marked", good(a=status(33, "complete", final=2, marks={"incomplete": True}))),
    ("reruns_admitted", good(a=call(0, "open", 409))),
    ("reruns_admitted", rerun(a=call(23, "open", 409, scan="g/r"))),
    ("reruns_admitted", rerun(a=call(39, "open", 404, scan="g/r"))),
    ("reruns_admitted", incomplete(a=call(39, "open", 409, scan="g/r"))),
    ("reruns_admitted", incomplete(allowed=False)),
    ("reruns_admitted", never_made()),
    ("source_in_use", good(a=call(33, "delete", 409))),
    ("source_in_use", rerun(a=call(55, "delete", 409))),
    ("source_in_use", rerun(a=call(45, "delete"), b=again(46, "reconstructing"))),
    ("archiving_lasts", archived(done=archive(35, "asked"))),
    ("archiving_lasts", archived(a=archive(34, None))),
    ("archiving_lasts", archived(a=archive(36, "asked"))),
    ("archiving_lasts", good(a=status(6, "acquiring", saved=2, marks={"archive": "done"}))),
    ("archiving_lasts", cancelled(a=call(33, "archive", 409, code="not_ended"))),
    ("seen_stays", archived(a=call(36, "slice", 404, row=0))),
    ("no_orphans", archived(COPIES)),
    ("archive_matches", archived(folders=[])),
    ("archive_matches", archived(folders=[replace(FOLDER, files={BLOBS[0]: "x"})])),
    ("archive_matches", archived(a=call(36, "delete"))),
    ("archive_matches", good(audit=Audit(at_s=40, copies=COPIES, archive=[FOLDER]))),
    ("two_copies", audited([])),
    ("rollback_removes_nothing", archived(a=Remains(copies=[]))),
    ("drained_store_can_go", drained(COPIES[1:])),
    ("drained_store_can_go", drained(COPIES, done=False)),
    ("draining_lasts", good(a=drain(2), b=nodes(3, False))),
    ("draining_lasts", good(a=drain(2), b=drain(3, "undrain"), c=nodes(4, True))),
    ("draining_lasts", good(a=drain(0.5), b=nodes(3, True, ["g/s"]))),
    ("draining_lasts", good(a=drain(2, status=500))),
    ("draining_lasts", good(a=call(3, "cluster", 500, scan=""))),
    ("draining_lasts", good(a=call(3, "cluster", scan="", malformed="no workers"))),
    ("groups_private", good(a=trespass(200))),
    ("groups_private", good(a=trespass(404, "unknown_scan"))),
    ("groups_private", good(a=trespass(403, "forbidden", NOBODY))),
    ("groups_private", good(a=listing(2, ["g/s"], "h/t"))),
    ("groups_private", good(a=listing(2, [], "h/t", refused=["g/big"]))),
    ("tokens_work", revoked(a=call(35, "status", 401, token="g/t"))),
    ("tokens_work", good(a=call(35, "follow", 403, scan="", token="g/t"))),
    ("tokens_work", good(a=call(35, "follow", 500, scan="", token="g/t"))),
    ("tokens_work", revoked(a=revoke(45, 404))),
    ("revocation_lasts", revoked(a=read(42.1, 0, token="g/t"))),
    ("revocation_lasts", revoked(a=call(90, "follow", scan="", token="g/t"))),
    ("revocation_lasts", revoked(a=call(90, "issue", 201, scan="", subject="g/t"))),
    (
        "revocation_lasts",
        revoked(revoke=revoke(6), a=status(6, "acquiring", saved=2, token="g/t", wait_s=3, lasting_s=3)),
    ),
    ("revocation_lasts", revoked(revoke=revoke(40, 503))),
    ("true_lists", good(a=listing(2, []))),
    ("true_lists", good(a=listing(2, [], ""))),
    ("true_lists", good(a=listing(2, ["g/s", "g/s"]))),
    ("true_lists", good(a=call(33, "delete"), b=listing(34, ["g/s"]))),
    ("fair_shares", hoarding(101)),
    ("fair_shares", hoarding(100, "scans")),
    ("fair_shares", good(a=refusal(0, "g/s", "share"))),
    ("quick_takeover", good(a=fault("kill", 28, 34), b=status(32, "complete", final=2, token="g/t"))),
]
