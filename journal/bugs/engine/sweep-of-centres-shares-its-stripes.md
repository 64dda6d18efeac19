# A sweep of centres removed the stripes of its middle one from all

Found by the simulator, once its workload had corrections.

Where rings are removed in front of other corrections, the centre says which stripes are true rings. A sweep's centres shared their lines, so its slices were not those of re-runs with the same centres.
Each centre of such a sweep now has a sum of its own. `test_each_centre_of_a_sweep_has_its_own_rings_and_its_closing_flats` shows it.
