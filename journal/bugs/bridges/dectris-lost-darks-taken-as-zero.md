# A Dectris scan that had lost all its darks got a dark level of zero

**Found by** a model testing the bridges from outside, with `dectris_lost_darks_taken_as_zero`. A break of the link took a whole series of darks. The scan completed with the warning that it had none.

**Cause.** The bridge remembered only lost flats. [The earlier fix](../engine/lost-darks-taken-as-zero.md) needed one of the darks to have come.

**Fix.** A series of darks without images counts as lost too. So do darks that `--order` names, or that were waiting, when the bridge missed a series. So do those that `--order` names if a series with a marker on each image holds a whole scan, and they fit among its missing images. Two more models found that case. A first fix for it took any lost first image for darks, and so held up sound scans. New darks before the projections make up for either.

**Cost.** Such a scan waits in the spool for `--darks-from`. Without `--order`, darks whose very start was missed cannot be told from none, which is normal for these detectors. The log then lists the missed series, and the exit status is 3.

**Tests.** `test_darks_of_which_no_image_came_count_as_lost` and the four after it.
