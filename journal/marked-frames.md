# Telling what a streamed frame is, without timing or brightness

## The problem

Up to 0.8.0 the pvAccess bridge told live view from a scan by the frames' rhythm, and the Dectris bridge told unmarked flats from
darks and test exposures by their brightness. Each had been mended many times, and eight expected failures still showed
wrong frames in a scan. [Twin streams](bugs/bridges/pva-streams-with-two-readings.md) had proved that no rule of rhythm could end them.
Separately, a golden-angle scan got even angles, because tomoscan's `InterlacedMode` was not watched.

## What the sources show

Read: tomography/tomoscan at b8264fe, the attributes files in data-exchange/dxfile, and areaDetector's ADCore, ADSpinnaker, ADAravis and ADSimDetector.

- Every class of tomoscan but the streaming ones takes darks, flats and projections with `ImageMode` `Multiple`, and live view with `Continuous`.
- The dummy frames of 13-BM's PSO class and of 6-BM-B, and 7-BM's gain frames, are `Single`. Those of 13-BM's MCS class are a `Multiple` of three,
  and 32-ID starts the camera once more in `Multiple` for `CollectMicroCTdata`.
- The trigger mode is `Off` for flats, darks and live view alike, but for the MCS class. It is `On` for dummy frames.
- Today's attributes files have the label and no mode. Two old ones of 2-BM have `ImageMode` and `NumImages`, whose names we kept.
- ADSpinnaker attaches attributes before it counts the frame, and the other two drivers after. So `NIMAGES_COUNTER` begins at 0 or at 1.
- The FPGA classes ignore `RotationStart`, `RotationStep` and `NumAngles`, even in the mode `Uniform`. There, turn k of K is shifted by k/K of a step.

## Live view: the options

| Option | Verdict |
|---|---|
| Require the trigger mode | It cannot tell closing flats from the live view after them, or dummy frames from projections |
| Require `ImageMode` | Chosen. It is one line in a file that the beamline already has, and is taken with the frame, so it cannot race |
| Labels and tomoscan's state alone, holding the last projection until a normal end is reported | There is no such report. See below |
| Labels alone, taking each acquisition that the next label proves | A scan's last acquisition has no next label, so no scan could complete. One with closing flats would stall on the cluster, not lie in `aside/`. Not built |
| Labels and `ImagesCollected` | It is sampled five times a second, and not again once the camera stops, so a sound scan can end below N/N. It also does not say which N frames were meant, where dummy frames lead and live view follows. Not built |
| Monitor the camera's own `ImageMode_RBV` | It needs no change at the beamline, but the order of a record's stamp and a frame's would again decide. It cannot be checked without a real IOC. Not built |

**Why tomoscan's state is no proof.** `fly_scan` catches an abort and a camera's timeout, and calls `end_scan` in every case. That starts live view, writes
`Scan complete` and sets `StartScan` to `Done`. A write error aborts without touching `AbortScan`. So take a scan that ends k projections early, and live view that
is stopped after k frames. Its labels, ids, `ScanStatus`, `StartScan` and `AbortScan` are those of the sound scan. Every stream with labels alone has such a twin,
so a bridge that completes the one completes the other. `test_without_image_mode_a_sound_scan_cannot_be_told_from_one_that_live_view_completes` builds the pair.
Only the user can rule the twin out, which is what `--no-live-view` says.

## Where an acquisition begins

Timing had also found the first projection. Now `Numbering.lost_before` gives the range of frames that may have been lost before the first that came, from the ids and
the counter, and the acquisition's length narrows it. Frames are sent once one value is left. Whether ids restart, and whether the counter begins at 0, is learnt from
acquisitions that were proved.

Of 2,036 scans in 1,000 simulated days for each row (`tests/bridges/stories.py`), these were complete. The counts were the same with one, two or three attributes,
but for restarts. They are from the first version of this design. It put no frame in a wrong slot, except on the two days that "Wrong guesses" tells of.

| Fault | Complete |
|---|---|
| None, or late frames | 2,036 |
| The id wraps | 1,996 of 1,996 |
| Links that stall for up to 8 s | 1,969 |
| The bridge restarts | 1,623 |

A marked scan's last frame is now sent at once. It used to wait for a step and a quarter plus 0.25 s, or up to 10 s in a step scan, which all counted in the tail.

Three uses of time remain. tomoscan's changes are ordered against the frames by their stamps. Under `--no-live-view` the last frame waits briefly to see whether the camera
runs on, which can only withhold it. And `--pause-s`, which has no default now, is the user's own statement of where acquisitions part.

## Unmarked Dectris series

A series is flats or darks if it has the place and the length that the options give. The place alone is not enough: one still of the sample moves every series by one.
If darks and flats are equally many, the series before the projections must be exactly those of `--order`.

At first the later of two series of the flats' length was used, with a warning. That was a guess. "Flats, then a still of the sample" and "flats, then a retake" are the same messages, and need different answers.
So any spare series of such a length now has the whole lead set aside, and `--retakes` is the user's word that the later one is right. Setting aside only the kind in doubt would send a scan with a dark level of zero.

Two cases are left, and each has a twin.

- **A still in place of the flats, with no true flats beside it.** No field of Stream V2 says where the sample is, so the messages differ only in their pixels. A count is the beam times the sample's transmission, and
  [only the product is measured](limits-of-the-inputs.md#frames-with-a-wrong-label). Even a series that equals the first projection is sound if the view is empty at that angle. A rule that refuses the one stream refuses the other,
  which is just what the options describe. `test_a_still_that_is_taken_in_place_of_the_flats_gives_the_very_messages_of_a_sound_scan` builds the pair.
- **A still in place of the closing flats, with the true ones later.** Until they come, the stream is that of the first case, and they may come at any time. So a scan that ever completes cannot wait for them. The bridge names the scan once they do come.

## A step that is edited under an MCS

Any `RotationStep` within a factor of two used to pass for tomoscan's rounding. The MCS class writes `round(step / MRES) * MRES` back just before the projections, and `MRES` is none of tomoscan's variables.
So among those, an edit from 3 to 2.99 has a twin, which is a motor with steps of 0.13. The bridge now follows `RotationPVName` to the motor's record, and accepts only that very value.
Older motor IOCs serve no pvAccess. There a changed step is refused, and `--motor-resolution` settles it. `MCSPrescale` would also show the rounding, but it is on the same kind of IOC.

## Wrong guesses

- We let consecutive counts outweigh tomoscan's start of another scan. Where ids restart too, the last closing dark of one scan and the second leading dark of the next are consecutive. The property test found it.
- We let a full count prove a scan that the bridge had joined in its middle. By then the variables may be the next scan's, and two days in 1,000 got wrong angles.
- `InterlacedMode` `Uniform` first looked like an ordinary scan.

## Left to do

- No real IOC has been tried.
- The FPGA's golden, Timbir and van der Corput angles could be computed from its variables. They are refused, since nothing would show if tomoscan changed its formulas.
