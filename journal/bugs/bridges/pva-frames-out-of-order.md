# Swapped pvAccess frames shifted a scan's angles

Found by a model testing the bridges from outside, with `pva_frames_out_of_order`.

Five pairs of frames changed places, as they may behind a plugin with several threads. Without `NumImagesCounter`, 99 of 120 projections went to wrong slots. With it, the scan was torn into six.
`Numbering` read every step back as a restart of the ids, or as a new acquisition.

A frame that does not directly follow the last now waits 0.25 s, and frames whose id and time are both earlier go ahead of it. One that comes later still is put in the gap that its id and time fit, or is set aside once its acquisition has ended.
A frame that is published twice is set aside.

Filling gaps alone would not do: a swap of the first two frames leaves no gap, and one of the last two ends the scan. Sorting by time alone would not either, since some cameras restart their clocks with their ids.

Each acquisition's first frame waits those 0.25 s, which can add as much to the tail of a scan with a few closing flats. `tests/bridges/test_order.py` shows it.
