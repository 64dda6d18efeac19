# A tilt sweep that 0.7.0 queued differs from one made anew: no bug

Seen three times by a model testing from outside.

**How it showed.** 0.7.0 accepts a sweep of `tilt_deg` of a scan whose centre was searched for, and this version computes it. The same request under a new name gives other bytes.

**Cause.** 0.7.0 fixed the original's centre in the sweep's settings when it accepted it. This version leaves the centre open, and searches with each tilt.

**Why it stays.** A scan's centre never changes, and its bytes are those of `reconstruct` with its recipe's settings. Both hold. In a trial with a real upgrade, the queued sweep's recipe gave the centre 64.75 and no search. Its slices at -2, 0 and 3 degrees had the bytes of `reconstruct --center 64.75` in both versions. The new sweep found 64.8, 64.75 and 64.76, and so differed in the outer two. Such a sweep has 0.7.0's weakness of one centre for all tilts, for which the changelog says to sweep again.

**Cost.** None, since nothing was changed. No test was added.
