# Two `simulate`s with other seeds could complete a scan as a mixture

Known W10, admitted in the manual. It had no script.

**Cause.** A sender that joins a scan resends one saved frame to compare seeds. Senders that start together find none saved, and if their
shares do not overlap, no slot ever gets two contents.

**Fix.** Every sender begins with the first dark, or without darks the first projection. One seed wins the slot, and the other is refused having added
nothing. The next frames wait for that one acknowledgement, though their clock does not.

The first attempt took the first frame of the sender's schedule. A model testing that change showed that it differs between senders
with no darks, if only one has `--flats-last` (`two_seeds_mix_with_flats_last`).

Two `submit`s that resume together never complete a mixture: both are refused, and the files still exist. `docs/files.md` says so.

**Cost.** Each sender sends one more frame, and waits for its acknowledgement before the next.

**Test.** The last of `tests/detector/test_one_name.py`.
