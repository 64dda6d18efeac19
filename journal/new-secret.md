# Changing the secret while the cluster serves

## The problem

Roles' keys, tokens, links and certificates all come from one secret, and a node knew only one. So a change meant stopping every node, and every client failed until it had a new file.
That is also the only way to end the operator's token or the workers' key.

## Options

Only the last was built.

| Option | Restarts of each node | New files for each group | Verdict |
|---|---|---|---|
| Stop everything | 1 | 1 | It remains, for a leak that cannot wait |
| The leader sends nodes their new keys | 0 | 1 | No. Whoever has the old secret can pose as a node, and would get them too |
| Show both secrets' tokens, and cross-sign the authorities | 2 | 1 | No. Authorities that clients already hold allow no intermediate, and etcd shows one certificate |
| One `other_secret`, which is only accepted | 3 | 2 | No. Groups would need the new authority before the second pass, and a new token after it |
| **`next_secret`, and then `previous_secret`** | 3 | 1 | Chosen. Nodes know which is newer, so tokens come from that one from the first pass on |

A store knows a token by a keyed hash in the ledger. During a change, that value has up to three hashes, so a store with either secret can check a new token.
No hash ties an old token to the new secret. So the old tokens end with the third pass, with no write to the ledger.

## Traps

- At first every command used the newer secret's token. `ready` then hung in the first pass, since the coordinators did not know it yet. Now only `describe` does.
- The archive's identity file is named after the first secret, and only the ledger remembers that name. After a new secret and a ledger that is lost with no backup, the operator must rename the file.
  The cluster does not guess, since unrelated clusters may share an archive.
