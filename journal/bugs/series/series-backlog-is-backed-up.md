# Equal workers backed up each other's volumes

**Found by** the project's own measurements of series. A model that tested admission from outside wrote `series_backlog_is_backed_up`.

**How it showed.** With no fault, twenty workers on four cores made hundreds of backups, in about half of the runs.

**Causes.** A log of each verdict showed four.

- Workers took the volume that was furthest along, while the judge timed them on the first in its own queue. So a worker that was busy returning other volumes seemed to stand still.
- The judge does not see the volumes that end between two looks.
- A wait of 0.2 s was divided by a step of 0.3 ms, which made a tail of milliseconds seem like seconds. Noise in the workers' speeds then made one of them late.
- At one moment 17 of 20 workers counted as silent together, and all their leases as late.

**Fix.** Workers and the judge both take volumes by number. A worker that gets on with other work is not idle for a volume, during the first quarter of its deadline or 15 s. Mere latency makes no tail long. A worker is silent only if it is overdue against most others.

Six runs then had no backups, but for one with ten. On two busy cores there were still 11 to 308. In the three of those runs that were logged, up to three workers had stood still, gone silent, or become five times slower than the fastest. One such verdict backs up all of a worker's volumes.

**On two cores.** There every worker pauses now and then, so one pause shows nothing. The leader now notes how overdue each worker's reports lately were. For volumes, a verdict waits eight times the median of that, and at most 4 s.
On quiet cores that is next to nothing. Three runs before had 0, 0 and 428 backups, and six runs after it had none. `tests/system/test_crowded_workers.py` is that long run.
A first attempt waited a fifth of the time that a volume had spent in the backlog. It missed the pauses of the first seconds, and three of six runs had 67 to 238 backups.

**Option that lost.** A least time for each step would hide a stopped worker that has only tiny slices.

**Cost.** If most workers stop at once, their rows move when their leases end, after 2.5 s in place of 1 s.

**Tests.** In `tests/coordinator/test_standing.py`, those on the order of volumes, on overdue reports and on a worker that returns other volumes.
