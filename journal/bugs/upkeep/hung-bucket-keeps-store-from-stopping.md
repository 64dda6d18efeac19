# A hung bucket kept a store from stopping

Found by a model testing the archive from outside, with `hung_bucket_keeps_store_from_stopping`. It took 36 s, where 10 are promised.

Python joins the threads of every pool as it exits. The archive alone has five pools, and a hung disk would do the same to others. So none was replaced: any node now exits 2 s after it has closed what it keeps, whatever its threads do.

`test_a_store_stops_while_the_bucket_hangs` shows it.
