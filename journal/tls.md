# TLS

## Certificates

The authority and the nodes' certificates are derived from the secret, so none has to be kept or renewed. Each role's
file carries its own (`roles.md`). etcd's certificates were first derived with Ed25519, which browsers refuse. One P-256
authority now serves both.

An authority whose key is on every coordinator is too much for a browser to trust for all sites. The file for browsers
has the same key with name constraints. `cluster.json` has it without, so that adding a store outdates no client's file.

## Cost

The stores' event loops move every byte, so the question was CPU for a GB. `python -m benchmarks.tls` and
`python -m experiments.tls_transports`, with a load of 55 to 65 on 32 cores:

| Transport | Server's CPU, s a GB: in, out | Caller's: out, in | kB a new connection, and after use |
|---|---|---|---|
| uvloop, plain | 0.32, 0.35 | 0.31, 0.44 | 11, 11 |
| **uvloop** | 0.74, 0.71 | 0.73, 0.81 | 35, 329 |
| asyncio | 0.78, 0.75 | 0.74, 0.85 | 298, 567 |
| aiofastnet on uvloop | 0.67, 0.63 | 0.71, 0.66 | 29, 152 |

AES-256-GCM alone costs 0.2 s a GB here, by `openssl speed`, so about half of the extra cost cannot be avoided.

aiofastnet saves a tenth of that CPU and half the memory, but did not show in a cluster. On 1000 x 256 x 2048 scans with
three stores, before bodies went in pieces, the tails were 3.7, 3.3 and 4.3 s with uvloop and 3.5, 4.0 and 4.0 s with
it (plain: 3.4, 2.7 and 2.0 s). That is too little to replace every node's transport for.

| Also tried | Result |
|---|---|
| Writing a large answer in pieces of 256 kB | **Kept.** The server's CPU fell from 0.88 to 0.55 s a GB, on a quieter machine. 64 kB, 128 kB and 1 MB were within 0.07 s of that |
| TLS 1.2, to choose AES-128 | No gain: 5.3 against 5.0 GB/s for the cipher, and dearer handshakes |
| Kernel TLS | Not measured: the kernel offered none |

## Wrong guesses

- Handshakes were expected to cost 0.3 ms. They cost 1.5 ms at the server even in memory, with no event loop. That was
  blamed on OpenSSL 3.0, but [the machine's configuration prefers P-384](ledger-connections.md#options). asyncio cannot resume sessions, so the remedy is to keep connections. A takeover with 1,000 workers should
  cost the new leader about 2 s of CPU for handshakes; that was not measured.
- TLS was expected to hold more memory than plain HTTP. The first run showed 2,094 kB a used connection *without* it:
  aiohttp keeps an idle connection's last answer. Sending in pieces frees that, so plain connections do it too.
