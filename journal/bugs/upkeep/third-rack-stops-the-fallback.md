# With three racks, frames were refused while one could take them

Found by a model that followed a lead from reading the code. Script: `suspected/third_rack_stops_the_fallback`.

**How it showed.** One rack was down and another full. Every frame got 503, although the third had two sound machines.

**Cause.** `CopyWriter.on_two` fell back to two machines only if exactly two racks were configured.

**Fix.** It falls back whenever no two racks take the write. The leader [queues such a record for repair](rack-hiccup-leaves-one-rack.md).

**Cost.** A write that every store refuses is tried twice.

**Test.** `test_copies_go_to_two_racks_whenever_two_take_them` in `tests/store/test_racks.py`. It had required the refusal, against the manual.
