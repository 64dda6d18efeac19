# What files say of motion was dropped, doubled or misread

Models testing 0.11.0 from outside found these, with files as other programs write them. Most gave wrong slices with status 0.

| How it showed | Cause | Fix |
|---|---|---|
| `--helical-rows-per-turn` dropped the recorded sideways moves, and `--shifts` the recorded helix | Either flag turned off the whole search for motion | The record is always split into a steady rise and the rest. A flag replaces its own part, and a note names what is not used |
| A flipped detector doubled the drift, and misplaced a lens | The frames were flipped back, and the two files were not | What is read from those files has a type of its own, until it meets its scan and is flipped with it |
| A helix with a gap of a turn lost that turn | `np.unwrap` took any long step for an encoder that began again | Angles that never jump back are kept. Otherwise the places of lost frames decide |
| Oblong pixels made a helix twice too steep | The rise was divided by the width | It is divided by the height |
| A centring stage's places were undone as moves | `x_translation` was taken for the axis | A sideways move beside one along the beam is refused, and `--shifts none` settles it |
| `# dy dx`, `Y shift,X shift` and `dx (mm),dy (mm)` were skipped | Any title that was not known was a remark | A title is understood or refused. So is a comment that may speak against the usual order or unit |
| Three turns at three heights were told to set an attribute that was set | One refusal served every cause | Each cause has its own |
| A lens in JSON, and shifts that list lost frames too, were refused | Neither was foreseen | Both are read |
| `data_mask` and a region of the sensor were passed over | Neither was read | The mask is used. The region is named beside a lens, since nothing records where that was measured |

**Options that lost.** Flipping every lens and shift in `assemble` would flip a recipe twice when it is passed on, and change what programs give. Keeping them unflipped in the recipe would change stored scans.
Telling a centring stage by its circle needs the axis's place, which files lack: any two places lie on some circle.

**Cost.** A file whose sample really moves both sideways and along the beam now needs `--shifts`.

**Tests.** `tests/sources/test_motion.py` and `test_geometry_text.py`.

**The first fix for titles was too trusting.** A model testing it had `# X-ray drift (dy, dx)` and `# column 1: dy` read crosswise, since a comment was a remark unless its first side was the rows'. Now one that names the rows' side at all must be understood, or plainly have it second.
