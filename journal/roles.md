# A credential for each role

## Problem

Every node read one file with the secret, and everything was derived from it. So any of 64 compute nodes, or any account
that could submit a Slurm job, could derive the operator's token, and the one token for calls between nodes opened the
ledger and every store's `/erasures`. Reading the code showed three more ways in that a narrower token would not close:

- `/pairs` took any blob's name and replaced the file, so whoever could write a slice could overwrite a frame.
- Readers get a store's preview in place of the file of the same name, and `/previews` took a slice's name.
- All certificates had one private key and could dial, so any node could join etcd or use another's certificate.

## Options

Only those in bold were built. The others were ruled out by argument.

| Between nodes | Verdict |
|---|---|
| Mutual TLS, with the role in the certificate | Plain clusters would need a second mechanism, and browsers would be asked for a certificate |
| One token for each role | A store is shown the coordinator's token in every audit, and could take it to the ledger. Stores also run beside workers |
| **A key for each role, from which it derives a token for each server's role and host** | A server keeps only fingerprints, and what it is shown opens nothing else. It costs a dictionary look-up and one SHA-256 a request |

| How a store checks a group's token | Verdict |
|---|---|
| It keeps the secret | It is an operator |
| It gets a narrower signing key, or tokens are signed with a private key | Tokens of 0.4.0 are HMACs under the secret itself, and must stay valid. They would need a second mechanism |
| It asks a coordinator | Frames are saved while no coordinator runs |
| **The ledger holds a keyed hash of each token** | Old and new tokens are alike, since a coordinator can recompute any token from its record. It costs one more ledger read for each token in a store's life |

The price of the last is that a well-formed forgery now costs a ledger read. A store runs at most 8 of those at once, of
its 128 calls, and remembers nothing about them. Coordinators still check the signature, with no read. The hashes have
keys of their own, so they cannot race with a revocation, and 0.4.0 ignores them.

Links keep a shared key, since a store signs one anew when it sends a reader to the other copy. It is a key of its own,
so links from 0.4.0 end. A client follows a link at once.

## Wrong guesses

- A plain hash of the token seemed enough. But the ledger outlives a change of secret, so the old tokens would have
  gone on working at stores. The hash is keyed.
- Refusing every write to a name that exists seemed right. But hedged and repeated writes are normal, and repair
  replaces damaged copies. A store now writes its own sound bytes again, which also syncs them.

## Left open

A worker can put other bytes under a published slice's name on a store that has no copy, and repair may adopt them if
it needs that store. Checking the digest on arrival would unpack every slice once more, and would not stop a forger,
since XXH3 is not a cryptographic hash. A worker can also simply compute a wrong slice. Frames are safe from both.
