# Scans that were restored as root were called lost, or could not be erased with all well

**Found by** a model testing the operator's tools from outside, as two leads. Both then showed on a cluster whose stores had no right to override file modes.

**How it showed.** With packs that the stores might not read, health raised `data_lost`, whose advice ends in deleting the scan. The stores also set their
indexes aside as unreadable. With folders that they might read but not write, a deleted scan stayed on the disks while health was `ok`. `check` passed both times.

**Causes.** A store took "permission denied" for damage. It told only the leader's log of a failed erasure. And the leader called a manifest
lost although a store could not read the scan's folder, for whatever reason.

**Fix.** A folder counts as unreadable if the store may not read its pack, its index or a file that passes for damaged. Its scan is then unreachable, and
`store_trouble` names the path. So it does for a failed erasure. A manifest is lost only once every store that could have it has listed the folder.
`check` names the first folder, pack or index that the store's account may not read and write.

**Failed attempt.** The stores' half alone passed its tests, and the cluster still said `data_lost`. That showed the leader's half.

**Cost.** Each listing of a scan opens its pack once. An index of another account is no longer rebuilt, but waits for `chown`. The warning lasts a minute longer than its cause.

**Tests.** `tests/store/test_permissions.py` and `tests/system/test_unreadable_folders.py`.
