# A damaged leading flat stalled its scan

The README listed it as reported but not reproduced, and `test_a_damaged_leading_flat_is_left_out_and_the_closing_ones_move_up` reproduces it.

A scan did without a leading flat that never came, but damage showed only when the frame was sent, after the scan had been declared with it. Leading flats and darks are now unpacked before that.
A damaged one is left out, with a warning, and the later slots move up. The cost is one more unpacking of each, before the scan's first frame is sent.
