# A ledger member that the upgrade had missed never rejoined

**Found by** a model testing the operator's tools from outside (`late_upgraded_ledger_never_rejoins`).

| How it showed | Cause | Fix |
|---|---|---|
| Once it was upgraded, it stayed out for good and logged nothing | It had founded the cluster while it ran 0.7.0, so that had no token. A joiner waits for the token to name the cluster | A member's status gives its format. One of an earlier release counts as down, and the others log its name |
| Until then, clients got 422 | A caller could not decode its answers, and took that for final | The caller passes over such a member |

**Not built.** Letting members join a cluster without a token. The marks that it gives out could not be told from those of any other cluster of 0.7.0.

**Cost.** While a voter runs an earlier release, the ledger does not start. Before, it sometimes served.

**Tests.** `test_no_cluster_is_founded_with_a_member_of_an_earlier_release` in `tests/ledger/test_etcd_misfits.py`, and the last one in `tests/ledger/test_client.py`.
