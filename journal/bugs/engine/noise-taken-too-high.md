# Late corrections went by more noise than there was

**How it showed.** Late corrections must stay within a 30th of the photon noise. A sweep of 2,149 new scans looked for errors that the estimates miss: plates at about one angle a column,
turns of 60 to 350 degrees, and 1,030 to 2,048 columns. 1,307 were corrected late, and the worst was 0.028 with its rounding, or 0.022 when binned by 16. So the estimates of the errors held.

But the bound is a ratio, and those scans all had white, steady noise and twenty flats. Varying that found four ways in which the engine's *noise* was too high.
It rounds what it codes to a 50th of that noise, so any excess becomes an error.

| Scans | The engine's noise over the true one, at worst | Worst error | Now |
|---|---|---|---|
| A scintillator's blur of 0.6 to 2.5 pixels, mostly with sharp filters | 2.43 | **0.041** | 1.08, and 0.020 |
| A beam that is refilled two- or fourfold after the first 70 projections | 1.75 | 0.023 | 1.08, and 0.017 |
| A sample with a fine grain, and only one opening flat | 33 | **0.18** | The exact pass |
| The same with ten | 1.16 | 0.017 | The same |
| The same with ten that had a third of the light | 3.12 | **0.052** | 1.07, and 0.018 |

The first two rows are the same 150 seeds before and after. Three more of them now take the exact pass.

**Fix.** `Noise.shares` lowers the estimate at the end of the scan. The share of the filter's power beyond a difference over two columns is charged at the noise of the finest detail.
The light of 64 projections from all over the scan is compared with that of the opening. A change of under 15% of the variance is ignored, so scans with white, steady noise keep their bytes.

A grain that moves by more than its size from one projection to the next *is* noise, to any measurement of the projections. Only two flats can tell them apart, and their noise is scaled down if the projections are brighter.
So a recipe with late corrections and fewer than two opening flats is not summed in sectors, and a row with fewer than two good ones takes the exact pass.

**Not chosen.** At low spatial frequencies nothing moves by its own size, so the noise could be measured there. But that is up to five times the noise that a blurred detector has
where the filter passes most, so it would have needed a guess of the blur.

**Cost.** A scan with one averaged flat, or with `flat_value`, waits for its centre as it did in 0.8.0. A blurred detector's noise when binned is still taken two to five times too low, which sends some rows to the exact pass needlessly.

Of 619 further scans of the first three kinds, with new seeds, 406 were corrected late. The worst error was 0.020, or 0.015 when binned, and the noise was at most 1.11 of the true one.

**Tests.** `test_corrections_go_by_no_more_noise_than_there_is_if_it_is_blurred_or_the_beam_is_refilled`, the one after it, and cases in two more of `tests/engine/test_sectors.py`.
