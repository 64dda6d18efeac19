# Reading files without guessing

## The problem

Several ordinary files gave wrong slices with exit status 0. A model found them by writing files as real programs save them, and comparing the slices with the true sample.

| File | What 0.8.0 did | The guess behind it |
|---|---|---|
| A stack that leads with its flats, and stopped early | Shifted every angle. Slices were 57% off | A list's length says whether it covers the flats |
| `rock.tif`, `rock-file002.tif`, `rock-file003.tif` | Read the first file last, and turned the slice by 150 degrees | Series of names go in alphabetical order |
| A folder with `flat_corrected/` or `darks_for_flats/` | Averaged those with the true flats or darks | All that is named as a flat is one |
| An ImageJ stack with two channels | Took every page for a projection | A file has one axis |
| A list of angles whose writer died | Used the fill value | A fill value lies far from the other angles |
| `--flats` with a few projections of a round sample | Used them. Slices were 87% off | Frames that hardly change are flats |

Each fix removes its guess. Where two readings are left, the file is refused, and the message names the flag that chooses.

## What a list covers

| Option | Result |
|---|---|
| By its length, with more exceptions | 0.8.0 did this. A scan can stop after any frame, so every length belongs to both readings |
| A file's own list covers all frames, and `--angles` only projections | Not built. It shifts a file with 200 planned projections' angles and 200 stored frames. It also breaks `--angles /stage`, the only way to name a plain file's list |
| Always ask | Right, but whole scans with a log of the stage would need a flag |
| **By what the list shows, or else ask** | Chosen |

A list covers all frames if the stage waits during the first flats or darks, and moves between projections. It covers only the projections if it has exactly one angle for each that was taken.
If both or neither hold, `--angles-of` decides. NXtomo defines its own list as one angle a frame, so that is believed.

The same fault was in three more places: `--angles` beside an image key, a stage's log beside a folder of TIFFs, and repeated exposures that stopped at exactly half.
A test tries 432 combinations of layout, list, spare room and stopping point. It adds each flag that a refusal names, and checks every angle.

One case cannot be told. The stage turns through the flats, and its list stops short by exactly their number. That is, number for number, a sound list of other angles, and the slice is only turned.

## Unwritten angles

HDF5 keeps no record of an unwritten value inside written storage. Refusing a fill value anywhere but first was proposed. But the usual fill value is 0, so that refuses every scan from -90 to 90.

Two rules were weighed. One asks whether the sorted angles leave a gap for the fill value. It accepts a list from 1 to 180 whose last angle is missing, and was dropped.
The other asks whether the angles next to it lead to it, and was built. A believed angle is then within half a step of where the stage was heading.

The first version gave half a step of slack to any two neighbours. An interlaced list that wraps at 180 then pointed near 0 by chance, and an angle was 135 degrees off. Uneven steps must now hit within a twentieth.

The cost is `--trust-angles` for a scan that jumps back to exactly 0 for a last view, or rests there at its end. It also refused bit-reversed angles from -90 to 90. So the sorted angles do count after all, but only for a lone fill value that they lead to from both sides. A first angle that was never written is believed if it is within a few steps of the second.

## Unlabelled flats

The tests of stillness are gone. They compared frames with each other, and a round sample does not change as it turns. A whole file or folder now serves as flats only if it labels them, is named for them, or has one frame.
Anything else needs a pattern or a dataset, and the refusal prints the one to paste.

## Candidates, parts and axes

- Flats or darks are one set if their names differ only in numbers and in words such as `before` and `after`. An exposure time in the name makes another set.
- The advice `--darks` was not enough for flats with darks of their own, since the engine subtracts one dark from both. `--darks-of-flats` moves the flats to the projections' dark level as they are read, so the recipe needs no new setting.
- A file without a number is joined to its numbered parts only if all but the last are equally long, and the last is shorter. Repeats of a scan are all equally long. Otherwise `--projections` takes several patterns, in order.
- tifffile's ImageJ writer calls the frames of a plain stack channels. So a lone axis is the frames' own whatever it is called, unless there is a file for each angle.

## APS's names

The layouts in `data-exchange/dxfile` have both the long names and the short ones, and four names for the distance. All are read. `detector_motor_stack/setup/z` is not: it is the distance in one layout, and some other motor's position in three.

## Which frames of a virtual dataset were written

0.8.0 added up each frame's mapped pixels, and had a rule for each way in which mappings can overlap. Four kinds of sound file were still refused or called incomplete.

`resolve` now lays the mappings over each other in order, as HDF5 does, and notes for each region whether its source was written. A frame counts if no region is left unwritten or unmapped. A region that smaller ones span is not
required, since all that it adds is the gaps between modules. Lists of angles go the same way, as frames with no sides. So do sources in sinogram order, whose unwritten chunks were not looked for before.
A test compares the result with what HDF5 itself reads, for 30 random layouts of modules, retakes and holes.

A missing source beyond the end of a dataset that can grow is another matter. Its writer's turn may never have come, or its file may be lost, and the dataset looks the same. The number of angles or keys decides.

## A trial on new files

After these fixes, a model wrote some 65 more cases, with `nxtomo`, `ndstorage`, Pillow and tifffile as writers and with several facilities' names, and compared what was read with what was written. These kinds were still wrong, and were mended:

- Equally long numbered stacks, such as `a_ch1.tif` and `a_ch2.tif`, were joined under `--angle-range`. So were two pages at each angle, and NDTiff's channels.
- Darks of two exposures were averaged if only a number told their names apart.
- Flats that are named by a count and then by the projection that they follow were interleaved, which gave `--closing-flats` the wrong ones.
- In a table that begins each line with a file's name, a first line with a bad angle passed for a title.
- The pattern `dark_*.tif` in a refusal also matched `dark_old_0.tif`, so following the advice averaged both sets.

Another model then found that `r.tif` was read alone beside equally long parts `r_1.tif` and `r_2.tif`, with slices 105% off. With `--angle-range` that is now refused.

## A range over a part, or over two scans

Two cases were left at first: one numbered part of a split stack, and two stacks that were appended to one TIFF. Each has a sound twin, in a folder of numbered scans and in a writer that appends in blocks.
The hope was that the frames would contradict the stretched angles. Of 16 such files, of two samples over half and whole turns, the check refused 13. The other three gave wrong slices with exit status 0.

What a range lacks is a count, so `--planned N` now gives it one. Asking for it always would have been simplest, but would refuse every ordinary stack. It is asked for on any of four signs:

| Sign | Catches |
|---|---|
| A name such as `part2`, `file002` or `data_000002` | A part that was copied alone |
| A stack of the same frame size under the next or the last number or letter, if the earlier is not the shorter | A part among the others |
| A first description with another number of images than the file has | Stacks that were appended, and parts that describe the whole |
| A lasting jump in the middle row, five times the steps around it | Stacks that were joined by a writer that describes nothing |

The signs only refuse, so a false one costs a flag. A part that was renamed and moved away from the others has none of them. It is, byte for byte, a whole scan with fewer projections.
