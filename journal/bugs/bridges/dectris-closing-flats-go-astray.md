# A Dectris scan's closing flats went to the next scan

A model testing the bridges from outside left this as a lead, and a test then showed it.

**How it showed.** After a test exposure that was marked invalid, or if they came in several short series, the scan lacked its closing flats.

**Cause.** They were due in exactly one series, with the next id.

**Fix.** An invalid series takes no place in the order, as among leading flats. Marked series add up to the given count, if each fits in what is left of it.

**Cost.** A scan with fewer closing flats than `--flats` says ends only at the next series, or after `--silence-s`.

**Tests.** The two on closing flats in `tests/bridges/test_stranding.py`.
