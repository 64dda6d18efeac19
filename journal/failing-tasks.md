# What an error in a task does

## Problem

In 0.4.0 any exception in a worker's loops ended the worker. Its rows went to the next worker, which ended too. Under a
limit of 1.5 GB, two workers died over and over on one scan of 256 x 2048, and other groups' scans waited behind it.

## Options

| Rule for failing a scan | Why not |
|---|---|
| Any three errors | Three unlucky workers of 64, in unrelated rows, would fail a scan that the rest could finish |
| An error on every worker | 64 tries of a bad row, each with its fetching |
| The same text on three workers | A `MemoryError` names the array's shape, which differs from task to task |
| Count workers that die with the task | A lost machine looks just the same, and must never fail a scan |
| **The same row on three workers, each of which then passed a check of itself** | Chosen |

Two cases needed more. With an error in every row, each worker can be given its own rows again for ever, so rows go to
whoever has failed the scan least. With fewer than three workers there are six tries, 2 s apart on each worker. Workers
that are silent count as present, so a pause never turns one bad worker into all of them.

A scan that fails while it is acquiring takes the rest of its frames first. Failing at once would have closed it, and
the detector's remaining frames would have been lost to a fault that a re-run can cure.

## Memory

The budget follows the tightest of the control groups above the process, `RLIMIT_DATA` and `RLIMIT_AS`. Limiting the sums
alone was not enough on paper: staging took 600 MB whatever the limit, and each slice on its way takes about six times its
size. With all three bounded, the scan above completes and no worker dies.

## Left alone

A task that crashes the process itself, in native code, still looked like a lost machine. That was
[mended later](bugs/admission/rows-that-kill-workers.md).
