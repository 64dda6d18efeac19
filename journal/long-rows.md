# Deadlines of scans with few, long rows

## Problem

In the shift at four times the workers' capacity, an accepted scan of 25 rows had a tail of 26.2 s against its deadline of 20 s. That breaks
promise 5. The guess was that admission counted on one and a quarter rounds of rows, where there are two.

The simulated shift in `tests/coordinator/shift.py` had run only on seed 0. On seeds 15 to 26, at 200% and 400% of compute, it missed a deadline
in 5 of 24 runs. So the fault was in the pure core, and a run took seconds. Printing each scan's leases as it went showed two causes.

- **The forecast let a long row begin too early.** A scan with fewer rows than workers is limited by the time for one row, and also by what earlier scans leave.
  The forecast applied the first limit and then the second, so it spent the row's time while the scan was still waiting. One row of 12.8 s behind 9 s of
  earlier work was forecast to take 15.9 s, and took 22.4.
- **A worker was given two or three long rows in one task**, since thin bands cost the stores more. Earlier scans' plans then changed, and more of their work
  landed on that worker. Its task could no longer be shared out, and others did later scans meanwhile.

## Options

Each line is the same 24 simulated runs.

| Change | Runs with a late scan | Refused scans | Work done, 10^9 updates | Cost |
|---|---|---|---|---|
| None | 5 | 264 | 5,274 | |
| No task takes over a tenth of the deadline, unless it is one row | 2 | 264 | 5,274 | Thinner bands, only where rows take seconds |
| Take back a lease that has not begun, once 3 s of earlier work is ahead of it | 2 | 264 | 5,270 | 14% of rows are fetched again |
| **The first, and the forecast's limits in the other order** | 0 | 261 | 5,216 | |
| That with a twentieth of the deadline | 0 | 261 | 5,216 | 14% more tasks |
| All three | 0 | 261 | 5,217 | 16% of rows are fetched again |

Taking leases back added nothing to the other two, and makes more work out of waiting. It was dropped. With the link at 400%, the chosen code was late in none of
12 runs. Three of the failing cases are now tests. They were also the cases on which the change was chosen, so [the shift](../benchmarks/README.md#a-mixed-shift) uses other seeds.

## Wrong guesses

The rounds of rows were counted rightly all along. The forecast is still no bound: a scan that had time to spare ended 5.8 s after it.

On 24 further runs, of the unseen seeds 40 to 51, no scan was late.
