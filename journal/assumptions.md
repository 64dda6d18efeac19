# What the code assumes about other systems

Each assumption was read against the source named with it. Mismatches are in bold, and each fix has a test. No real
detector and no etcd but 3.4.23 was run, so for those the verdict rests on reading alone.

## pvAccess

Opened: areaDetector/ADCore `ee039d24`, ADSpinnaker `9c2c127`, epics-base/pvxs `788f838`, tomography/tomoscan `444f339`.

| Assumption | Source | Verdict |
|---|---|---|
| `dataTimeStamp` is a running clock, or zero | `NDArray.h`, both `ntndArrayConverter`s, `ADSpinnaker.cpp` | **No.** It is the driver's, from any start, and an unset one arrives as 1990, which hides every pause. `timeStamp` now goes first |
| Live view comes only once `StartScan` is `Done` | `end_scan` in `tomoscan_pso.py` | **No.** The camera runs free first. Without leading flats, live view began a scan. Each start now gives one scan |
| A pause separates an aborted scan from live view | `fly_scan`, `wait_camera_done` | **No.** Nothing enforces one, so live view could complete the scan. `AbortScan` now ends it |
| Every early ending sets `AbortScan` | `pv_callback`, `fly_scan` | **No.** A write error and a timeout do not. Doubtful frames now wait |
| Darks, flats, projections, flats, darks; the angle is start + index x step | `fly_scan`, `compute_positions_PSO`, `tomoscan_step.py`, `tomoscan_helical.py`, `tomoscan_stream_pso.py` | **Only for plain scans**, whose rounded step is written back before the first projection. The other modes are refused |
| Every labelled frame is the scan's | `tomoscan_13bm_pso.py`, `tomoscan_13bm_mcs.py` | **No.** Each takes three dummy frames |
| No darks means a dark level of zero | `tomoScanApp.rst` | **No.** `DarkFieldValue` gives it |
| `codec.parameters` is pvData's scalar type; `bslz4` is bare, with default blocks; `lz4` is one block | The converters, `NDPluginCodec.cpp` | Holds |
| A monitor queues 4 unless asked, and then overwrites the newest | `clientmon.cpp`, `servermon.cpp` | Holds. Ids show the loss |
| A camera's ids may restart | `ADSpinnaker.cpp` | Unknown: they are the camera's own. Both cases are handled |

## Stream V2

Opened: dectris/documentation `732e690`, `stream_v2/README.md`.

| Assumption | Verdict |
|---|---|
| One CBOR map a message, on a PUSH socket at 31001, dealt out among readers | Holds |
| An image is tag 40 round a typed array, whose bytes may be tag 56500; the first channel is first in the map | Holds |
| Only `user_data` can mark a flat or a dark; an axis has `start` and `increment` | Holds |

## etcd

Opened: etcd-io/etcd at `v3.4.16`, `v3.4.17`, `v3.4.23`, `v3.6.0`, `v3.7.1` and `c34dc7ee0`.

| Assumption | Source | Verdict |
|---|---|---|
| The gateway returns answers of any size | `embed/serve.go` | **Only from 3.4.17.** conda-forge's is 3.4.16, which could not read a large disk back. It is now refused at the start, like 3.5.0 to 3.5.2 |
| Our flags exist | `embed/config.go` | **One is renamed** in 3.6, and its old name is gone in 3.7. It now follows the version |
| The gateway can dial `unix://client:0` | `grpcGatewayDial` and `go.mod` at `v3.4.27`, `v3.4.28`, `v3.4.45`, `v3.5.10` | **Not from 3.4.28 to 3.4.45.** They took a newer gRPC without the change of address that came with it in 3.5.10. They are refused. No build of them was at hand, so another socket name could not be tried |
| A promoted member is a voter on disk | etcd's issues 19557 and 20793, `bootstrap.go` at `v3.6.0` | **Not before 3.5.20, and copies pass that on until 3.5.24.** 3.6 counts learners, so it opens such files with `--max-learners=5`, and shares no cluster with those versions |
| All conditions are weighed before any write; a missing key has revision 0 and no value | `compareToPath`, `applyCompare` | Holds |
| A key is written once in a transaction; the limit on operations adds up along the nesting | `checkIntervals`, `checkTxnRequest` | Holds. The worst path is 10,005 of 10,100 |
| A transaction that writes goes through the log | `IsTxnReadonly` | Holds |
| The commit index is synced only with a later entry, and salvage drops what lies beyond it | `MustSync`, `WAL.Save`, `restartAsStandaloneNode` | Holds, so the second commit is needed |
| An answer's term is no lower than its entry's | `v3rpc/header.go`, `setTerm` | Holds |
| A learner serves only its own copy; an overlapping change of members is dropped | `isRPCSupportedForLearner`, `raft.go` | Holds |

Restarting a member while another is down stays a stop. The survivor cannot rule out that the other two went on without
it, and the restarted disk cannot prove that it is not an old copy. A member that stops cleanly could tell the survivor its
last revision, but that helps no crash, and would be a third way to rejoin. The stop loses nothing, and names its cure.

## aiohttp

Opened: the installed source of 3.14.5.

| Assumption | Source | Verdict |
|---|---|---|
| Every failure of a request is a `ClientError` or a timeout | `client.py` | **No.** A closed session raises `RuntimeError`, which a stopping ledger logged. It is now a 503 |
| A PUT that is retried on a stale connection never resends half a body | `client.py` | Holds: a consumed body raises |
| A redirect to another origin drops the token | `client.py` | Holds |
| `client_max_size` limits only `read()`, after unpacking | `web_request.py` | Holds. `read_body` counts for itself |
| Servers keep idle connections longer than callers; a parcel's names fit in a request line | `web_protocol.py` | Holds: 3,630 s, and 8,190 bytes |
| `_release` appends to a deque that is taken from the left | `connector.py` | Holds, but is private. `tests/net/test_calls.py` watches the effect |

## HDF5 and Zarr

Opened: HDFGroup/hdf5 `4a4ad1c137` and its pages on partial edge chunks and direct chunk writes; zarr-specs `fc7dd9c`.

| Assumption | Source | Verdict |
|---|---|---|
| A chunk's mask says which filters it skipped | Partial edge chunks | **No.** Edge chunks may be plain with a mask of 0, and such a file was called damaged. HDF5 now reads those |
| Where a virtual dataset's sources are looked for | `H5Pset_virtual` | Holds |
| A series of sources is spelt `%b` | `H5Dvirtual.c` | Holds. The header documents `%0b`, which the library does not take |
| A contiguous dataset can be written at its offset | `H5Dget_offset` | Holds, and pyfive reads the result |
| The keys of `.zarray`; `/` between chunk indexes; edge chunks are whole; no header but Blosc's | `v2.0.rst` | Holds. tensorstore reads it, and ome-zarr-models checks the OME part |

## fsync

Opened: `fsync(2)`.

| Assumption | Verdict |
|---|---|
| A new name needs its folder synced | Stores, archive and ledger did so. **Result files and a new spool did not** |
| A frame in `aside/` is safe before its spool file goes | **No.** It was never synced |
| Every file system syncs folders | **No**, some answer `EINVAL`. Exports and result files now do without. Stores, archive and ledger still refuse |
| A failed sync is not retried | Holds: the draft is dropped, and the write refused |
| A write-back error reaches a descriptor that is opened later | **Not promised**, and an export syncs that way. Left: it would need a descriptor for each of thousands of files, and the cluster keeps the slices |

## Fuzzing

`tests/fuzz/targets.py` has a target for each parser and one for the native module. The suite runs them under Hypothesis,
and `python -m tests.fuzz` under atheris. Each of the 14 ran for 150 s or more, 80 million inputs in all, with the C
built by clang with `-fsanitize=address,fuzzer-no-link`. The unpacking libraries were not instrumented.

It found tracebacks in place of refusals: an angle table that ends in an empty row, a spool with an impossible shape, and
a relay with a malformed IPv6 address. A wrong guess: that a checksum stops a fuzzer. It learnt ours from the comparisons
within seconds, so the targets do not count a forged one as a fault.
