# Copies on a drive that had stopped answering counted as sound

Found by a model that checked clients' records under faults. Script: `hung_disk_counts_as_a_copy`, with a loop device that hangs.

**How it showed.** After eight times `repair_after_s` nothing had been copied, no repair was pending, and health said that one more store could be lost.
When one was, 5 of 27 acknowledged frames could not be read.

In `hung_disk_never_drains`, a drain of such a store moved nothing, since listing its folders hung.

**Cause.** The store listed its copies from memory and the kernel's caches. It knew that its writes hung, but that says nothing about reads.

**Fix.** While writes hang, the store reads its folder's stamp from the medium. If that takes 5 s too, it stops reporting until either returns. So it is down like any other store:
readers go elsewhere, health counts it, and repair begins after the usual wait. Both trials have threads of their own, since a hung disk fills the shared ones.

Calling every folder unreadable was the other option. It would copy the whole store after a short stall. Going by the writes alone would give up the readable copies on a frozen file system.

**Cost.** It takes about 13 s to notice. Health then says only that the store is silent, and its log has the reason. It is then [drained like any store that is down](drain-of-dead-store-never-ends.md).

**A drive that takes writes and hangs only on reads** was not noticed at first. The read is now also tried every 5 s, and the store falls silent once it has hung for 30 s.
That is long, since a sound read may wait behind writes. It costs one page's read, and was tested only with a read that is made to hang.

**On btrfs.** A model that read this fix suspected that a cache could answer the trial. On a loop device with btrfs, six of six reads of the stamp never reached the device, since
so small a file lies among the metadata. The store now keeps a page of noise in the file `pulse`, and reads that directly. Six of six reads of such a file reached the device, with and without compression.
That costs one file and one write at the first start. A test of deletion, which counts a store's bytes, now leaves that file out. ZFS could not be tried. Before 2.3 it has no way to pass its cache, so the manual names the setting that it needs.

**Tests.** `test_a_disk_that_takes_writes_and_answers_no_reads_is_dead_after_a_long_while`, `test_the_trial_read_is_of_a_whole_page_that_no_file_system_keeps_with_its_metadata` and `test_a_store_falls_silent_while_its_disk_answers_neither_writes_nor_reads`.
