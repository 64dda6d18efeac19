# Angles that come with the projections

## The problem

A stage that ran 0.4% fast and rippled gave slices 14% off with its planned angles, and no warning. Its encoder knows the true angle of each frame, but only as that frame is taken.

## The choice

A projection's angle is a field of its record, so the commit rule covers it: the first record wins, and a resend with another angle gets 409.
Once every projection is recorded, the leader and each worker replace the planned angles by the same function. The scan then *is* the ordinary scan that declared those angles.
Its recipe shows them, its re-runs and exported frames keep them, and `reconstruct` of a file with those angles gives the same bytes.

## Summing before the last angle

At first workers added nothing until the last projection had come. Three things depended on later angles. For a steady turn, `engine/sectors/course.py` now frees each of them, whether the angles are declared or measured.

| What needed later angles | Now |
|---|---|
| When a cell is finished | Sectors are cut at fixed *angles*, from an outline of evenly spaced rays that begins at the first true angle. Its rays end four cells apart, so they reach every patch that a ray between them does |
| The first projections' weights, since their neighbours in direction are the last ones | They are weighed as if the turn were to end exactly. Frames within 2% of each end are kept, and those whose weight then differs are added again, as stand-ins for bad frames are |
| All weights of a whole turn, whose halves interleave | A projection gets the arc along its own pass, shared among the passes over it. For even steps that is the same as before |

The declared angles only tell the direction and the number of half turns. If either proves wrong, the sums begin again, so no byte depends on the plan.

| Option | Why it lost |
|---|---|
| Weights from the planned angles, or the plan in the recipe | A file with the true angles would give other bytes. A stage that overshoots would count some directions twice |
| Giving all of a gap or an overlap to the last projections | Nothing is added twice, but a stage that stops 0.4% short puts 12 of 3,000 steps on one projection, and `tolerance` 0 would lose the bytes of 0.8.0 |
| Keeping the first wedge open to the end | By calculation, every scan's last sector would double |
| A path of its own for uneven angles | An encoder that reads almost exactly the plan cannot be told from an even scan by its opening |

## Results

These are single runs of 900 projections and 640 columns in 15 s. Two workers were capped to need 6 s for a scan, and all nodes shared three cores. Every slice had the bytes of `reconstruct`.

| Scan | Tail, s |
|---|---|
| Ordinary, 0.4% fast and rippled: declared; measured | 0.5; 0.7 |
| A series of three volumes, measured | 0.2 |
| For comparison, a plain scan with all its flats last | 6.3 |

Of 150 random scans, with any first angle, either direction and some bad frames, 146 were followed and had the declared scan's bytes. The other four were over 2% off.

**A wrong guess.** Moving an early cut to the end of the opening is not enough. The rays in between then find their tiles closed, so the stages themselves must be merged.

## What is left

- Narrow scans, half acquisitions and the exact pass still wait for their last angle.
- With uneven steps, closing flats and rings need the whole residual, declared or not.
- The report of such a scan comes only at its end.
