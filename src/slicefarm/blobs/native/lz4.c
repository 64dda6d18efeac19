/* LZ4 blocks with shuffled bits, as detectors frame them for HDF5. A frame has a thousand, and a call from Python
 * for each would pass the GIL round as often. They come from clients, so every length is checked. */
#include "lz4.h"

#include <string.h>

typedef uint64_t Bits __attribute__((vector_size(16)));
typedef uint8_t Bytes __attribute__((vector_size(16)));

#ifdef __clang__
#define ZIP(a, b, k) __builtin_shufflevector(a, b, PAIRS(k))
#else
#define ZIP(a, b, k) __builtin_shuffle(a, b, (Bytes){PAIRS(k)})
#endif
#define TWO_PAIRS(k) k, k + 16, k + 1, k + 17
#define PAIRS(k) TWO_PAIRS(k), TWO_PAIRS(k + 2), TWO_PAIRS(k + 4), TWO_PAIRS(k + 6)
#define UNROLLED _Pragma("GCC unroll 32")

/* A block has a line of `eights` bytes for each bit of a pixel. This takes `count` bytes of each, 16 at most. */
static inline __attribute__((always_inline)) void unshuffle_some(const uint8_t *lines, size_t eights, size_t count,
                                                                 size_t pixel_bytes, uint8_t *out) {
    static const uint64_t LOW_BITS[] = {0, 0x5555555555555555, 0x3333333333333333, 0, 0x0F0F0F0F0F0F0F0F};
    const size_t total = 8 * pixel_bytes;
    Bytes rows[32], zipped[32];
    UNROLLED for (size_t byte = 0; byte < pixel_bytes; byte++) {
        Bits bits[8] = {0};
        UNROLLED for (size_t bit = 0; bit < 8; bit++) memcpy(&bits[bit], lines + (8 * byte + bit) * eights, count);
        UNROLLED for (size_t step = 1; step < 8; step *= 2) UNROLLED for (size_t i = 0; i < 8; i++) {
            if (i & step) continue;
            const Bits swapped = (bits[i] >> step ^ bits[i + step]) & LOW_BITS[step];
            bits[i] ^= swapped << step, bits[i + step] ^= swapped;
        }
        UNROLLED for (size_t pixel = 0; pixel < 8; pixel++) rows[pixel * pixel_bytes + byte] = (Bytes)bits[pixel];
    }
    /* Each row now has one byte of every eighth pixel. Zipping the halves again and again transposes them. */
    UNROLLED for (size_t round = 1; round < total; round *= 2) {
        UNROLLED for (size_t i = 0; i < total / 2; i++) {
            zipped[2 * i] = ZIP(rows[i], rows[i + total / 2], 0);
            zipped[2 * i + 1] = ZIP(rows[i], rows[i + total / 2], 8);
        }
        UNROLLED for (size_t i = 0; i < total; i++) rows[i] = zipped[i];
    }
    memcpy(out, rows, count * total);
}

static inline __attribute__((always_inline)) void unshuffle(const uint8_t *block, size_t size, size_t pixel_bytes,
                                                            uint8_t *out) {
    const size_t eights = size / (8 * pixel_bytes), whole = eights / 16 * 16;
    for (size_t at = 0; at < whole; at += 16)
        unshuffle_some(block + at, eights, 16, pixel_bytes, out + at * 8 * pixel_bytes);
    if (whole < eights)
        unshuffle_some(block + whole, eights, eights - whole, pixel_bytes, out + whole * 8 * pixel_bytes);
}

bool inflate_blocks(Lz4 lz4, const uint8_t *from, size_t available, size_t block_bytes, size_t pixel_bytes,
                    uint8_t *scratch, uint8_t *out, size_t size) {
    const size_t unit = pixel_bytes ? 8 * pixel_bytes : 1, left_over = size % unit;
    for (size -= left_over; size;) {
        const size_t wanted = size < block_bytes ? size : block_bytes;
        if (!wanted || wanted % unit || available < 4) return false;
        const size_t packed = (uint32_t)from[0] << 24 | from[1] << 16 | from[2] << 8 | from[3];
        from += 4, available -= 4;
        if (packed > available) return false;
        if (!pixel_bytes && packed == wanted) memcpy(out, from, wanted);
        else if (lz4(from, pixel_bytes ? scratch : out, packed, wanted) != (int)wanted) return false;
        if (pixel_bytes == 1) unshuffle(scratch, wanted, 1, out);
        if (pixel_bytes == 2) unshuffle(scratch, wanted, 2, out);
        if (pixel_bytes == 4) unshuffle(scratch, wanted, 4, out);
        from += packed, available -= packed, out += wanted, size -= wanted;
    }
    return available >= left_over && memcpy(out, from, left_over);
}
