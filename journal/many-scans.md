# Many scans alike, from a command or a program

**Problem.** Other tools have a file of settings. We needed a shell loop, and Python could not submit a file.

| Decision | Why, and what else was tried |
|---|---|
| `{name}` in the result makes the scan a pattern | A scan's name may have `*` in it, so a wildcard alone would be a guess |
| A re-run leaves out matches that are its own results | `'rock*' '{name}-v2'` finds `rock1-v2` when it is run again after a kill |
| A batch stops if the cluster's list cannot be read | Otherwise each of 50 scans would wait out its patience |
| One range reads every slice twice | A guess with headroom would clip, or rewrite all earlier exports. If other scans match next time, the range differs, and their exports are refused |
| Percentiles are counted by a float's first 20 bits | Counts of several scans add up, need no range beforehand, and are within 0.05% |
| `--like` leaves out what belongs to one taking | At first it gave one scan's shifts to another, and turned off a scan's own closing flats. An outside tester found both |
| `--like` gives the pixel size and the energy | A recipe does not say whether they were given or read, and phase retrieval is refused without them |
| The Bluesky callback opens a scan at its first frame, and never raises | Only a frame shows its shape for sure, and an error in a callback would end the plan |
| A plan's angles wait for the first projection | They are in the motor's unit. Taken as degrees, radians declared a half acquisition as 6 degrees, and its slices were cropped |
