# Noticing lost data, and what protects the archive

## The problem

In 0.4.0 a blob with no copy left only raised a counter, and only if an audit came by, which could take six hours. The
archive held one copy and was never read again. Audits were also too dear to run more often: after any restart, 12,000
tiny scans kept `slicefarm ready` waiting for 74 s.

## Finding the scans that need an audit

| Option | Verdict |
|---|---|
| Skip the audits if a store says that its disk is the same | A store cannot know. An old disk and a removed file look just like that |
| Add up the names' hashes over all stores, and expect twice the scan's sum | It cannot tell two machines from two stores on one, nor whether the records name the right holders |
| **Keep a digest of every store's listing in the header, and compare it with the stores' summaries** | Chosen. It is 16 characters a scan, needs no manifest, and covers whatever an audit decides to keep |

Only the last was built. With 12,000 scans, at a load of about 60 on 32 cores, `ready` returned 4 s after a store's
restart, 5 s after the coordinator's and 3 s after the ledger's. Of that, 1.5 s is its own wait for a steady state.
The comparison is so cheap that it now runs all the time, for a fiftieth of the leader's time. That, and not the
alarm itself, is what makes a removed file show within seconds.

We guessed that the first audit of a finished scan would be cheap beside its creation. With 11,000 in the queue, the
backlog shrank by 18 a second while the coordinator used 0.7 cores. Choosing a turn walked the whole queue up to three
times, and writing a manifest asked for a second audit. Now each kind of turn has its queue, and the second audit is one
summary. The backlog still grew while tiny scans arrived at 90 a second, until [they got turns of their own](bugs/upkeep/audits-fall-behind-tiny-scans.md).

## Lost or unreachable

A blob is lost when all its recorded holders have answered without it. Waiting for every store would be surer, since repair
may have left an unrecorded copy elsewhere. But then one dead store would hide all losses. A wrong alarm costs little: it ends
by itself, and nothing is removed because of it. Losses are in the ledger, and stores keep a mark for each damaged file.
Without the marks, a restart listed the file as sound, which would have ended the alarm until the scrubber came by.

## Recomputing a slice

| Option | Verdict |
|---|---|
| Make the scan active again | Clients would see `complete` go backwards |
| Start an ordinary re-run, and copy its slices over | It shows in lists, uses up a name and can be refused. Rows are renumbered, and blobs' checksums depend on their names |
| **Lease the rows of a stand-in that exists only in memory** | Chosen. Workers are unchanged, and the blob gets its old name exactly if it has its old bytes |

The present engine is tried even for an older engine's scan, since the digest decides. The tiny scans of the 0.4.0 fixture
did come back. A mismatch blames no worker here, or one old scan could have them all set aside in turn.

## A second copy or parity

`python -m experiments.parity`, for packed frames of 5 MB and a Kestrel scan's 5,078 blobs. The odds are from 4,000 draws.

| | Extra space | Read to mend one file | Scan whole after losing 2 files | 10 | 50 |
|---|---|---|---|---|---|
| **A second copy** | 100% | 5 MB, 8 ms | 1.000 | 0.996 | 0.88 |
| XOR of 8 | 13% | 41 MB, 46 ms | 0.999 | 0.94 | 0.16 |
| XOR of 20 | 5% | 102 MB, 74 ms | 0.996 | 0.84 | 0.008 |

Parity is far cheaper, and as good against one flipped bit. We chose the copy because a file system seldom loses one file.
A failed storage target or a careless `rm` takes many or a whole folder, and the frames cannot be taken again. A copy also
serves readers from a read-only archive, and can live on another mount. Mending, scrubbing and upgrading an archive of
0.4.0 are then one step: read both, and write the bad one. The price is an archive of twice the size. Reed-Solomon codes
would lie in between, and were not built. Copying only frames would save the slices' share, but a newer engine may not
give the same slices again.

*Later:* an [identity file](erasing.md#knowing-the-archive) replaced what follows. An empty mount point must not read as loss, so a check of an empty archive is a 503. That broke archiving onto a file system
that was replaced half way: blobs seen on the old one were checked for ever, and never written. An existing test caught it.
