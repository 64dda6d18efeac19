# Requests timed out for a minute after a loss of power

**Found by** [fault runs](../../fault-runs.md#a-hundred-seeds-for-090) on an overloaded machine, in seeds 2, 8 and 33. It was not known whether the cluster or the checker was stuck.

**The experiment.** Seeds 2 and 33 ran together on two cores, on a298c45c. Both broke `everything_finishes` as before. A second client, on a third core, read a slice through
each coordinator once a second. It opened new TLS connections to the coordinator and the store each time. These figures are from 20 to 60 s after the power was back, in one run each.

| | Seed 2 | Seed 33 |
|---|---|---|
| The second client's reads that came within 2 s | 80 of 80 | 80 of 80 |
| The checker's calls with 2 s or more that timed out | 1,036 of 1,543 | 1,031 of 1,609 |
| The checker's main thread ran for | 10% of the time | 10% |
| It waited for a core for | 86% | 88% |

Seed 8, alone on those two cores, kept every promise. Its checker waited for about 40% of that time.

**The cause** is the checker. The cluster answered every read of a client that had a core, while the checker's one event loop never rested. It starts requests at a fixed rate, and each
timeout costs it another handshake. The second client sent no frames, so this does not show how quickly those would have been saved.

**Nothing was changed**, in the product or in the checker's limits. [The manual](../../../checker/README.md) asks for three cores a run.
