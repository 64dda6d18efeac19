"""The words that every role shares: scans, errors, configuration, ledger records and messages. No network I/O."""
