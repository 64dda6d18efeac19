/* The two passes of rounding a slice. Their sums are taken in one fixed order, so every CPU gets the same bits. */
#include <math.h>
#include <string.h>

#include "engine.h"

#define INLINE static inline __attribute__((always_inline))

enum { WAYS = 8 };

INLINE double total(const double *sums) {
    double all = 0;
    for (int way = 0; way < WAYS; way++) all += sums[way];
    return all;
}

INLINE double squares_of(const float *values, size_t count) {
    double sums[WAYS] = {0};
    size_t at = 0;
    for (; at + WAYS <= count; at += WAYS)
        for (int way = 0; way < WAYS; way++) sums[way] += (double)values[at + way] * values[at + way];
    for (; at < count; at++) sums[0] += (double)values[at] * values[at];
    return total(sums);
}

INLINE Change round_all(const float *values, size_t count, float step, float *rounded) {
    enum { PIECE = 1024 };
    const float whole = 0x1.8p23f; /* Adding it drops the fraction of anything below 2^22, and the sign of a zero. */
    int32_t most_steps = 0, most_change = 0; /* The bits of floats that are not negative sort as the floats do. */
    double squares = 0;
    for (size_t first = 0; first < count; first += PIECE) {
        const size_t size = count - first < PIECE ? count - first : PIECE;
        float changes[PIECE], results[PIECE];
        for (size_t at = 0; at < size; at++) {
            const float value = values[first + at], steps = value / step, nearest = (steps + whole - whole) * step;
            const float sizes[] = {fabsf(steps), changes[at] = fabsf(nearest - value) / step};
            int32_t bits[2];
            memcpy(&bits[0], &sizes[0], sizeof *bits), memcpy(&bits[1], &sizes[1], sizeof *bits);
            most_steps = bits[0] > most_steps ? bits[0] : most_steps;
            most_change = bits[1] > most_change ? bits[1] : most_change;
            results[at] = nearest;
        }
        memcpy(rounded + first, results, size * sizeof *results);
        squares += squares_of(changes, size);
    }
    Change change = {.squares = squares};
    memcpy(&change.most, &most_change, sizeof(float)), memcpy(&change.most_steps, &most_steps, sizeof(float));
    return change;
}

#ifdef __x86_64__
#define WIDE __attribute__((target("avx2"))) static
#define IS_WIDE __builtin_cpu_supports("avx2")
#else
#define WIDE static
#define IS_WIDE 0
#endif

WIDE double squares_wide(const float *values, size_t count) { return squares_of(values, count); }
WIDE Change round_wide(const float *values, size_t count, float step, float *to) { return round_all(values, count, step, to); }

double sum_of_squares(const float *values, size_t count) {
    return IS_WIDE ? squares_wide(values, count) : squares_of(values, count);
}

Change round_to_step(const float *values, size_t count, float step, float *rounded) {
    return IS_WIDE ? round_wide(values, count, step, rounded) : round_all(values, count, step, rounded);
}
