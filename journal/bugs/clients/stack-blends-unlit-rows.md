# A stack had dark bands at its seams

Found by a model testing input files from outside, with `stack_blends_unlit_rows`.

If the beam is lower than the detector, the first and last rows give slices of zeros. The blend weighed each scan only by the distance from its end, so 16 slices were up to 32% too low.

Each scan now fades towards its last lit slice, and a slice of zeros anywhere has no weight. The search for the offset leaves them out too.
It costs reading each scan's unlit slices, and its two outer lit ones, in advance. `test_unlit_rows_are_neither_compared_nor_blended` shows it.
