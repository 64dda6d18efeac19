"""A cluster of real processes on this machine, and the means to hurt it."""
