# The recipe of an upgraded scan lacked its guess

**Found by** a model testing upgrades from outside. A wide scan that 0.6.0 or 0.7.0 had left stalled, with no centre, was finished by the new release. In some runs `reconstruct` with its recipe gave other last bits.

**Cause.** The slices were right, and all of one engine. Their recipe lacked `center_guess`, about which wide scans are summed until the centre is found.
Such a scan takes the new engine at the first tick after it resumes. If its centre came sooner, the leader applied that to the old engine's settings, which have no guess. The workers began again from the declared settings, and so had one. Loading the scan again mended the recipe.

**Wrong guess.** The wider kernel for late centres was suspected. This scan has too few angles to use either kernel, and 0.9.0 gives the same bytes.

**Fix.** The leader applies a found centre to the settings as acquired, as workers do. The script had failed in three of four runs, and then passed four of four.
Later, six such scans of 0.6.0 and six of 0.7.0 were finished with `fourier-10`, and each had its recipe's bytes.

**Test.** `test_its_recipe_has_the_guess_of_its_workers_if_the_centre_came_before_the_new_engine`.
