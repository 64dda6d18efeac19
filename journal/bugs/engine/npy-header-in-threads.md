# Reading a picture's header could fail in threads

Found by a fault run, whose checker crashed in `np.load` once in about 80 runs. It was never seen in the product, which made the same calls.

**Cause.** `np.load` parses the header with `ast.literal_eval`. On Python 3.11.7 that raises `SystemError` if two threads are in it during a collection of garbage.
Stores call it in threads for `size=`, and the client for slices that are not rounded.

**Fix.** The header is our own and fixed, so `npy_shape` reads its two numbers directly.

**Cost.** `npy_shape` reads only the header that this project writes.

**Test.** The last of `tests/blobs/test_slices.py`. It injects the error, since the race needs thousands of tries.
