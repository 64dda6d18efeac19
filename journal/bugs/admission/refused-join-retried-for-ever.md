# A last layer that was refused was sent again for ever

**Found by** a model that read the worker's code. It was shown in a unit test, and not on a cluster.

**How it showed.** A store answers 422 to `/joins` if the layer is damaged, or if its configuration does not list the peer that the worker names. The worker then sent the same
request again and again, and the slice was never returned.

**Cause.** Only 503s and silence led on to the last choice, which is to send the slice whole. Any other answer was raised into the loop that retries a return.

**Fix.** Any refusal of a join makes the slice go whole, as a refused early layer already did.

**Cost.** A layer that was damaged only on its way now costs the whole slice's bytes.

**Test.** `tests/worker/test_layering.py`.
