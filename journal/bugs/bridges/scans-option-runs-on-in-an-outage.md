# `--scans N` took more scans during an outage

A model testing the bridges from outside left this as a lead, and a test then showed it.

**Cause.** It counted delivered scans.

**Fix.** The bridge stops listening once N have ended, and still has any time to deliver them. If waiting cannot deliver one, it now exits with 4.

**Test.** `test_a_bridge_takes_no_more_than_its_scans_during_an_outage`.
