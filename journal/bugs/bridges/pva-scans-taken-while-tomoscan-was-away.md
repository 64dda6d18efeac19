# Scans that were taken while tomoscan was out of reach

Found by a model testing the clients and bridges from outside.

A scan that was taken during a short loss of tomoscan's IOC became final with the angles of the scan before. If the camera was lost too, its frames completed the scan that had been running.
A channel that returns shows only its last value. The timeline gave the old run a wide end, and the sequencer trusted that run as if it had been heard.

A run is now *blind* from the break on, unless `StartScan` returns with its old stamp. A blind frame begins no scan, and carries one on only by the rules for a camera without tomoscan.
Ending the run at the break was the other way, but would set aside the rest of a sound scan whose camera was heard all the time.

`tests/bridges/test_blind.py` and `test_no_scan_begins_with_frames_from_while_tomoscan_was_out_of_reach_and_started_or_ended_one` show it.
