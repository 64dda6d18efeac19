# A drift was blamed on the angles

A model testing from outside found it, with the script `files/drift_blamed_on_the_angles`.

**How it showed.** A full turn whose axis crept by 4 columns was refused, and the scale that the refusal named made the slices worse. Of 120 drifting scans, 30 were refused.

**Cause.** A path that did not fit was tried with other scales of the angles, and with nothing else. A sine of another frequency fits a sine plus a slope.

**Fix.** The path is also fitted with a slow creep, whose size counts against it. If that does about as well as the scale, the finding is `motion`. Opposite views need a misfit of over a tenth of a bin to suggest a doubled scale. None of the 120 is refused now.

**Wrong guesses.** A creep of any size fits the pin with angles that are a third too large, so its size matters. And a creep that only had to reach the usual tolerance excused 5 of 30 scans with shuffled or grossly scaled angles, whose tolerance is wide.

**Cost.** One of the set's scans with shuffled angles gets `motion`, where it was refused.

**Tests.** The first two in `tests/engine/test_sound_input.py`.
