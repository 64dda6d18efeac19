# Late rings decided otherwise than the exact pass

**Seen.** Of about 1,000 made-up scans in sectors, seed 30217 differed from the exact pass by 0.065 of the noise, against a bound of 0.033. It took both rings and closing flats, and either alone gave 0.009.

**Cause.** Two columns that mirror each other lay at the threshold between a stripe and a real ring. Sectors summed the stripes with the opening flats and corrected them afterwards. The exact pass corrected each line. The last bits differed, and so did the decision.

**Fix.** Every yes-or-no decision that depends on the gains was listed.

| Decision | Now |
|---|---|
| Stripes, zingers | The exact pass of a wide scan also goes by the opening flats, so both ways have the same bits |
| Bad projections | Sectors judge them again with 0.98 and 1.02 of the beam's change. Any other verdict means the exact pass |
| Whether a count at the ceiling is an overflow or a marker | If the two gains disagree for a pixel that reached it, the row takes the exact pass |
| Bad pixels, darks, ceilings | These already meant the exact pass |

**A second breach.** All the made-up scans had a late centre. With a given one, sums got the rough flattening, whose window is 3% off, while the decoder adds rings as if it were flat.
Strong rings in air then differed by 0.036 of the noise. Every scan with late lines now gets the fine flattening, and the trials also run with `--center-given`.
