# Rounded stamps excused an ignored trigger

Found by a model that tested the bridges' fixes from outside. 142 projections were saved a step off.

A lag that is clearly no whole number of periods is put down to the clock. With stamps in whole milliseconds and a period of 11.057 ms, nearly all intervals read 11, so they seemed exact, and a lag of 12 seemed no whole period.
The slack now includes the rounding, as that of the other rule already did. `test_rounded_stamps_excuse_no_ignored_trigger` shows it.
