# A bridge never learnt of stores that were replaced in mid-scan

A model testing the clients from outside named it as a lead, from reading the code. A client keeps the ingest URLs that it got when it opened a scan. If all of those stores were gone,
the bridge tried them for ever, and every later scan waited too.

After a round of attempts without a saved frame, the bridge now opens the scan again, which names the present stores. The cost is two requests every 5 s during an outage.
The test is `test_a_scan_goes_on_although_every_store_that_it_began_with_is_gone`. It hands the client a dead URL; no real store was replaced.
