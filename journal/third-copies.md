# Surviving two lost disks, and repairing quickly

## The problem

With two copies spread over all stores, any two lost disks damaged every scan. Repair was slow as well, at 13 MB/s with small frames in 0.8.0, so the time in which a second disk could fail was long.

## Options

| Option | Verdict |
|---|---|
| Three copies before a frame is acknowledged | No. It adds half to the load of a running scan, when the stores are busiest |
| Erasure coding of ended scans | Not tried. It would take less room, but workers read parts of frames straight from one pack |
| [Few pairs for each scan](homes.md), and nothing else | Not enough. Fewer scans are hit, but those lose more |
| **A third copy once a scan has ended, on six machines or more** | Chosen. It is ordinary repair with a higher count |

## Repair

A small frame cost a request of its own, and a plan of its own. Now one request copies many blobs, and records with the same holders are planned as a run.

| Step, on a busy machine | Before | After |
|---|---|---|
| Planning a record | 33 to 62 µs | 12 to 23 µs |
| Reading a small frame | 50 µs | 22 µs |

Quick repair could make scans late, so the copier rests between requests. It works 70% of the time beside running scans, and 10% while scans wait in the queue.
