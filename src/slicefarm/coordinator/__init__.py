"""The coordinator. `core` decides, with no I/O and no clock; the modules here listen, wait and write."""
