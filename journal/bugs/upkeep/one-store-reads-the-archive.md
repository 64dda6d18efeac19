# Health counted a spare while only one store could read the archive

Found by a model testing access from outside (`archive_on_one_store_is_all_well`).

**How it showed.** Two of three stores restarted without the archive's mount. `ready` passed, and health said that any node may fail. With the third stopped, an archived scan could not be read.

**Cause.** The leader tried the archive through one store at a time, and only logged a failure.

**Fix.** Once a scan is archived, it asks each store of the tier every second. One that answers but cannot read the archive has `store_trouble`, unless none can, which is `data_unreachable`.

**Cost.** A look-up in the archive for each store and second. Readers are still sent to such a store, and try again.

**Test.** `test_a_store_that_cannot_read_the_archive_while_others_can_is_in_trouble`.
