# Two files that differed only in their middle frames were one acquisition

Found by reading [the outside checks](../../outside-checks-0.11.md), which had accepted it.

**How it showed.** Sent at once under one name, both files got frames into the scan, and neither could finish it.

**Cause.** The name had only the first and last frames. A file could also take over another's name once the scan had stalled, while the other might resume at any time.

**Fix.** A finished file's name has a digest of every frame, and no other sender takes it over. A follower that meets such a name waits until its files are finished.
So a file that is mended halfway now needs a new name: nothing tells it from a retake.

| Option | Verdict |
|---|---|
| More samples | Any frame that is left out may be the one that differs |
| The file's inode and times | Free, but a copy could neither resume nor share the scan |
| The digest while the frames are sent | The first saved frame binds the scan, so the name must be known by then |
| The digest first | Chosen. It takes 0.6 s for each GB of cached HDF5, and one more read of a file that the cache cannot hold. A damaged frame now shows before the name is taken |

**What remains.** A follower does not know its later frames. Followers of one file must share a name, and up to the first frame that differs, those of two files make the same requests. So no name can keep them apart, nor tell the follower's own finished file from another.
Sending one frame at a time would, but gives up the detector's rate. For a finished file, the ledger could instead pass the scan from one name to another, which shuts the follower out. That changes what stores remember and what `rebuild` trusts, and was not tried.

**Tests.** The cases with `MIDDLE` in `tests/detector/test_one_name.py`, and an expected failure in `tests/known_issues/test_retakes.py`.
