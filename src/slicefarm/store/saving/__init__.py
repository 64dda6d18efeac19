"""The commit rule: sync two copies on two machines, and then write one record."""
