# A sweep was made without its closing flats

**Found by** a model testing wide scans from outside (`sweep_drops_closing_flats`).

**How it showed.** A full turn had phase retrieval, closing flats and an axis just over 2% off the middle. Some slices of its sweep were 5 to 7% off what their centres give.

**Cause.** `Sums` chose sectors by the centre nearest to the middle, but gave the sum the settings of the sweep's middle centre. Those are not summed in sectors, and so have no late flats.

**Fix.** Every sum gets the settings that chose its kind, at the sweep's width.

**Cost.** None. Slices that were right keep their bytes.

**Test.** `test_a_sweep_has_its_closing_flats_though_only_some_of_its_centres_go_in_sectors` in `tests/worker/test_same_bytes_as_reconstruct.py`.
