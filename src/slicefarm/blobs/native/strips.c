#include "strips.h"

#include <math.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))

/* The baseline of x86-64 cannot multiply vectors of 32-bit integers, so each loop is compiled for AVX2 too. */
#ifdef __x86_64__
#define WIDE __attribute__((target("avx2")))
#define IS_WIDE __builtin_cpu_supports("avx2")
#else
#define WIDE
#define IS_WIDE false
#endif

enum { KEPT_ROWS = REACH + 1 };

INLINE size_t padded(size_t columns) { return columns + 2 * REACH; }
size_t strip_scratch_bytes(size_t columns) { return (KEPT_ROWS + 1) * padded(columns) * sizeof(uint32_t); }

/* The last few rows, in steps, are kept in a ring. After it comes a row of sums. */
INLINE uint32_t *kept_row(const Strip *strip, void *scratch, size_t row) {
    return (uint32_t *)scratch + row % KEPT_ROWS * padded(strip->columns) + REACH;
}

INLINE uint32_t *sum_above(const Strip *strip, void *scratch, size_t row, ptrdiff_t first, ptrdiff_t stop) {
    uint32_t *restrict sums = (uint32_t *)scratch + KEPT_ROWS * padded(strip->columns);
    for (int up = 0; up < REACH; up++) {
        const uint32_t *restrict above = kept_row(strip, scratch, row + 1 + up) - REACH;
        uint32_t weights[ACROSS];
        for (int k = 0; k < ACROSS; k++) weights[k] = strip->weights[up * ACROSS + k];
        for (ptrdiff_t x = first; x < stop; x++) {
            uint32_t sum = up ? sums[x] : 1 << (WEIGHT_BITS - 1);
            for (int k = 0; k < ACROSS; k++) sum += weights[k] * above[x + k];
            sums[x] = sum;
        }
    }
    return sums;
}

/* Returns 0 if every pixel has the very bits that unpacking will give. */
INLINE uint32_t count_steps(const float *restrict pixels, size_t count, float step, uint32_t *restrict steps) {
    const float whole = 0x1.8p23f; /* Adding it leaves the nearest whole number in the lowest bits. */
    uint32_t wrong = 0;
    for (size_t x = 0; x < count; x++) {
        union { float value; uint32_t bits; } given = {pixels[x]}, sum = {pixels[x] / step + whole}, again;
        steps[x] = sum.bits - 0x4B400000u;
        again.value = (float)(int32_t)steps[x] * step;
        wrong |= again.bits ^ given.bits;
    }
    return wrong;
}

INLINE int pack(const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count, void *scratch) {
    const size_t columns = strip->columns, room = strip->rows * columns;
    const int16_t *left = strip->weights + REACH * ACROSS;
    const uint32_t third = left[0], second = left[1], next = left[2];
    uint32_t all_bits = 0;
    *count = 0;
    for (size_t row = 0; row < strip->rows; row++) {
        uint32_t *restrict steps = kept_row(strip, scratch, row);
        if (count_steps(pixels + row * columns, columns, strip->step, steps)) return 0;
        ptrdiff_t first = 0, stop = columns;
        while (stop && !steps[stop - 1]) stop--;
        while (first < stop && !steps[first]) first++;
        spans[2 * row] = first, spans[2 * row + 1] = stop;
        uint32_t *sums = sum_above(strip, scratch, row, first, stop);
        for (ptrdiff_t x = first; x < stop; x++) {
            const int32_t sum = sums[x] + third * steps[x - 3] + second * steps[x - 2] + next * steps[x - 1];
            const uint32_t residual = steps[x] - (sum >> WEIGHT_BITS);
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

INLINE bool unpack(const Strip *strip, const uint8_t *packed, size_t size, float *pixels, void *scratch) {
    uint16_t span[2];
    const size_t columns = strip->columns, spans_bytes = strip->rows * sizeof span;
    const int16_t *left = strip->weights + REACH * ACROSS;
    const uint32_t third = left[0], second = left[1], next = left[2];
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
    for (size_t row = 0; row < strip->rows; row++, lowest += span[1] - span[0]) {
        memcpy(span, packed + row * sizeof span, sizeof span);
        const ptrdiff_t first = span[0], stop = span[1];
        uint32_t *steps = memset(kept_row(strip, scratch, row), 0, columns * sizeof *steps);
        for (size_t plane = 0; plane < planes; plane++) {
            const uint8_t *restrict bytes = lowest + plane * count;
            for (ptrdiff_t x = 0; x < stop - first; x++) steps[first + x] |= (uint32_t)bytes[x] << 8 * plane;
        }
        for (ptrdiff_t x = first; x < stop; x++) steps[x] = steps[x] >> 1 ^ -(steps[x] & 1);
        const uint32_t *sums = sum_above(strip, scratch, row, first, stop);
        uint32_t a = 0, b = 0, c = 0;
        for (ptrdiff_t x = first; x < stop; x++) {
            const int32_t sum = sums[x] + third * a + second * b + next * c;
            a = b, b = c, c = steps[x] += sum >> WEIGHT_BITS;
        }
        float *restrict to = pixels + row * columns;
        for (size_t x = 0; x < columns; x++) to[x] = (float)(int32_t)steps[x] * step;
    }
    return true;
}

WIDE static int pack_wide(const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count,
                          void *scratch) {
    return pack(strip, pixels, spans, planes, count, scratch);
}

WIDE static bool unpack_wide(const Strip *strip, const uint8_t *packed, size_t size, float *pixels, void *scratch) {
    return unpack(strip, packed, size, pixels, scratch);
}

int to_residuals(const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count, void *scratch) {
    if (IS_WIDE) return pack_wide(strip, pixels, spans, planes, count, scratch);
    return pack(strip, pixels, spans, planes, count, scratch);
}

bool from_residuals(const Strip *strip, const uint8_t *packed, size_t size, float *pixels, void *scratch) {
    if (IS_WIDE) return unpack_wide(strip, packed, size, pixels, scratch);
    return unpack(strip, packed, size, pixels, scratch);
}
