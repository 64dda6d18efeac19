# Room and pages for a ledger that lives long

## A full disk

etcd dies when it cannot write, and reading a dead member's disk takes room too. Stores leave a reserve, but another
program may fill the disk.

| Option | Verdict |
|---|---|
| Watch the free space, and delete a large file when it runs low | Too late: a disk fills between two looks. And the program that filled it takes what is freed |
| Ask for a file system of the ledger's own | Good practice, but no default |
| **Allocate the database's next 16 MB ahead, and keep a reserve in pieces** | Chosen. etcd allocates its log ahead already, so a running member does not notice a full disk. Pieces go only when they are needed |

The space is allocated beyond the ends of the files, since etcd owns its database's size.

**Wrong guess: a reserve of 110 MB a member is too small to matter.** With three members on one disk of 1.3 GB, it left
644 MB free, and every scan was refused. It is now at most a 32nd of the disk, which left 787 MB.

## The quota

Over its quota etcd refuses every put, and each of our transactions has one, so not even a deletion passes. Compacting and
defragmenting would cure that only while the live records fit, and defragmenting can corrupt in both of Debian's
versions. The quota is now off: ten years of scans take 625 MB. An alarm that is raised anyway ends in a new cluster,
which takes about 1.3 s for a small ledger.

## Pages

A joiner checks its whole copy before it votes. It read 5,000 keys at a time, which was 405 MB of manifests.

**Wrong guess: only the bytes matter.** With 1.65 million small keys, a page of *one* key took 0.9 s, because etcd 3.4 walks
the whole span before it applies the limit. The 330 pages would have taken about 150 s. A page of one key in a span of 34,000
took 0.016 s.

| Option | Verdict |
|---|---|
| Check after voting | A damaged copy would become two |
| Compare etcd's `HashKV` with the voters' | Not built. Each serving member would have to hash its whole database for every rejoin |
| Read the database file, as a salvage does | 11.7 s, but the file of a running etcd changes meanwhile |
| **Cut spans along the keys' prefixes, and read several at once** | Chosen. One at a time it took 41 s on a busy machine, mostly in etcd's JSON |

etcd cannot limit a page by bytes, and does not tell sizes. So the limit at most doubles from page to page, follows the
largest value seen, and does not leak from one folder into the next. A page that fails is asked for again with one key.

## What is still slow

A restart of all members loads the whole copy into a new cluster, through JSON. That takes 115 s with ten years of scans,
on a machine with nearly twice as many busy processes as cores. A rejoin takes 26 to 31 s there. etcd rebuilds its index in 11 s,
and the check takes 9 s with eight pages at once. `GOGC=300` saved 2.7 s of the first and none of the second, for 4.5 GB of memory
instead of 2.4, and is not set.
