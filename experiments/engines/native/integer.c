/* Back-projection of int16 samples with 5-bit weights into int32 sums, which do not depend on the order of the angles.
 * It has the float kernel's layout, but one permute fetches both taps and one instruction weighs and adds them.
 * It needs AVX-512 VNNI, and whole groups of rows.
 */
#include <immintrin.h>
#include <math.h>
#include <string.h>

#include "engine.h"

#define TARGET __attribute__((target("avx512f,avx512vnni")))
enum { WEIGHT_BITS = 5, VECTORS = TILE_PIXELS / 16 };

/* Replaces each filtered sample by a pair: itself and the next, in units of `unit`. False if one exceeds `limit`. */
TARGET bool quantise(const Chunk *chunk, float unit, float limit) {
    const int length = chunk->plan->line_floats;
    const float per_unit = 1 / unit;
    int clipped = 0;
    for (size_t line = 0; line < (size_t)chunk->rows * chunk->angles; line++) {
        float *floats = chunk->filtered + line * length;
        uint32_t rounded[length + 1], pairs[length];
        for (int at = 0; at < length; at++) {
            float biased = floats[at] * per_unit + 0x1.8p23f; /* Leaves the nearest integer in the low bits. */
            clipped |= !(fabsf(floats[at] * per_unit) <= limit);
            memcpy(rounded + at, &biased, sizeof biased);
        }
        rounded[length] = 0;
        for (int at = 0; at < length; at++) pairs[at] = (rounded[at] & 0xffff) | rounded[at + 1] << 16;
        memcpy(floats, pairs, sizeof pairs);
    }
    return !clipped;
}

TARGET static void add_to_tile(const Chunk *chunk, int first_row, int tile) {
    const Plan *plan = chunk->plan;
    const size_t row_stride = (size_t)chunk->angles * plan->line_floats;
    const int64_t top = plan->tiles[tile].top, left = plan->tiles[tile].left;
    const float *line = chunk->filtered + first_row * row_stride;
    float *stored = chunk->sums + first_row * sum_floats(plan) + (size_t)tile * TILE_PIXELS;

    __m512i sums[GROUP_ROWS][VECTORS];
    UNROLLED for (int row = 0; row < GROUP_ROWS; row++)
        UNROLLED for (int v = 0; v < VECTORS; v++) {
            sums[row][v] = _mm512_loadu_si512(stored + row * sum_floats(plan) + v * 16);
            __builtin_prefetch(stored + row * sum_floats(plan) + v * 16 + TILE_PIXELS);
        }
    const int end_angle = chunk->first_angle + chunk->angles, half_step = 1 << (FRACTION_BITS - WEIGHT_BITS - 1);
    for (int angle = chunk->first_angle; angle < end_angle; angle++, line += plan->line_floats) {
        const View *view = plan->views + angle;
        int64_t corner = view->origin + left * view->right + top * view->down + half_step;
        int64_t start = (corner + (TILE - 1) * view->backward) >> FRACTION_BITS;
        __m512i windows[GROUP_ROWS];
        UNROLLED for (int row = 0; row < GROUP_ROWS; row++)
            windows[row] = _mm512_loadu_si512(line + row * row_stride + start);
        UNROLLED for (int v = 0; v < VECTORS; v++) {
            __v16si position = (__v16si)_mm512_load_si512(plan->offsets[angle].of + v * 16) +
                               (int32_t)(corner - (start << FRACTION_BITS));
            __v16si fraction = position >> (FRACTION_BITS - WEIGHT_BITS) & ((1 << WEIGHT_BITS) - 1);
            __m512i index = (__m512i)(position >> FRACTION_BITS);
            __m512i weights = (__m512i)(fraction << 16 | ((1 << WEIGHT_BITS) - fraction));
            UNROLLED for (int row = 0; row < GROUP_ROWS; row++)
                sums[row][v] =
                    _mm512_dpwssd_epi32(sums[row][v], _mm512_permutexvar_epi32(index, windows[row]), weights);
        }
    }
    UNROLLED for (int row = 0; row < GROUP_ROWS; row++)
        UNROLLED for (int v = 0; v < VECTORS; v++)
            _mm512_storeu_si512(stored + row * sum_floats(plan) + v * 16, sums[row][v]);
}

void backproject_integers(const Chunk *chunk) {
    for (int row = 0; row < chunk->rows; row += GROUP_ROWS)
        for (int tile = 0; tile < chunk->plan->tile_count; tile++) add_to_tile(chunk, row, tile);
}
