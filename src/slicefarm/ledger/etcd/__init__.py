"""The ledger of a cluster on several machines: etcd members, each behind a launcher that trusts no disk."""
