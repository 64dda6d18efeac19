# Repeating work only for those who have stopped

## Problem

Near a limit, 0.5.0 answered waiting with more work. On 16 workers a third of all updates were repeated. Turning backups off did not end
the collapse on 256 workers, so there was more than one such loop.

| Loop | What it did | Now |
|---|---|---|
| A report 0.35 s late | Opened two more TLS connections to the leader, and closed the first | One connection to each coordinator, on which calls are numbered. A slow leader is asked once |
| A slow transfer | Was sent to another store too, however many were slow | Such hedges have a budget of 1% of the answers, unless the store is down |
| A slow worker | Was judged against all busy workers, whatever their scans, so waiting behind an earlier scan looked like slowness | It is judged against its peers on that scan, and only while it has a window. At most one in 16 is late at a time |

Together with [teams](teams.md) and [windows](windows.md), the four beamlines repeated 0.7 and 0.9% of their updates at full size, and the Kestrel scan on 16 workers none.
The three changes were not measured apart.

## Options

| Question | Option | Verdict |
|---|---|---|
| Calls to the leader | [A transport of their own](crowd.md#lines-instead-of-requests), as in 0.5.0 | Removed. The ledger's transport already did the job, so it is now written once |
| A connection that has gone silent | Replace it after each timeout | That is the loop above |
| | `TCP_USER_TIMEOUT` of 1.5 s, and 15 s without any answer | **Chosen.** The first finds a partition, and the second a proxy that acknowledges and passes nothing on |
| Whom to compare a worker with | All that have work, as in 0.5.0 | Unlike scans wait for unlike things |
| | Those now on the scan | Two stuck workers that were left with a scan's last rows excused each other |
| | All who have worked on the scan | **Chosen** |

## What is left

A paused store holds up all of a worker's transfers, and a worker alone on its scan has no peers. So lateness grows at a quarter of the rate while stores are
busy or one has just gone silent. The last workers of a scan that waited for the link are still sometimes backed up with no fault.
