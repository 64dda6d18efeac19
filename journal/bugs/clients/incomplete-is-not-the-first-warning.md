# A result that lacks frames did not say so first

Found by a model testing the clients from outside. Script: `clients/incomplete_is_not_the_first_warning`.

**How it showed.** A scan that was declared with `lost_frames` had no warning at all. In a re-run or an export, a finding came before the mark.

**Cause.** The mark was only a note that some senders added, and notes came after the report.

**Fix.** `incomplete_first` orders the warnings of statuses, recipes and exports, and adds the mark if `lost_frames` has none.

**Cost.** Warnings come in another order, and a scan with `lost_frames` may have one more.

**Test.** `test_the_first_warning_says_that_frames_were_lost`, in `tests/coordinator/test_derived_settings.py`.
