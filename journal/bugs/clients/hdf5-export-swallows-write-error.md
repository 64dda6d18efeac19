# An HDF5 export lost a write error, or crashed on it

Found by a model testing the exports from outside. Its scripts were `hdf5_export_swallows_write_error` and `hdf5_export_crashes_on_full_disk`.

**How it showed.** After one failed write, an export was handed over with a centre of 0, and the next run vouched for it. On a full disk the process died of SIGSEGV.

**Cause.** HDF5 writes small datasets as they are closed, and h5py can only print an error there.

**Fix.** The library never sees an error in writing. `hdf5_in` gives it a file object that keeps the first one, and raises that once the file is closed.
Exported frames and `simulate --out` go the same way.

**Cost.** HDF5's writes pass through a Python object, and an error is told only when the file is closed. The time was not measured by itself.

**Test.** `test_an_hdf5_export_whose_metadata_does_not_fit_fails_in_one_line`, in `tests/export/test_resuming.py`.
