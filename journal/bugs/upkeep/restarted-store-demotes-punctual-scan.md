# A store that restarted took a punctual scan for a fast one

A model that tested the stores from outside found it, with `stores/restarted_store_demotes_punctual_scan`. The scan's frames were then refused, and a later scan's were saved.

**Cause.** A store timed frames from the first that it saw. After a restart, a cut or a pause that is an old one, so all that follow seemed early.

**Fix.** A frame is early only if it is also early by the time of the scan's acceptance. In the script all 299 frames of the earlier scan are now saved.

**Cost.** A scan that is declared some seconds before its first frame may send that many seconds ahead. A store's wrong clock can change the order, but no result.

**Test.** `tests/store/test_pace.py`.
