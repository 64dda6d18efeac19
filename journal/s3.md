# An archive on S3

## The problem

The archive was a folder with a file for each frame and slice. An object store charges by the request, in money and in time, and a series has millions of frames.

## Where bundles go

| Option | Verdict |
|---|---|
| An object for each blob | No. By count, 2,000 small frames take some 12,000 requests to write and check twice. As bundles they take under 40, which a test holds |
| Bundles that the manifest lists | No. A rebuild, a salvage and a store that serves a link all work without the manifest, and mending would have to rewrite it |
| **Bundles behind the archive's interface, found by listing** | Chosen. Claims, checks and erasing are the folder's own code |

The interface already said that a put lasts once its prefix is synced, so a sync writes the bundle. Only the read-back had to move, to after the sync.
A bundle's name has its range of slots, so a first read takes one listing and a few indexes.

Mending writes a later bundle and leaves the damaged one. Rewriting it in place would need a lock between stores, and could lose the other blobs in it.
It also settles a case that a folder cannot. MinIO answers for a rotten object with an error, just as in an outage. Since adding a bundle destroys nothing, such a blob can be mended without being called lost.

Both trees are kept, although a good server has copies of its own. One on a single disk has none, and nothing in the protocol says which it is.

## The library

botocore has conditional writes, and can be told to ignore every variable and file. With explicit keys and a region it then has no reason to ask a metadata service.
A test points those variables, a proxy and a redirect at a decoy on loopback. No other library was tried.
Traced for 8 s in a network namespace of its own, MinIO with updates and call-home off opened no connection.

## What the first measurements showed

`python -m benchmarks.archive`, single runs with the cluster and MinIO on three shared cores. The figures are the stores' core-seconds.

| | First version | With full batches | And signed URLs, and frames' indexes kept longer | From the stores |
|---|---|---|---|---|
| Archiving 12,000 frames of 16 x 512 | 28.0 | | 5.5 | |
| Re-running them | 14.1 | | 7.4 | 1.0 |
| Re-running 300 frames of 256 x 1,024 | | 29.7 | 11.7 | 2.2 |

- All tests passed while the "large objects" had 1 to 8 MB. Batches were sized as if every blob were an unpacked slice.
- A request through botocore's client costs some 2 to 3 ms of CPU, and a task reads 16 rows of each frame. So ranges go through urllib3, with a URL that botocore signs once for each bundle.
- A folder in memory took 10.3 and 3.2 for the first two rows.

Two more faults were found by reading. A HEAD's 404 has no body, so a proxy's error passed for a missing identity file. And a slice that the cache had dropped was fetched whole again for each block.

## Left to do

A re-run still makes a request for each band of each large frame. Taller tasks for archived scans would cut that. Latency was never more than loopback's.
