# A new leader called nodes down or unknown

A model using the web page saw the first. The rest came from reading each place where the coordinator's interface answers 404, 409 or 410, and from a reviewing model's leads. There were no scripts.

| How it showed | Cause | Fix |
|---|---|---|
| After a takeover every store and worker was listed as down for a second | Only the alarms were held back | So are the names, until the leader has also asked the standbys |
| Draining a worker that was away, or a store that the leader's file still lacked, got 404 | Only nodes that had reported to this leader counted | The roster counts, and such a store gets 503 |
| `retire` said that a dead worker did not exist | A new leader does not list it yet | The command waits for the takeover |
| `drain` would call a node empty that a new leader did not list | Absence passed for emptiness | It waits for the takeover, and then fails by name |
| A drain that was undone and asked for again could be called done at once | The last count stayed for up to a second | A change voids the count, and any that is under way |
| A cut-off coordinator said that the cluster had stopped | It cannot tell the two apart | It says both, and names itself |

`no_preview` stays a 409 while no worker runs. Like `not_final`, it tells of the scan just now, and readers ask again.

**Cost.** For the first 2.5 s of a term, health names no node that really is down. `retire` and `drain` wait out that time, and a drain that is asked for again takes up to a second more.

**Tests.** The last ones of `tests/coordinator/test_health.py` and of `tests/web/test_truth.py`.
