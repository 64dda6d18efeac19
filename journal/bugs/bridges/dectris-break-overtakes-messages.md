# A break in the connection overtook the messages before it

Found by a model testing the bridges from outside, with `dectris_flats_of_a_missed_scan` and `dectris_series_cut_short_called_whole`.

If the link broke while the bridge was a few messages behind, a later scan was completed with the flats of one that had been missed. Or a series was finished with 130 of its 240 projections, "with no loss".

ZeroMQ reports a break on a socket of its own, at once. The queued messages came after it, and looked like proof that the detector was back.

The break now waits until the queue is empty. If the connection is back before then, nothing shows where in the queue it lies, so it counts before each of the next 32 messages.
A series whose end message never came is not whole either, nor is one whose images got their slots only at its end.

It costs a look at the events' socket for each message. `tests/bridges/test_breaks.py` shows it.
