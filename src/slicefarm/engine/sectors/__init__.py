"""Slices whose cells are finished, coded and freed while the scan runs. See engine/README.md."""
