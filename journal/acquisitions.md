# Binding a scan to one acquisition

**Problem.** Senders with equal settings joined one scan, so a retake under the same name could fill the gaps of the first taking.
The slices were then final, wrong, and without a warning. `two_senders_mix_a_scan` and `two_senders_mix_one_scan` showed it, and so did seven expected failures.

Release 0.10.0 [guessed](bugs/clients/two-senders-mix-one-scan.md) from refusals: the client held back frames, stores noted conflicts in the ledger, and the leader judged runs of them by their times.
That took 400 lines, and added a second to the tail of any scan that was opened twice. It could not work, since a retake that sends just the missing frames makes the same requests as a resumption.

**Decision.** Ask for the fact. A sender names its acquisition, and the first saved frame binds the scan to it.

## Where the name travels

| Option | Verdict |
|---|---|
| A header on each frame | Every existing sender would have to change, or stay unprotected |
| The path of the ingest URLs | Chosen. A sender that uses the URLs that it was given is protected with no change. The name is in Base64, since clients rewrite `..` and proxies `%2F` |

A store strips that part from any path, so an ingest URL still stands for its store. The Python client adds it by itself, and keeps one set of connections for all scans.
It does not send the name with `PUT S`, which a coordinator of 0.10.0 would refuse.

## Who binds

| Option | Verdict |
|---|---|
| The leader, at `PUT S` | An observer or a sender whose answer was lost would own a scan that it never sends to |
| The store, in a call before its first frame | One more round trip, and a store that died next would leave a scan bound with no frame |
| The transaction that records the frame | Chosen. It *claims* a key, which must be absent or have that name |

The ledger member that gathers additions guesses a claimed key's value, as it does for blocks, and the back end checks the guess. So a claim costs one comparison and no call.
The guess is renewed by each use. Otherwise it would expire after 30 s, and cost a running scan two more transactions each time.

Another acquisition's frame gets 200 if the scan has that very frame. It adds nothing, and so a repeated request or a second `submit` of a finished file still works.

## Rebuilding

A store writes a frame before the ledger can refuse it, and `rebuild` records any frame that has no rival. So it would have filled the gaps with the refused acquisition.

| Option | Verdict |
|---|---|
| Note the acquisition beside every batch | A sidecar for each batch, for as long as the scan runs |
| Note it only until the store knows the binding | Chosen. After that the store refuses others before it writes. The *offer* leads the frames' own batch, so it costs no sync |

The frames' receipts do not show whose offer won, since two acquisitions may begin with the same dark. So the binding has a receipt of its own, in the same sync, and the leader adds it to the declaration.

A restored ledger may know a scan and not its binding. `PUT S` then rebuilds that scan before it gives out URLs.
A sender that kept URLs from before the restore can still bind it first, at a store that has restarted. `rebuild` then adds none of the earlier frames, and says so.

## Commands

`submit`, `watch` and `simulate` use the digest of the first projection that is not blank, since blanks, flats and darks are often shared. A finished file of up to 1 GiB adds [a digest of all its frames](bugs/clients/files-that-differ-in-the-middle.md), and no other sender takes that name. `submit` still compares every saved frame, because a follower or another program may have begun the scan.
If those include such a projection, it has the scan handed over. It no longer waits for another sender to fall silent.

Bridges use a digest of what the detector calls the series: its unique id, or the first projection's id and time. A spool from before has none, so its scan takes the name that the cluster gave it.

**Tests.** `tests/detector/test_two_senders.py`, `tests/store/test_acquisitions.py`, `tests/system/test_acquisitions.py` and the claims in `tests/ledger/test_merging.py`.

## Handing a scan over

A file once carried on under a follower's own name. If it differed later on and the follower was still there, each won some slots, and neither could finish.

| Option | Verdict |
|---|---|
| The second sender matches every saved frame first | It did already. The first sender's frames in flight are not saved yet |
| One frame at a time | Safe only if both do so, and it gives up the detector's rate |
| Only the follower's own file, by its inode, may finish its scan | No copy could, and another program's scan would still be open |
| Rebind first, and compare afterwards | A file that differs has shut out the right one by then. Two that take turns may never end |
| Rebind if the blocks of records are unchanged | A series may have more blocks than a transaction has keys |
| A key that every commit sets | One more comparison in each commit, for a rare event |
| Rebind if no claim has come since the count | Chosen. The leader appends a query to the name, counts the frames, and swaps the name if the query is still there. A claim wipes it off, so commits cost what they did, and a leader that dies halfway leaves nothing to undo |

The new name begins with a digest of the old one. So `rebuild` and the stores can tell a successor from a rival with no record of the handover. A scan is handed over once, and only to a finished file.
Followers must still share a name, so theirs now has their files' inode. One that is refused waits until its files are finished, and goes on as `submit` does.

### The earlier sender's frames in flight

A store that still knows the old name writes that sender's frames with no offer, before the ledger refuses them. Audits keep a frame whose slot has no record.
So after a lost ledger, `rebuild` recorded them. It did not even know of the handover until the successor had sent a frame.

| Option | Verdict |
|---|---|
| The leader tells all stores before it answers | A paused store writes such a frame later all the same, and a silent one would block the handover |
| A store lists a frame once it is refused | The ledger may be lost before that |
| After a handover, only frames with receipts count | Stores keep only the latest receipts, so a scan that stalls for long would lose saved frames |
| The leader lists every record at the handover | It would have to load all segments of a series |
| The leader lists the runs of saved slots, and all the successor's frames have offers | Chosen. Other scans pay nothing. In any other slot, a frame needs the successor's offer, a receipt or a list of winners |

The runs are written before the name is swapped, and an empty offer of the successor before the answer.
The eight simulated cases in `tests/system/test_acquisitions.py` failed without this.

A model that tested this from outside found one more way. A ledger that is restored from before the handover takes the earlier sender's frames again, and `rebuild` then added the successor's.
It now counts the frames as a handover does, and leaves the scan to the earlier sender if any is new.

## Reading the file once more

Naming a file after all its frames took 0.69 to 0.82 s a GB in memory, since HDF5 reads in one thread at a time. Large uncompressed frames are now read beside it, by eight threads.
That took 0.32 to 0.48 s a GB, in six runs of each in turn on 32 crowded cores. Sending reads them the same way.

That was still slower than 0.10.0: 0.3 s a GB for plain frames and 1.2 to 1.4 for gzip, and a file that does not fit in memory crossed its disk twice.

| Option | Verdict |
|---|---|
| The digest while the frames are sent | It hides the wait, but not the CPU or the disk. Until it is known, the scan is as open as with no digest |
| No digest for any file | Every resumption from a copy would be a handover, so `rebuild` would have to order many. Two copies at once would take turns for ever |
| A file of over 1 GiB is named after its inodes, sizes and times | Chosen. It is read once, and the same file resumes under the same name. Only a copy pays for the digest, and has the scan handed over |

So a large file's unfinished scan can go, whole, to one other file that has all its saved frames, as in 0.10.0. Nothing could tell such a file from a copy without having read the first to its end. Files that were written in the last two seconds still get the digest, since their times may not show a further write.
