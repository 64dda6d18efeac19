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

## Without private names

The native loop needs the addresses of an `SSL` and its two `BIO`s, which it took from three private attributes of pyOpenSSL.
`python -m experiments.tls_options` gave these core-seconds a GB for sending and receiving, in one or two runs on Zen 5 cores of an overloaded machine:

| Option | Outcome |
|---|---|
| No TLS | 0.62, 0.42 |
| Python's `ssl`, on Debian 12's OpenSSL 3.0 | 1.32, 1.24 |
| pyOpenSSL's public interface, on the socket | 0.95, 1.06 |
| The same through memory, with the fewest calls that it allows | 0.92, 0.97. It takes the interpreter's lock for each record, so threads could not help |
| The native loop on the system's `libssl` | Not built. AES-128-GCM makes 3.8 GB/s there, and 19 in the wheel of `cryptography` |
| **The native loop, with OpenSSL called through `cryptography`'s `Binding`** | 0.84 to 0.92, 0.61 to 0.63 |

So `net/openssl.py` now makes its own `SSL`, and pyOpenSSL is no longer needed. No name with an underscore is left, **but `cryptography` does not promise to keep `Binding`** for anyone but pyOpenSSL.
pyOpenSSL 26.5 uses all the names that we do, but for six that check a host's name and explain a refusal: `SSL_get0_param`, `SSL_get_verify_result`, `X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS`,
`X509_VERIFY_PARAM_set1_host`, `X509_VERIFY_PARAM_set1_ip` and `X509_VERIFY_PARAM_set_hostflags`. The major version is therefore pinned to the one that was tested.
If those go, connecting fails loudly, and `service_identity` can check the name after the handshake. It would refuse certificates that have only a common name.

## Looking for a supported way

None is as quick, so `Binding` and its pin stay. These are two runs of `experiments.tls_options` on busy Zen 5 cores, in core-seconds a GB:

| Option | Sending | Receiving | Supported? |
|---|---|---|---|
| No TLS | 0.27, 0.24 | 0.19, 0.15 | |
| **The native loop on `Binding`** | 0.55, 0.55 | 0.45, 0.43 | No |
| The same with VAES masked, which stands in for Debian 12's `libssl` (one run) | 0.95 | 1.12 | That library's C interface is |
| pyOpenSSL's public interface | 0.85, 0.76 | 1.05, 0.78 | Yes, but it takes the interpreter's lock for each record |
| rustls, through `rtls` 2026.10.3 | 1.06, 1.02 | 1.02, 0.98 | Yes. Each piece is copied to and from `bytes` |
| Python's `ssl` | 1.27, 1.15 | 1.47, 1.65 | Yes |

The stores cross 29 GB in a quarter scan, so the best of the others would add about 10 core-seconds. `boring-ssl2` needs Python 3.14. The wheel of `awscrt` exports the C functions of s2n-tls,
but using those would be no more supported than `Binding`. wolfSSL was not tried. Once the systems that the manual names have an OpenSSL with VAES, the native loop should take its six addresses from `libssl`.

## aiohttp's undocumented parts

No name of aiohttp's that begins with an underscore is used. `net/server.py` still subclasses `RequestHandler`, and overrides `handle_error` and `finish_response`, which its manual leaves out.
Without them, a malformed request would get aiohttp's plain-text answer, which may quote a token. It has no hook for that, so its minor version stays pinned.
