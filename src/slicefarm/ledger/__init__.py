"""A small linearizable key-value store: SQLite on one machine, etcd on several. It knows nothing of scans."""
