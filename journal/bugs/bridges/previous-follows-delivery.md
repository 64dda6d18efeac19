# A bridge's `previous` lent another scan's flats

Found by a model testing the clients from outside, with `previous_is_another_scan_after_a_wait`, `previous_is_another_scan_after_deliver` and
`previous_darks_strand_scans_of_another_size`.

## How it showed

After one scan had waited for room, scans were complete with flats of another energy, and the bridge exited 0. A kept first scan got a later scan's flats, although `deliver`
named others. After a change of the detector's region, `--darks-from previous` kept every scan in the spool. A cancelled scan, or one without its closing flats, lent nothing, so its retake got older flats.

## The cause

The spool noted a lender when it was delivered whole, and a borrower read that note when it was accepted. Neither is when the scans were taken.

## The fix

Each scan gets a number at its first projection. Its `previous` is the latest with a lower number that took such frames, on the cluster or in the spool (`bridges/lenders.py`).
A lender lends the frames that it has. Darks of another size are passed over. Flats are not, since the beam may have changed. The scans in a spool of 0.7.0 are ordered by the times in their names.

A first draft made a borrower wait for a lender in the spool. Then one scan that the cluster never takes would have blocked all later ones, so the frames are copied within the spool instead.

## What it costs

- Copies within the spool take memory, and count in the log's account of frames.
- While the previous scan waits in the spool, `--center-from previous` searches, so slices come later.
- If the newest flats were all lost, scans without flats stay in the spool until new ones are taken. They used to get older ones.
- `deliver --flats-from previous` no longer gives a kept scan the flats of a later one. Name that scan.
- The spool's state has new fields. Release 0.7.0 finds no previous scan in it.

The tests are in `tests/bridges/test_previous.py`.
