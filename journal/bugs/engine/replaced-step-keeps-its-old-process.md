# A step that was replaced under the same version gave slices that their recipe did not name

Found by asking what the 15 s for which a trial is kept can do. A new version was safe: a kept process has the old code that the recipe names, and a new process is refused.

But processes were kept by name and version alone. After an edit with no new version, a trial recorded the new code's digest, and a kept process made the slices with the old code. A scan that was accepted before the edit got the new code in any new process.

Processes are now kept by the digest too, and each new one repeats the sample with the values of its trial. That is one more call for each process.
`test_code_that_is_replaced_under_its_version_makes_only_the_slices_of_its_own_trial` shows both ways.
