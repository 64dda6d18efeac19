# A resumed export deleted the user's own files

Found by a model testing the clients from outside. Script: `clients/export_deletes_users_files`.

**How it showed.** A user stopped an export, saved measurements in `OUT.unfinished`, and exported again. The export exited 0, and the files were gone.

**Cause.** `Draft.take_up` looked for foreign names only if there was no progress file. Four places then removed the whole folder.

**Fix.** Each format says which paths it writes. A resumed export refuses a folder with any other file, and names that file. One function
removes the draft, file by file, and then only empty folders. So a file that appears while the export runs also stays.
Checking the folder's top level alone would have missed a file saved beside the TIFFs in `draft/`, which is the likeliest place.

**Cost.** A resumed export lists its draft's files, and waits for the user to move any that is not its own. The time was not measured.

**Tests.** `test_a_users_file_in_an_unfinished_export_is_in_the_way` and `test_a_users_file_that_appears_during_an_export_stays`, in `tests/export/test_resuming.py`.
