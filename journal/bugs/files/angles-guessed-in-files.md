# Some files' angles and axes were still guessed

The project admitted the first two (A27). Models that tested input files from outside gave the others as leads. All gave wrong slices with status 0, but for the last two.

| How it showed | Cause | Fix |
|---|---|---|
| A series' angles moved by up to a quarter of a step | A series has only a start and a step | Beyond rounding, they are sent as measured angles |
| A first angle that was never written was used | 0 is also a likely first angle | Partly: it is refused if the first frames moved by only one step |
| One time step came out turned by half a turn | Its own frames cannot show where the stage stood | It is refused if the series of all steps has other angles for it |
| A stage that went back and forth gave mirrored volumes | Only turning on was a rival reading | That is one too |
| `--select` took other images of an ImageJ stack | `order` was ignored | It is followed |
| Four labelled axes were read in the usual order | Labels counted only for three | One function finds the sides for any number |
| A series that began after 100,000 degrees was refused | Its start kept all the turns | They are left out, as with measured angles |
| So was one with an invalid NXtomo frame | Its windows counted only valid frames | One that has used up its angle keeps its place |

**A wrong guess.** The time step at first took the series' angles. A model testing that fix made two heights of a leaning rod, which have the very frames of a stage that turns on, and got turned slices. The file can be read both ways, so the refusal gives both ranges. That model's script counts the refusal as a fault too.
It also found that a mosaic's motors passed for rows and columns, and that an invalid first or last frame still cost a volume. Both are mended.

**Failed attempts** for the first angle. Refusing every wide first step had refused sound files. Distances between running sums of the rows were too noisy. With 16 bins and a margin of two, 39% of 3,000 made-up cases were caught.
With 64 bins it refused 164 of 3,000 sound files with such a first step, and a model testing it met one. Allowing for a sample that speeds up, it catches 972 of the 1,209 in which the wrong view differs by more than the noise.
It still refuses 97 of the sound ones, 18 of them with steps of a degree or less. The same cases guided these changes. Such files need `--trust-angles`. So the expected failure stays.

**Cost.** A later time step with one step's plan opens the whole file too. A series with measured angles exports its frames one volume at a time.

**Tests.** The second half of `tests/sources/test_parts.py`, and the last in `tests/export/test_series.py`.
