# The warning of overload and the list of refusals were untrue

Found by two models using the web page. There were no scripts.

**How it showed.** One scan that could never fit raised a warning for an hour. An invalid request under the same name ended a true one. Another group's invalid requests pushed a 429 off the list without a word. A 409 stayed after the right request had passed.

**Cause.** All refusals were alike to the logbook, and only a new scan removed one. Admission also said that waiting may help a scan that is larger than the stores' disks.

**Fix.** Only a 429 for which waiting may help is overload. No other kind replaces it or pushes it out, and the list counts what it leaves out. Any request that succeeds clears its name. A scan that empty stores could not hold is told not to wait.

**Cost.** While a name has such a 429, the list does not show its later invalid requests.

**Tests.** `tests/system/test_refusals.py` and `tests/coordinator/test_health.py`.
