# The checker broke its own run

**Found by** the fault campaign, in seed 3 of 50.

**How it showed.** Five scans did not finish, and 3,369 reads had no reference. The cluster was not to blame. The checker had stopped with `OSError: [Errno 14] Bad address: 'mount'` while it restored a disk's power, and so had made no references.

**Cause.** For each reference, it set a variable with `patch.dict(os.environ)`, which empties and refills the whole environment afterwards. Another thread started `mount` just then. Python does that with `vfork`, so the child read an environment that was being freed.
With one thread doing each in a loop, 287 of 1,500 starts failed in that way.

**Fix.** The fork server sets the variable for itself. It costs nothing.

**Test.** `test_a_command_leaves_alone_the_environment_with_which_other_threads_start_tools`.
