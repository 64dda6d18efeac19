# A killed pvAccess bridge left its latest projections without a place

Admitted in the manual, and shown by a model testing the bridges from outside, with `killed_pva_bridge_loses_frames`.

**How it showed.** After SIGKILL at 100 frames a second, three to seven spooled projections went to `aside/crash`, and not to their scan.

**Cause.** Each frame waits for tomoscan's word before it is sorted, and a restart cannot hear that word.

**Fix.** A projection whose id, counter and stamp all carry on a proved acquisition needs no such word. Its place is written into its own file, with its pixels, and the next start uses it.
A first version also asked that the frame before it had a place. At that rate some frame is always waiting, so none ever got one. The script now passed six runs of six.

**What is left.** Flats, darks, a scan's first and last projections, and those of a camera with no counter still go aside. A bridge that is behind still loses its queue, which [no design can keep](../../spool-drafts.md#what-no-bridge-can-keep).
A power cut takes [about the last second](power-cut-takes-five-seconds.md).

**An attempt that failed.** With the camera, the bridge and the cluster on two cores of a busy machine, the script lost 73 to 181 of its 300 frames in six runs, however soon frames were synced.
Pausing the uploader while messages queued lost 140 to 197 in three, and sending nothing during the scan still lost 60 to 77. Merely writing that stream to new files took a whole core there. So the pause was taken out again.

**Why it is behind.** For each frame of 4 MB, the script's camera takes about 7 ms of CPU, and the pvAccess library 4 to 7 ms to receive it. The draft, packing, two stores and the worker take about 10 more. Two cores have 20.
A queue then makes it worse, since each further frame needs new pages of memory.

One cause was the bridge's own. It took one frame, and each writer wrote one, for each turn of the event loop. On crowded cores a turn waits for other threads some twenty times. Queued frames are now taken and written together.
In six runs each on three cores, in turns, the script passed once before and five times after. Of all 17 such runs it passed 12. On two cores it still loses 160 to 210 frames.

| Also tried | Outcome |
|---|---|
| Holding uploads while drafts queue | It passed none of five runs on three cores, against four without |
| Touching 448 MB of heap beforehand | Four of six, against five |
| An arena for each thread | 143 and 162 frames lost on two cores |

**Test.** `tests/bridges/test_pva_kills.py`.
