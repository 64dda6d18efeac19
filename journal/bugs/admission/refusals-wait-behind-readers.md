# On crowded cores, a refusal waited behind its group's readers

**Found by** the [outside record](../../outside-record.md), whose refusals took 2 s. A model found a cause in the history of a fourfold rush. **It is only partly fixed.**

**How it showed.** With 14 nodes on four cores, 38 of 312 declarations took over 1 s. The stores answered in 0.2 s meanwhile, and all that went to the leader took 2 s.

**Cause.** A coordinator serves a group's requests in their order. That group also asked for 200 slices and previews a second, which was more than the leader could answer.

**Fix.** A group's `PUT`s have a part of each turn to themselves. In one more run, 8 of 304 took over 1 s, and the earlier scans' delay was 2.3 s in place of 4.2. The machine's other load was not the same.

**Left.** The slowest refusal still took 3.1 s, for a reason that is not known.

**Cost.** A group that floods a coordinator with both kinds of request gets two parts.

**Test.** `test_a_declaration_does_not_wait_behind_the_readers_of_its_group`.
