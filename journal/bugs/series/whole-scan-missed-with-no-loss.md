# A bridge missed a whole scan, and ended "with no loss"

Found by a model testing the bridges from outside, with `whole_scan_missed_with_no_loss`.

Either bridge was cut off for one scan of three. It had seen the series ids jump, or tomoscan run the scan, but used that only to stop lending flats.

A break now counts as a loss until something shows that it hid nothing: the next series id, running frame ids, the same latest frame, or tomoscan having run no scan.
Dectris series that were taken after a kill are a loss too. Those after an ordinary stop are only listed, since nobody asked for them.

The cost: a bridge that is stopped after its detector was switched off exits with 3, unless tomoscan is in reach. `tests/bridges/test_breaks.py` shows it.
