"""With this folder on PYTHONPATH, a cluster keeps bricks in place of planes.

PYTHONPATH=$PWD/experiments/bricks:$PWD python -m benchmarks.viewers
"""

import sys

if {"store", "coordinator"}.intersection(sys.orig_argv):
    from experiments.bricks.cache import install

    install()
