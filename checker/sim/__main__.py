"""What `launch` starts."""

import ctypes
import importlib
import sys

_TP_HASH = 15 * ctypes.sizeof(ctypes.c_void_p)
"""Where a type keeps its hash function."""
_hash_of_none = ctypes.PYFUNCTYPE(ctypes.c_ssize_t, ctypes.c_void_p)(lambda _: 0xFCA86420)

# Python 3.11 hashes None by its address, and so every tuple or frozen record that holds one. Later ones do this.
# It has to change before any other import, since a dictionary would not find its earlier keys.
if sys.version_info < (3, 12):
    ctypes.c_void_p.from_address(id(type(None)) + _TP_HASH).value = ctypes.cast(_hash_of_none, ctypes.c_void_p).value
importlib.import_module("checker.sim.boot").main()
