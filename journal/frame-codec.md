# How frames are packed

Blosc's LZ4 with bit shuffling took one Python call and one checksum for each block of 8 rows. That was 1.1 s of a store's CPU
for each GB, and each block was checked in Python again by the second store, by the store that served it and by the worker. A
task of one row also had to fetch eight.

## Options

`python -m experiments.frame_codecs`, on a busy 32-core AMD EPYC. Each cell has the packed size over the plain one, then GB/s
of one core for packing and for unpacking. Ours include the checksums, and Blosc's do not.

| | Synthetic | 12 bits, left-aligned | 0.05 photons a pixel | Pin | Tooth (float32) |
|---|---|---|---|---|---|
| LZ4, bit shuffle, 8 rows (0.4.0) | 0.674, 1.2, 2.7 | 0.426, 1.2, 2.5 | 0.053, 1.7, 2.8 | 0.863, 0.5, 1.1 | 0.485, 1.4, 3.0 |
| The same, 1 row | 0.693, 0.7, 1.7 | 0.446, 0.7, 1.4 | 0.070, 0.9, 1.5 | 1.042, 0.1, 0.2 | 0.537, 0.5, 1.4 |
| Zstandard 1, bit shuffle, 8 rows | 0.674, 0.5, 1.3 | 0.411, 0.6, 1.0 | 0.028, 0.9, 1.2 | 0.858, 0.1, 0.2 | 0.470, 0.5, 1.1 |
| Zstandard 1, byte shuffle, 8 rows | 0.685, 0.3, 1.0 | 0.443, 0.3, 0.8 | 0.043, 0.6, 1.0 | 0.944, 0.1, 0.2 | 0.526, 0.5, 0.8 |
| Offsets from the least of 32 pixels, 1 row | 0.648, 3.9, 5.3 | 0.399, 2.0, 6.2 | 0.102, 4.9, 7.7 | 0.863, 3.2, 4.5 | 0.518, 1.8, 3.7 |
| **Differences in groups of 32, 1 row** | 0.634, 3.9, 3.1 | 0.385, 4.1, 3.2 | 0.121, 4.9, 3.6 | 0.787, 3.4, 2.8 | 0.503, 3.8, 2.2 |
| Differences in groups of 16; of 64 | 0.635; 0.640 | 0.385; 0.391 | 0.106; 0.135 | 0.778; 0.824 | |

The low bits of a count are photon noise, so a dictionary coder finds nothing there and spends its time looking. All that
can be saved is the bits above the noise, and plain bit packing does that. It needs no context either, so every row is a block,
and any band is one range of the blob.

Offsets were built first, and unpack 1.7 times faster. Differences were kept, since the bytes cross the link once and go to two
disks, and the one real scan in counts takes 9% fewer. The slower unpacking costs a Kestrel scan about 3 core-seconds. The
experiment still works out the offsets' sizes.

The price is paid on frames that are nearly empty, which take 0.12 of their size and not 0.05, and on floats, which take 4% more.
Transmission frames are not nearly empty, and the link is sized for noisy ones, so there is no second codec for them.

Each row has a CRC-32C, seeded with the blob's name and the row's number. It replaces a 64-bit XXH3 for each 8 rows, because the
check had to move into C, where XXH3 would be a library to build against and CRC-32C is one instruction. It runs at 12 GB/s. On
processors other than x86-64 it is a table, which is much slower and was not measured.

Blobs name their codec. A store repacks the rows of a frame from 0.4.0 as it serves them, so workers know only one.

## Frames that are packed already

A store takes Dectris's bitshuffle-LZ4, unpacks it for the digest, and packs it again. Storing it as it came would save that, but
its blocks do not end with rows, and have no checksums. So the gain is the sender's: a bridge no longer unpacks, and sends 0.69 of
the bytes for a noisy frame and 0.014 for the recorded EIGER2 one. The store pays.

| Unpacking, in ms | Noisy, 8 MB | EIGER2, 36 MB | |
|---|---|---|---|
| `dectris-compression` | 1.3 | 21 | Every store would need a C++20 compiler and a minute's build |
| Our LZ4 blocks, then `imagecodecs` to unshuffle the frame | 4.4 | 58 | Too slow to give to bridges |
| **Both in C, block by block** | 2.3 | 8 | Bridges use it too, and need that library no more |

A call from Python for each 8 kB block was not tried: it would give up the GIL a thousand times a frame. Our C loop [later](cpu-of-a-scan.md#what-lost-or-was-not-built) came to call liblz4.

## Wrong guesses

- Wider vectors would help. With `-mavx2` the offsets unpacked a tenth faster and packed slower, so there is one portable build.
- Zstandard would save bytes on noise. It saved none.
- Bytes after a chunk's last block could be refused. The library that bridges used ignores them, so a detector that pads its
  buffers would have lost every frame.
