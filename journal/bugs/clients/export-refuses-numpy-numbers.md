# An export failed for NumPy's numbers

Found by a model testing the clients from outside.

`export_slices` raised `TypeError` for a NumPy integer in `bin` or `volumes`, because it went into the request, which is written as JSON. `bits` took the same way.
Arrays as a stack's `offsets` or `heights_mm` failed too, where they were tested for truth. All are now turned into Python's numbers first.

`test_numpy_integers_give_the_same_exports` and `test_heights_and_offsets_may_be_arrays` show it.
