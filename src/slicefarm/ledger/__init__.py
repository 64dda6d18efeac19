"""A small linearizable key-value store: SQLite on one machine, etcd on three. It knows nothing of scans."""
