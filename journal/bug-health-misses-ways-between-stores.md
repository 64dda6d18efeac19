# Health misses a node that cannot reach a store

Suspected by a model that read the health's verdict. **It is open.**

**How it shows.** Health is `ok` while a store cannot reach another, or while a store's or a worker's configuration lacks a store. With three stores, stopping the one that both others reach then stops the saving of frames, by the code.

**Cause.** The leader tests only its own way to each store. Reports do not say which stores a node knows or reaches.

**Fix.** None was tried. Stores would have to call each other while idle, and `can_lose` to be worked out from those pairs.

**No bug: a draining store with a dead disk raises no `store_trouble`.** On a real cluster with 60 scans, its file system was shut down just as the drain began.
Within 1.5 s health said `repairing` and `can_lose` was 0, until the last blob had two copies elsewhere. The store's status showed the error throughout, and the drain ended. The manual now says so.

**Tests.** `test_health_warns_of_a_store_that_cannot_reach_another` and `test_health_warns_of_a_node_whose_configuration_lacks_a_store` are expected to fail.
