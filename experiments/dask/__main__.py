"""Runs the tail benchmark on separate machines with Dask distributed doing the workers' part.

Give every machine this same command, apart from --me. It takes the flags of benchmarks.machines, and is timed and
checked by the same code. The observer's machine also runs Dask's scheduler and the driver, so give it four cores.
Slices are rounded and packed as ours are. With --tolerance 0 they are exact float32, as Dask's users would have them.
Three more ports are used, after the usual five.
"""

from benchmarks.machines.machine import play_part
from experiments.dask.layout import DaskLayout

if __name__ == "__main__":
    play_part(__doc__, DaskLayout)
