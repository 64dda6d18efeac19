# Following files while they are written

## The problem

Most detectors write files, and `submit` could begin only once those were closed. The whole scan then had to be sent and computed after its end. The aim was a tail within 1 s of a stream's, with no frame or angle sent before it is wholly written.

A scan is declared before its first frame, and a saved frame stays for good. But an unfinished file does not show for certain what it will hold.

## The options

| Option | Verdict |
|---|---|
| A reader of its own for each growing format | Not built. Flips, pixel types, picked flats and names would each have a second set of rules |
| Send the frames, and declare the scan at the end | Not possible, since admission and the running sums need the angles first |
| **Assemble the planned scan with the usual reader, from stand-ins, and check it against the finished files** | Chosen |

Every look opens the files afresh, with no lock. The last frame is held back until the usual reader finds the same settings, and the same source for every frame that was sent. So a wrong plan costs a cancelled scan, and no wrong slice.
tomoscan adds `theta` after closing its file, so the check waits for that too.

## When a frame is whole

HDF5 shows a dataset's new length, and even its chunk, before the frame is complete. So a frame counts once its writer has begun another. For the last flat, that other frame is in another dataset.
The first rule compared two looks. But a look reads the datasets one by one, so a frame that is new in it may be older than one that the look before saw. The rule now takes three looks, and a seeded test moves the writer on in the middle of them.

A live test also showed chunks beyond the length that had just been read, which crashed the search for unwritten frames.
Another followed the advice for a killed writer, and `--stopped-early` then used its half-written last frame. That frame is now left out.

A TIFF's header says how long the file must be. A writer can give it that length first, so a file that ends in zeros must rest. Any file that changes after it was sent is compared again at the end.

## The tail

These are for 3,000 small frames at 100 a second, on four cores of a busy machine. An SWMR file was within 0.7 s of a stream from the start. A folder was slower, since every look read all its names.

| Step | One look, CPU s | The last check, CPU s | Tails of a folder, s | Tails of a stream, s |
|---|---|---|---|---|
| The first version | 0.61 | 1.34 | | |
| Parse each name once, and build the folder's contents once for the check | 0.24 | 0.38 | 2.84, 2.26, 2.85 | 0.74, 0.56, 0.74 |
| Skip the look while the only new files carry the counter on | | | 1.90, 1.55, 1.71 | 1.02, 0.55, 0.48 |

A later step remembers the parsed list of angles, the numbers in the names, and which frames were seen to hold counts. The last check then took 0.34 to 0.45 s in place of 0.62 to 0.71.
Both versions ran three times at once, each on four cores of an otherwise idle machine without AVX-512:

| | A stream, s | An SWMR file, s | A folder, s |
|---|---|---|---|
| Before | 0.89, 0.88, 0.82 | 1.45, 1.49, 1.46 | 2.32, 2.22, 2.40 |
| After | 0.88, 0.83, 0.78 | 1.43, 1.46, 1.44 | 1.81, 1.95, 2.03 |

Three more changes shortened the last check. Their gains are from profiles, which double every time.

| Change | Less, s |
|---|---|
| Each name is parsed when its frame is sent | 0.41 |
| No garbage is collected during the check | 0.12 |
| Angles with no unit are not also tried as radians if the frames show nothing against degrees | About 0.1, by its share |

On three cores of a busy machine with AVX-512, the tails were then 0.58, 0.58 and 0.50 s for a stream, 0.86, 0.95 and 1.18 for an SWMR file, and 1.24, 1.18 and 1.41 for a folder. The earlier version was not run beside it.

## Left to do

- Frames of full size have not been timed. One thread reads them, which may not keep up with compressed ones.
- Angles that are measured during the scan need the cluster to take an angle with each frame.
