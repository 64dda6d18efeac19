# `submit` gave up while the kernel was still sending

Found by a model testing the clients from outside, after the first fix for slow links. Its script, `submit_gives_up_on_a_slow_link`, sends 100 frames of
1024 x 1024 over 15 Mbit/s: 127 MB crossed the link, 23 frames were saved, and `submit` exited 1.

**Cause.** An upload counted as moving only while the kernel took more of it. The kernel takes megabytes at once, and with fifty uploads on one link
those need longer than an attempt may last. The first fix had worked out its floor of 11 Mbit/s without those buffers, and had not measured it.

**Fix.** On each tick, an upload asks the kernel how much is still queued, and any change counts as movement. The script's file now takes 124 s, where the link needs 121 s.

**Cost.** One system call for each upload under way, four times a second.

**Test.** `test_a_frame_that_the_kernel_took_at_once_may_take_longer_than_its_limit_to_arrive` in `tests/client/test_slow_links.py`.
