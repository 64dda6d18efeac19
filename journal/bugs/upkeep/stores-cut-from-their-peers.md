# Two stores that reach no other store can hold a scan for minutes

Found by a model testing the core from outside. Script: `store_cut_from_its_peers.py`. It is in 0.7.0 too. It breaks no promise, so it is a limit in [the manual](../../../src/slicefarm/coordinator/README.md#scheduling).

**How it showed.** Two of four stores lost all other stores just before a scan's last frames, but still reached the leader and the workers. Behind a link of 10 MB/s, tails were from 21 s to over 150.
They were under 5 s when the same two lost every node, and under 7 s with one such store.

**Likely cause.** Such a store counts as up, takes a slice, and waits for its peers without refusing. The worker soon has no hedges left, and avoids it for only 3 s. This was not traced.

**Why no promise is broken.** Nothing is lost or wrong, and health warns with `out_of_reach`. Admission allows for one lost store, and the times under "When one machine fails" for no second fault.
With one such store the deadline was kept. After any other fault, a scan must finish once that has healed, and may miss its deadline.

**Attempt.** The leader told workers to avoid a store whose report reaches no other machine's store, unless that holds for all. Two runs had tails of 13 and 14 s, still with 7 or 8 backups.
The machine was less crowded than for the first runs, so that does not show a gain. Workers also drop the layers on a store that they avoid, so a few missed greetings under load could lengthen a sound scan's tail. It was left out.

**Cost.** None, since no code changed.
