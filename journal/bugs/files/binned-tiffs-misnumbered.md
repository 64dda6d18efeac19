# TIFFs of a binned scan were numbered by slice

Found by a model testing the clients from outside. Script: `clients/binned_tiffs_misnumbered`.

Rows 60 to 79 with `bin` 2 became `recon_00030` to `recon_00039`, since the name left out the factor that the metadata had. Names now go by detector row.
An export of a binned scan that an earlier release finished has other names, so it is refused as not whole.
A draft that another release began starts again, so that no folder mixes the two.

**Cost.** The files of a binned export have other names, so a script that expects the old ones must change.

**Test.** `test_tiffs_of_a_binned_scan_are_named_by_detector_rows`, in `tests/export/test_vouching.py`.
