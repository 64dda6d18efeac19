"""Runs the tail benchmark on separate machines, whose clocks agree.

Give every machine this same command, apart from --me. Each starts its own nodes and plays its part, and the observer
prints the figures. Afterwards the workers' machines recompute every slice from the seed and compare it with the
published digest, while the senders' machines read every slice and compare its bytes with that digest.
"""

from benchmarks.machines.layout import Layout
from benchmarks.machines.machine import play_part

if __name__ == "__main__":
    play_part(__doc__, Layout)
