# A damaged copy counted as sound, and one read error held up everything else

Scripts: `stores/medium_error_is_not_damage`, `stores/scrub_reads_page_cache`, `stores/unreadable_folder_ends_scrubbing`, `stores/unreadable_index_stops_repair`,
`stores/restored_frame_stays_lost`, `stores/store_exits_when_disk_is_detached`. Found by a model testing the stores of 0.7.0 from outside, on ext4 with bad sectors.

| How it showed | Cause | Fix |
|---|---|---|
| A frame on a bad sector was never mended, and was lost with the other disk | Three error codes counted as damage, and a direct read gives others, such as `ENODATA` | Every error counts, but a missing file and a lack of descriptors or memory |
| That blob kept 145 others from their second copies | Any failed copy was blamed on its target, which was then avoided for all scans | The source says who failed. A bad blob is skipped, and a bad target is only chosen last |
| Rot under a small frame was never found | Scrubbing, and the proof before a drop, read the page cache | They read directly. Only such a read clears a mark |
| One unreadable folder ended all scrubbing, silently | Listing the scans raised | Each folder fails by itself, as `unreadable`, and health shows it |
| One bad sector in an `index` made its pack useless | The read was not guarded | Its readable pages go into a new file, the rest is rebuilt from the pack, and the old file is kept |
| A restored frame stayed LOST until scrubbing came by | Marks of damage outlast a restore, and nothing read the copy | An audit reads marked copies before it calls them lost |
| A store crashed when its disk was detached | `statvfs` was not guarded | It reports trouble and no room |

Since any error now counts, a reader's handler judges only what fails in its thread. Otherwise an error of the reader's socket would mark a copy.
That also takes the writing of marks off the event loop.

## Failed attempts

- An unreadable folder was first listed as empty. The test with power cuts then never ended, since it waits for a dead disk to raise. It was right:
  two disks that fail for a moment would have made data LOST. Such a folder now makes data unreachable.
- `POSIX_FADV_DONTNEED` drops only whole pages, which may be 2 MB, so it serves only where the file system refuses direct reads.
- Overwriting the bad page of an index would heal it, but after a passing error it would erase the only lines of blobs that 0.5.0 wrote.

## Cost

Scrubbing small blobs now takes up to 500 reads a second from the disk, in the order of the pack. Repairs, archiving and resends read small blobs from the disk too.

## Tests

`tests/store/test_failing_disks.py`, and those about marks, folders and copies in `tests/coordinator/test_upkeep.py`.
