"""With this folder on PYTHONPATH, workers and the reference alike compute with the engine that RIVAL_ENGINE names."""

from experiments.engines.rival import RivalSum
from slicefarm import engine

engine.RunningSum = engine.reference.RunningSum = engine.sweeps.RunningSum = RivalSum
