#include "strips.h"

#include <string.h>

#include "widest.h"

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 32")
#ifdef __clang__
#define SHUFFLE(a, b, source) __builtin_shufflevector(a, b, EACH_LANE(source))
#else
#define SHUFFLE(a, b, source) __builtin_shuffle(a, b, (Lanes){EACH_LANE(source)})
#endif
#define ZIP_LOW(lane) lane / 2 + lane % 2 * LANES
#define ZIP_HIGH(lane) ZIP_LOW(lane) + LANES / 2

enum { MOST_LANES = 16, LAG = 16 };

/* A row with room for the lags, in an odd number of cache lines, so that rows do not crowd each other out. */
INLINE size_t padded(size_t columns) { return (((columns + LAG * MOST_LANES) / 16 + 1) | 1) * 16; }

size_t strip_scratch_bytes(size_t columns) {
    return 3 * MOST_LANES * (padded(columns) + LAG * (MOST_LANES + REACH + 1)) * sizeof(uint32_t);
}

INLINE uint32_t *aligned(void *scratch) { return (uint32_t *)(((uintptr_t)scratch + 63) & -64); }

INLINE uint32_t bits_of(float value) { return (union { float value; uint32_t bits; }){value}.bits; }

/* Adding this constant leaves the nearest whole number in the lowest bits. */
INLINE uint32_t in_steps(float value, float step) { return bits_of(value / step + 0x1.8p23f) - bits_of(0x1.8p23f); }

/* The pixels of the next turn come from memory while this one multiplies. They may lie beyond the strip. */
INLINE void prefetch(const float *pixels, ptrdiff_t stride, int rows) {
    UNROLLED for (int row = 0; row < rows; row++) __builtin_prefetch(pixels + row * stride, 0, 2);
}

/* It is its own inverse. */
static void swap_nibbles(uint8_t *restrict low, uint8_t *restrict high, size_t count) {
    for (size_t at = 0; at < count; at++) {
        const uint8_t change = (low[at] >> 4 ^ high[at]) & 15;
        low[at] ^= change << 4, high[at] ^= change;
    }
}

#define LANES 4
#define TARGET
#define NAMED(name) name##_portable
#define EACH_LANE(f) f(0), f(1), f(2), f(3)
#define IN_REGISTER(vector)
#include "predict.h"

/* The baseline of x86-64 cannot multiply vectors of 32-bit integers. */
#ifdef __x86_64__
#undef IN_REGISTER
/* Or the compiler loads it again for each use, and reorders sums so that they wait longer. */
#define IN_REGISTER(vector) __asm__("" : "+v"(vector))
#define LANES 8
#define EACH_LANE(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7)
#define TARGET __attribute__((target("avx2")))
#define NAMED(name) name##_avx2
#include "predict.h"

#define LANES 16
#define EACH_LANE(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7), f(8), f(9), f(10), f(11), f(12), f(13), f(14), f(15)
#define TARGET __attribute__((target("avx512bw")))
#define NAMED(name) name##_avx512
#include "predict.h"
#endif

int to_residuals(const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count, void *scratch) {
    const int used = WIDEST(pack)(strip, pixels, spans, planes, count, scratch);
    for (int plane = 0; plane < used; plane++, planes += strip->rows * strip->columns)
        swap_nibbles(planes, planes + *count / 2, *count / 2);
    return used;
}

bool from_residuals(const Strip *strip, uint8_t *packed, size_t size, bool swapped, float *pixels, void *scratch) {
    uint16_t span[2];
    const size_t spans_bytes = strip->rows * sizeof span;
    size_t count = 0;
    if (size < spans_bytes) return false;
    for (size_t row = 0; row < strip->rows; row++) {
        memcpy(span, packed + row * sizeof span, sizeof span);
        if (span[0] > span[1] || span[1] > strip->columns) return false;
        count += span[1] - span[0];
    }
    const size_t planes = count ? (size - spans_bytes) / count : 1;
    if (planes < 1 || planes > MOST_PLANES || spans_bytes + planes * count != size) return false;
    for (uint8_t *plane = packed + spans_bytes; swapped && plane < packed + size; plane += count)
        swap_nibbles(plane, plane + count / 2, count / 2);
    WIDEST(unpack)(strip, packed, planes, count, pixels, scratch);
    return true;
}
