# A moved store's old process went on acknowledging frames

Found by a model that tested the stores from outside. Script: `copies/moved_stores_old_self_takes_frames`.

**How it showed.** A frozen store was replaced on another machine, and then woke. It kept copies on a disk that nobody asked, so one lost disk lost frames.

**Cause.** The leader and the ledger knew a store by its name alone.

**Fix.** Telling the old process is not enough, since it may be cut off, or paused between its write and its commit. So may a peer that wrote to it.

- A frame's commit expects the ledger's members to be those that it has read. It is refused unless, by those, its holders are on two machines and still
  where their copies were written.
- A store that learns of its own move writes nothing more to its disk. It passes frames on to two others.
- The leader does not take its reports for the member's, and health names it in `moved_store_runs`.

A slice that was written before the move and is reported after it names the store, as after the loss of a disk. The audit at its scan's end mends that.

**Cost.** Each commit carries the `members` value, which is empty until a node joins or leaves. Frames under way to a store that moves get 503.

**Tests.** `tests/store/test_moves.py`, and the last in `tests/coordinator/test_moves.py`.
