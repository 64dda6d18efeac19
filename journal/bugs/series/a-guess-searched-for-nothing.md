# A re-run with a guess of the centre searched for nothing

A model testing slices from outside sent a scan with a wrong centre, and re-ran it with `--center-guess`. The re-run kept the wrong centre.

**Cause.** A re-run inherited the centre unless its geometry changed, and a guess did not count.

**Fix.** A guess without a centre takes away any earlier one, whether that was given, found, or given to an earlier re-run.

**Test.** `test_a_guess_alone_makes_a_rerun_search_again`.
