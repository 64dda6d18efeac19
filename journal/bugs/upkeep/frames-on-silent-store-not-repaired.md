# Frames of a running scan kept one copy while repair was said to be over

Scripts: `record/frames_on_silent_store_not_repaired`, `stores/late_commit_keeps_one_copy`, `stores/resent_frame_of_running_scan`,
`record/draining_dead_store_says_all_is_well`. Found by two models testing 0.7.0 from outside: one checked a record of clients' requests, and one tested the stores.

## How it showed

- A store that was cut off from the leader went on taking frames, and then died. `repairs_pending` was 0, and the next disk lost 8 of 500 frames.
- A frame waited for one disk while the other store came back empty. It got 201, `ready` passed, and it had one copy.
- Both holders of a frame were down. Its resend got 200, but the scan never completed.
- Draining a dead store was answered with "All is well", before any repair.

## Cause

A running scan was audited when a store came or went, and never otherwise. A record or a copy that came after that audit was seen by nobody.
The last case was a gap of up to 0.1 s between the end of a store's grace and the reconciliation that follows it.

## Fix

- `Watcher` lists each running scan on the stores, and asks for a repair if any record's holder lacks it. It asks for an audit of one with a reported loss too.
  It changes nothing itself, so a sound scan gets no audit, no drops and no `audits_pending`.
- A record that names a store which was given up on is a pending repair at once.
- A repair that waits for a store stays counted until the next reconciliation begins.
- The pass every six hours is gone.

## Rejected

Counting every new record on a restarted store as a pending repair is exact, but `ready` would then wait for the end of every running scan.
An exact and cheap rule needs each store's boot in each record. So after a store has started, the watcher looks about every half second for 90 s instead.
A frame that is committed with a stale copy can therefore be uncounted for that long, or for up to 20 s with very many running scans.

## Cost

One listing of each running scan on each store every 5 to 20 s, in a fiftieth of the time, or a fifth after a store's start. Its effect on tails was not measured.

## Tests

The first five of `tests/coordinator/test_upkeep.py`.

## A run of the checker that lost frames

Seed 1 lost frames once after this change, at a load of over 100 on 32 cores. The checker gave a second store an old disk 4 s after an emptied one had started, while copies to that were under way.
The last obstacle that it recorded was that the emptied store was not healthy. It never recorded a pending repair. Its wait ended once 1.3 s had passed since the last obstacle, whether or not
it had had any answer since, and its event loop was then pausing for up to half a second at a time. That is the likely cause, but it is not proven, since those answers are not recorded.
The wait now also needs an answer that says that nothing is pending (`tests/checker/test_waiting_for_repair.py`).
