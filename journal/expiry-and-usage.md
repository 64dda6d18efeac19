# Expiry and usage

**The problem.** Kestrel adds 8.6 TB a day, and nothing expired. A trial operator also found no totals by group, and could not tell which token had deleted a scan.

## Which clock ages a scan

Deleting cannot be undone, so a leader's wrong clock must never delete early.

| Option | Verdict |
|---|---|
| The wall clock, as `archive_after_s` uses | One bad time server deletes everything |
| The wall clock, ignoring steps within a term | A leader that starts with a wrong clock still does |
| The median of the nodes' clocks | They share a time server |
| Service time: leaders add up their monotonic seconds, and save the sum every 10 s | Kept. A takeover loses up to 10 s, and an outage its length, so scans only go late |

Its cost is that scans from before version 8 age from `finalize`. Their `accepted_at` could shorten that, but only by trusting a wall clock once, and it does not say when they ended.

**A restored ledger forgets a `keep`.** Saving each on the stores, like a deletion, would need another sidecar and its repair. Instead a header names the ledger's epoch in which its `kept` was last right, and any other epoch counts as kept.
A rare restore then leaves old scans on the disks until somebody says otherwise, which is the safe side.
A manifest has no age. The first version gave a rebuilt scan that of the cluster, so `keep --undo` deleted it early, as an outside test found. It now ages from the rebuild.

The leader reads all listed headers for each round, and rests twenty times as long. With expiry on, that list no longer grows, so it has no index of its own.

## Counting computing time

| Option | Verdict |
|---|---|
| Sum the headers | A deletion would change the past, and a year is 55,000 reads |
| The leader splits each worker's growth among its tasks | A series' volumes begin and end between two reports |
| Workers count by group, and the leader adds the growth | Kept |
| Save every worker's counters by group, for the next leader | 280 kB for 1,000 workers. Only each one's total is saved. The next leader gives what is above that to the groups that the worker served last |

So a takeover keeps the total exact, and may put up to 10 s of a shared worker with the wrong group. In the simulator, two takeovers left the sum within 1% of the workers' own.
Each term writes its own key for a day, so nothing is read before a write.

## Tokens in events

The token is a field of the scan's header, so `complete` names the declaring token under any later leader. A context variable was simpler to pass, but tasks that a request starts would have inherited it.
