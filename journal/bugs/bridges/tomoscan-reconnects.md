# A reconnection to tomoscan stalled a sound scan

It was on a list of untested leads, and `test_a_scan_goes_on_after_a_reconnection_only_if_the_stamp_of_its_start_is_the_same` reproduces it.

After any loss of the connection, `StartScan` counted as a new start. So the scan's closing flats were set aside, and so was a scan that began during the loss. The loss of any other variable went unnoticed, and its old value stayed in use.

For 10 s a lost channel now counts as a stalled one, and frames wait for its word. If `StartScan` returns with the same time stamp, its record was not written meanwhile, and the scan goes on.
With another stamp, or none, it is a new start as before. A needed variable that stays away begins no scan. The cost is that up to 10 s of frames are held, live view included. ([It is now 15 s](pva-name-server-reconnects-late.md).)

From outside, `chaos_pva` cut tomoscan's connection or paused the bridge at a random moment of each of 24 scans, with a stand-in that stamps its variables. All were complete and right.

A model testing that fix from outside then showed, with `no_live_view_scan_set_aside_as_live_view`, that a loss of 12 s still set a step scan aside. The same stamp now resumes a running scan after a loss of any length.
