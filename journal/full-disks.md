# Full disks, and how long to wait for a silent store

## The problem

Three machines each had a ledger member and a store on one disk, 75% full. One died. Three seconds later repair began to copy
all that it held, filled the other two, and stopped the ledger. Without a ledger nobody could delete anything. Detectors
that resumed stalled scans did the same, since those hold no reservation.

## Keeping the ledger's room

| Option | Verdict |
|---|---|
| Count repairs and stalled scans in admission | Each new kind of writer needs its own guard, and frames are saved while no coordinator leads |
| Ask for a partition for the ledger | Good advice, but the default has to be safe |
| **The store refuses any write that would eat a reserve** | Chosen. Every writer passes there, and all of them already try again after a 503 |

A store counts its writes under way, and looks again after each, because several stores may share a disk.

We first kept at least 256 MiB, or a quarter of a small disk. Three etcd members and three stores on 1.3 GB then refused a
scan of 244 MB, which fits. A sixteenth still holds etcd's next log file on 1 GiB. We did not take the usual 5% of large
disks, since a laptop with 20 GB left of 500 would have refused everything.

With the grace below cut to 3 s, repair took the two surviving disks of 1 GiB from 250 MB free to 67 MB and stopped there.
Reads went on. On the disk of 1.3 GB, late detectors stopped at 81 MiB, and `DELETE` freed 489 MiB.

Reading the queue of audits showed another way to stay full for good. Repairs went first, and one that found no room came back
after a second. A few hundred of them would have kept out the erasure of a deleted scan. Every fourth turn now goes to a less
urgent kind.

## The grace

Ten minutes is longer than a server's reboot. Copying a full store takes hours, so the wait adds little to the time with one
copy. Running scans get none: they are small beside the history, and their workers need the frames now.

The grace first began when a store counted as down, after a second. An audit inside that second saw a store that was up and
listed nothing, and started copying. Now a failed listing earns three seconds too. It earns no more, or a store that reports
but cannot read its disk would never be repaired around.
