# Two files that differed only in their middle frames were one acquisition

Found by reading [the outside checks](../../outside-checks-0.11.md), which had accepted it.

**How it showed.** Sent at once under one name, both files got frames into the scan, and neither could finish it.

**Cause.** The name had only the first and last frames. A file could also take over another's name once the scan had stalled, while the other might resume at any time.

**Fix.** A finished file's name has a digest of every frame, and no other sender takes it over. [Large files](../../acquisitions.md#reading-the-file-once-more) now go as followers do.
So a file that is mended halfway now needs a new name: nothing tells it from a retake.

| Option | Verdict |
|---|---|
| More samples | Any frame that is left out may be the one that differs |
| The file's inode and times | Free, but a copy could neither resume nor share the scan |
| The digest while the frames are sent | The first saved frame binds the scan, so the name must be known by then |
| The digest first | Chosen. It takes 0.6 s for each GB of cached HDF5, and one more read of a file that the cache cannot hold. A damaged frame now shows before the name is taken |

**Followers.** A follower does not know its later frames, so no digest can name them. Its scan, like another program's, was open to any file that had the frames saved so far. Such a file now has the scan [handed over](../../acquisitions.md#handing-a-scan-over), which shuts the first sender out.

**Tests.** The cases with `MIDDLE` in `tests/detector/test_one_name.py`.
