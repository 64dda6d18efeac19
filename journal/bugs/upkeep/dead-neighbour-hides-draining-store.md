# A dead store hides another on its machine

Found by models testing drains from outside, and by a test that failed now and then. Scripts: `dead_neighbour_hides_draining_store`, `drain_beside_a_refusing_neighbour`.

**How it showed.** Two of three stores share a machine. One of those is dead or full, and the other draining. The third refused about half of the frames, with 503.

**Cause.** A writer chose one store of each machine before it asked any, so the other was never tried within a request. That needs no drain, but a drain
made it last: the leader's orders list a draining store among those that are down, so it tied with the dead one. The leader wrote manifests in the same way.

**Failed attempts.** Two changes of the ranking each only moved the refusals to another case.

**Fix.** The `Hedger` gets all stores, and counts one answer for each machine. A store's neighbour is asked at once if it refuses. If it is silent, other machines go first,
since the silence may be the machine's. A draining store ranks before a dead one. Two silent stores can time out in turns, so a write asks nobody again after 60 s.
A worker still picks a pair for early layers beforehand, since the slice goes whole if that fails.

The scripts now get 20 of 20 frames saved, also with a paused store, and 60 of 60. `slow_peer_keeps_drain_going` still ends its drain, in 9 s.

**Cost.** A hedge can leave a spare copy on a machine that has one, until the scan is tidied. If the only other machine is cut off and has two stores,
a frame waits for its timeout, as it does with three machines.

**Tests.** In `tests/store/test_drains.py`, `test_one_request_succeeds_whenever_two_unsealed_stores_on_different_machines_take_it` goes through every order and state of four stores.
See also the tests beside it, the last three of `tests/net/test_hedging.py`, and `test_a_manifest_goes_to_two_machines_although_one_store_of_a_machine_is_full`.
