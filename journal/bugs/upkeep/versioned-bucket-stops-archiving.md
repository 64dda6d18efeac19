# A bucket with versions stopped archiving

Found by a model testing the archive from outside, with `versioned_bucket_stops_archiving`.

Such a bucket still lists a prefix that has only delete markers. Each listing queued every deleted scan for erasing again, and erasing always went first.

Erasing now has every second turn. A scan that stays listed is erased at its 1st, 2nd, 4th, 8th listing and so on, unless its erasure is held up.
Remembering it as empty for good would have been simpler, but a paused store can write there afterwards. A new leader begins the count anew, which is why the turns are needed too.

`test_erasures_leave_turns_for_archiving` and the test after it show it.
