"""With this folder on PYTHONPATH, workers and the reference alike compute with the engine that RIVAL_ENGINE names."""

import functools
import os

from experiments.engines.rival import RivalSum
from slicefarm import engine

engine.RunningSum = engine.reference.RunningSum = functools.partial(RivalSum, os.environ["RIVAL_ENGINE"])
