# Beam hardening worked on flats of another exposure

A model testing public file formats from outside gave tomoscan's flats three times the projections' exposure. `--beam-hardening` then made the error 0.50, against 0.26 without it.

**Cause.** Such flats add ln 3 to every line integral. The ramp filter takes a constant out, so frames were never scaled. But the curve bent it first. tomoscan's `flat_exposure_time` was not read either.

**Fix.** Files and the pvAccess bridge note both exposures, as NXtomo's reader already did. `fourier-11` takes the constant out in front of the curve and of any steps. Re-runs and exported frames keep the note, so sweeps of the curve are right too.

| Option that lost | Why |
|---|---|
| Scale the flats as they are read | Flats usually have the shorter exposure, and would overflow their type. Plain scans would get other bytes |
| A new field of the settings | Clients and nodes of 0.11.0 refuse unknown fields, so they could no longer read plain scans of such files |
| Fold the constant into the coefficients | A recipe that is passed on would fold it in twice |

**What the first fix missed.** A model that tested it from outside found three cases, each with an error of 0.53.
Lent flats came without their exposure, and exported frames kept the note when other flats replaced theirs, which was a regression. Whatever replaces the flats now rewrites the note.
And a followed file whose exposures were filled in at its close ended with other slices than the file's. It is now cancelled, like any that ends with other settings.

**Limit.** Equal exposures leave no note, so a lender or an export with those cannot say what they were.

**Tests.** `test_beam_hardening_allows_for_flats_of_another_exposure`, and those of the notes in `tests/sources/test_facts.py` and `tests/bridges/test_plan.py`.
