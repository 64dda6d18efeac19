# Four smaller gaps in access

The first two were admitted in the notes of 0.7.0. Models that tested access and operations from outside reported the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A worker beside a coordinator could read the secret | The unit ran all roles as one user | `User=slicefarm-%j`, and the guide makes four accounts. It has not been run under systemd | `tests/access/test_deployment.py` |
| Each try with a false token cost a store a read of the ledger | Only true ones were remembered | False ones are too, for 10 s. Each different one still costs a read, 8 at a time | `tests/access/test_proofs.py` |
| A token in capitals, or cut short by a library's message, reached the log | The filter wanted exactly 64 small hex digits | It hides any run of over 32, in either case | `tests/access/test_operations.py` |
| An expired root or intermediate raised no alarm | Only the node's own certificate was looked at | A certificate ends with its longest-lasting chain. The earliest date in the files would be wrong where an old root is listed beside its renewal | `tests/net/test_expiry.py` |
