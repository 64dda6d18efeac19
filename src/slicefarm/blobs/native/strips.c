#include "strips.h"

#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define PACKING const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count, void *scratch
#define UNPACKING const Strip *strip, const uint8_t *packed, size_t size, float *pixels, void *scratch

enum { KEPT_ROWS = REACH + 1, PIECE = 64 };

INLINE size_t padded(size_t columns) { return columns + 2 * REACH + PIECE; }
size_t strip_scratch_bytes(size_t columns) { return (KEPT_ROWS + 1) * padded(columns) * sizeof(uint32_t); }

/* The last few rows, in steps, are kept in a ring. After it comes a row of sums. */
INLINE uint32_t *kept_row(const Strip *strip, void *scratch, size_t row) {
    return (uint32_t *)scratch + row % KEPT_ROWS * padded(strip->columns) + REACH;
}

/* A piece's sums stay in registers, if the vectors are no wider than those. */
#define SUM_PIECES(lanes)                                                                                 \
    for (ptrdiff_t x = first; x < stop; x += PIECE) {                                                     \
        typedef uint32_t Lanes __attribute__((vector_size(4 * lanes), aligned(4), may_alias));            \
        Lanes piece[PIECE / lanes] = {0};                                                                 \
        for (uint32_t k = 0; k < count; k++) {                                                            \
            const Lanes *from = (const Lanes *)(neighbours[k] + x);                                       \
            _Pragma("GCC unroll 16") for (int at = 0; at < PIECE / lanes; at++) piece[at] += weights[k] * from[at]; \
        }                                                                                                 \
        for (int at = 0; at < PIECE / lanes; at++) ((Lanes *)(sums + x))[at] = piece[at] + half;          \
    }

/* The weighted sums of the rows above, and of `lefts` pixels to the left. */
INLINE uint32_t *sum_known(const Strip *strip, void *scratch, size_t row, ptrdiff_t first, ptrdiff_t stop, int lefts,
                           int lanes) {
    uint32_t *sums = (uint32_t *)scratch + KEPT_ROWS * padded(strip->columns);
    const uint32_t *neighbours[WEIGHTS], half = 1u << (strip->weight_bits - 1);
    uint32_t weights[WEIGHTS], count = 0;
    for (int k = 0; k < REACH * ACROSS + lefts; k++) {
        neighbours[count] = kept_row(strip, scratch, row + 1 + k / ACROSS) + k % ACROSS - REACH;
        count += !!(weights[count] = strip->weights[k]);
    }
    if (lanes == 16) SUM_PIECES(16) else if (lanes == 8) SUM_PIECES(8) else SUM_PIECES(4)
    return sums;
}

INLINE uint32_t bits_of(float value) { return (union { float value; uint32_t bits; }){value}.bits; }

/* Adding this constant leaves the nearest whole number in the lowest bits. */
INLINE uint32_t in_steps(float value, float step) { return bits_of(value / step + 0x1.8p23f) - bits_of(0x1.8p23f); }

INLINE int pack(PACKING, int lanes) {
    const size_t columns = strip->columns, room = strip->rows * columns;
    const float step = strip->step;
    const unsigned weight_bits = strip->weight_bits;
    uint32_t all_bits = 0;
    *count = 0;
    for (size_t row = 0; row < strip->rows; row++, pixels += columns) {
        uint32_t *restrict steps = kept_row(strip, scratch, row), wrong = 0;
        for (size_t x = 0; x < columns; x++) {
            steps[x] = in_steps(pixels[x], step);
            wrong |= bits_of((float)(int32_t)steps[x] * step) ^ bits_of(pixels[x]);
        }
        if (wrong) return 0; /* Unpacking would give other bits. */
        if (strip->estimate)
            for (size_t x = 0; x < columns; x++) steps[x] -= in_steps(strip->estimate[row * columns + x], step);
        ptrdiff_t first = 0, stop = columns;
        while (stop && !steps[stop - 1]) stop--;
        while (first < stop && !steps[first]) first++;
        spans[2 * row] = first, spans[2 * row + 1] = stop;
        uint32_t *sums = sum_known(strip, scratch, row, first, stop, REACH, lanes);
        for (ptrdiff_t x = first; x < stop; x++) {
            const uint32_t residual = steps[x] - ((int32_t)sums[x] >> weight_bits);
            all_bits |= sums[x] = residual << 1 ^ -(residual >> 31);
        }
        for (int plane = 0; plane < MOST_PLANES; plane++) {
            uint8_t *restrict bytes = planes + plane * room + *count;
            for (ptrdiff_t x = 0; x < stop - first; x++) bytes[x] = sums[first + x] >> 8 * plane;
        }
        *count += stop - first;
    }
    return 1 + (all_bits > 0xFF) + (all_bits > 0xFFFF) + (all_bits > 0xFFFFFF);
}

/* Each pixel waits for the one before it, so that one's term is added last, and the compiler may not move it. */
INLINE void add_predictions(const Strip *strip, const uint32_t *sums, uint32_t *restrict steps, ptrdiff_t count) {
    const uint32_t *left = strip->weights + REACH * ACROSS, weight_bits = strip->weight_bits;
    uint32_t last = 0, owed[REACH] = {0}; /* What the pixels before `last` add to the sums to come. */
#pragma GCC unroll 6
    for (ptrdiff_t x = 0; x < count; x++) {
        uint32_t early = sums[x] + owed[0];
        __asm__("" : "+r"(early));
        const int32_t sum = early + left[REACH - 1] * last;
        for (int k = 1; k < REACH; k++) {
            owed[k - 1] = owed[k] + left[REACH - 1 - k] * last;
            __asm__("" : "+r"(owed[k - 1]));
        }
        last = steps[x] += sum >> weight_bits;
    }
}

INLINE bool unpack(UNPACKING, int lanes) {
    uint16_t span[2];
    const size_t columns = strip->columns, spans_bytes = strip->rows * sizeof span;
    const float step = strip->step;
    size_t count = 0;
    if (size < spans_bytes) return false;
    for (size_t row = 0; row < strip->rows; row++) {
        memcpy(span, packed + row * sizeof span, sizeof span);
        if (span[0] > span[1] || span[1] > columns) return false;
        count += span[1] - span[0];
    }
    const size_t planes = count ? (size - spans_bytes) / count : 1;
    if (planes < 1 || planes > MOST_PLANES || spans_bytes + planes * count != size) return false;
    const uint8_t *lowest = packed + spans_bytes;
    for (size_t row = 0; row < strip->rows; row++, lowest += span[1] - span[0], pixels += columns) {
        memcpy(span, packed + row * sizeof span, sizeof span);
        const ptrdiff_t first = span[0], stop = span[1];
        uint32_t *steps = memset(kept_row(strip, scratch, row), 0, columns * sizeof *steps);
        for (size_t plane = 0; plane < planes; plane++) {
            const uint8_t *restrict bytes = lowest + plane * count;
            for (ptrdiff_t x = 0; x < stop - first; x++) steps[first + x] |= (uint32_t)bytes[x] << 8 * plane;
        }
        for (ptrdiff_t x = first; x < stop; x++) steps[x] = steps[x] >> 1 ^ -(steps[x] & 1);
        add_predictions(strip, sum_known(strip, scratch, row, first, stop, 0, lanes) + first, steps + first, stop - first);
        if (strip->estimate)
            for (size_t x = 0; x < columns; x++) pixels[x] = (float)(int32_t)(steps[x] + in_steps(pixels[x], step)) * step;
        else
            for (size_t x = 0; x < columns; x++) pixels[x] = (float)(int32_t)steps[x] * step;
    }
    return true;
}

/* The baseline of x86-64 cannot multiply vectors of 32-bit integers, so both loops are compiled for wider sets too. */
#ifdef __x86_64__
__attribute__((target("avx2"))) static int pack_8(PACKING) { return pack(strip, pixels, spans, planes, count, scratch, 8); }
__attribute__((target("avx512bw"))) static int pack_16(PACKING) { return pack(strip, pixels, spans, planes, count, scratch, 16); }
__attribute__((target("avx2"))) static bool unpack_8(UNPACKING) { return unpack(strip, packed, size, pixels, scratch, 8); }
__attribute__((target("avx512bw"))) static bool unpack_16(UNPACKING) { return unpack(strip, packed, size, pixels, scratch, 16); }
#define WIDEST(loop, ...)                                          \
    __builtin_cpu_supports("avx512bw") ? loop##_16(__VA_ARGS__) \
    : __builtin_cpu_supports("avx2")   ? loop##_8(__VA_ARGS__)  \
                                       : loop(__VA_ARGS__, 4)
#else
#define WIDEST(loop, ...) loop(__VA_ARGS__, 4)
#endif

int to_residuals(PACKING) { return WIDEST(pack, strip, pixels, spans, planes, count, scratch); }
bool from_residuals(UNPACKING) { return WIDEST(unpack, strip, packed, size, pixels, scratch); }
