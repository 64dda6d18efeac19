# A slice was published with one copy on a moved store's old disk

The fix of [a moved store's old self](moved-stores-old-self.md) left this open.

**How it showed.** A worker saved a slice, one of its stores joined elsewhere on a new disk, and the leader then published it. It had one copy until the next audit.

**Cause.** A result names its stores, and not where they were.

**Fix.** It now has the digest of the members that its worker knew when it began to save. The leader has it saved again if that is not the present one, and a holder has ever moved.
So it does for 3 s after a move, since the store that wrote the second copy may hear of it a second later. Only that rule covers workers of 0.9.0.

Asking the new disk for each such slice would have it unpack them all within the tail.

**Cost.** Slices on a store that has just moved wait for up to 3 s.

**Test.** `test_a_slice_that_was_saved_before_its_store_moved_is_saved_again` in `tests/coordinator/test_moves.py`.
