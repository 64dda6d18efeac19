# A running series' older segments waited ten minutes for repair

A segment ends as soon as it is full, and the auditor gave every ended scan a silent store's grace. So most of a running series had one copy for ten minutes,
while a running scan got its second after 3 s. The segments that a re-run was reading waited too, since a re-run names only the series.

A segment now goes by its series, both for the grace and for the room that its repair may take. It also passes the old scans that the same survey finds.

Dropping the grace altogether would have been one line. But with three copies, each reboot would then copy a store's whole share of a series that may be a day long, and rewrite every manifest.
So only data that is down to one copy skips the grace.

## A scan with no manifest

Its audit had been given retries by reading alone. A story in `tests/coordinator/test_lone_copies.py` shows that they were needed, and that they were not enough:
a retry was queued as a mere audit, so `repairs_pending` fell to 0 while a frame had one copy. That audit now ends by the same rule as any other.
