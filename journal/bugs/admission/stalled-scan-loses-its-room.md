# A stalled scan lost its room on the stores, and stranded a later scan

Found by a model testing the core from outside. Script: `early_scan_loses_its_room.py`. It is in 0.7.0 too.

**How it showed.** The stores had room for one scan. It was declared 20 s before its first frame, and stalled. A second was accepted meanwhile.
Both then sent, the stores filled, and neither could finish until someone freed space.

**Cause.** Admission added up the unwritten bytes of the scans in its forecasts. Those leave out stalled scans, and running ones that are blocked or fit no worker. But each of them may go on, and is not admitted again.

**Fix.** `Reservations` counts every running scan, and a stalled one for ten minutes or until it ends. The script's second scan now gets 429, and the first completes.
The refusal says how much is kept for stalled scans. It names none, since they may be another group's.

**Cost.** On nearly full stores, an abandoned scan can have others refused for ten minutes, and a blocked one for as long as it runs. Cancelling it ends that at once.

**What 0.8.0 left open.** A scan that resumes after more than ten minutes, or that was stalled at a takeover, can still fill a later one's room. These ways were weighed, and not built:

- Keeping the room for good lets abandoned scans lock all others out.
- Admitting a resumed scan again comes too late, since stores save its frames without asking the leader. It would also refuse frames of an accepted scan.
- A new leader does not load stalled scans, so that thousands do not slow a takeover. It would need a record of the reservations in the ledger, and of their age without a common clock.

Repairs of ended scans do not wait for a stalled scan's room. A second copy of saved data matters more.

**The second fix, in 0.9.0,** keeps the room until the scan ends. A stalled scan's header has what it has still to write, and its group's totals add those up, so a new leader loads no stalled scan for it.
Without a timer, no age has to be kept. Abandoned scans can now keep others out until they are cancelled, but that is a refusal which says what to do. The timer's fault stranded two accepted scans.

**Tests.** `tests/coordinator/test_reservations.py`.
