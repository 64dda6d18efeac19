# Ports of a local cluster

## Problem

A node that is killed must find its port free when it is started again, also when dozens of clusters start at once.

## Options

| Option | Verdict |
|---|---|
| Bind port 0, note the number and close | Not tried: the kernel may give that number to any outgoing connection |
| A bound TCP socket that never listens | Not enough alone: it needs `SO_REUSEADDR` for the node, which lets another cluster bind too |
| That, with a UDP socket on the same number as a lock, drawn at random below 32,768 | **Chosen.** 24 clusters started at once were all ready in 4.4 to 5.9 s on a busy 32-core machine |

## What went wrong

Nothing holds the ports of a stopped cluster. At first, reopening was refused if an etcd peer port had been taken, on the
belief that etcd's data names those addresses. That refusal failed the reopening test on a machine where many clusters
were starting. What held the port was not found.

The belief was wrong for this ledger, which founds a new etcd cluster from the newest disk at every full start. So now any
port that is taken moves. `test_reopening_keeps_the_slices_when_the_ports_of_etcd_were_taken_meanwhile` takes all six
ports of the ledger before it reopens.
