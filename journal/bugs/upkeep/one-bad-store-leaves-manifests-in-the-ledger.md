# One store that took no writes left manifests in the ledger

Suspected by a model that read the code, and shown with a stand-in for the stores.

**How it showed.** With one of three stores refusing writes, archiving left a spare copy of some scans' manifests in the ledger. Nothing was lost.

**Cause.** A manifest goes to the archive by way of a store's disk, and one store was drawn at random and tried once.

**Fix.** That write is hedged over the stores, like that of any other manifest. A store that has lately failed is the last choice for checking it.
The check itself is still tried once, so a store that stops at just that moment leaves one spare.

**Cost.** A slow store may get a needless copy, which is erased with the scan's others.

**Test.** `test_a_store_that_takes_no_writes_leaves_no_manifest_in_the_ledger`.
