# Leading darks were set aside if they closely followed live view

Found by a model testing the bridges' fixes from outside, with `pva_leading_darks_after_live_view`. No release had it.

Live view keeps the label of a scan's closing darks. The next scan's leading darks are counted back from its flats, and had to follow a stop of 0.4 s. After one of 0.3 s, the scan completed without them.

Now a shorter stop counts too, if it is 0.09 s more than twice every step around it. `test_leading_darks_are_told_from_live_view_under_their_label_by_a_brief_stop`, in
`tests/bridges/test_sequence.py`, shows it. After a still shorter stop, they are set aside as before.

It costs no time. The risk is that live view which hiccups for that long, at just that frame, passes for darks. How often was not measured.
