/* Back-projection with pixels in the vector lanes. Included once for each instruction set, which defines
 *
 *   TARGET, Floats, Ints   the functions' attribute, and vectors of WIDTH lanes
 *   PATCH                  the side of a square of pixels whose shadow is shorter than a vector at any angle
 *   pick(window, index)    window[index] in each lane
 *   fused(a, b, c)         a * b + c, rounded once
 *
 * One load then fetches every sample that a patch needs, and a permute hands each pixel its own: there is no gather.
 * Positions are exact integers, so the size of the patch does not change them.
 */
#include <string.h>

#include "engine.h"

enum {
    BATCH_ANGLES = 64, /* Added between a load and a store of the sums. */
    PATCH_PIXELS = PATCH * PATCH,
    VECTORS = PATCH_PIXELS / WIDTH,
};

TARGET static inline Floats load(const float *from) {
    Floats vector;
    memcpy(&vector, from, sizeof vector);
    return vector;
}

TARGET static inline Floats fraction_of(Ints position) {
    Ints one_more = (position & ((1 << FRACTION_BITS) - 1)) | 0x3f800000;
    Floats vector;
    memcpy(&vector, &one_more, sizeof vector);
    return vector - 1.f;
}

/* Inlined with a constant number of rows, so that the sums stay in registers. */
TARGET static inline __attribute__((always_inline)) void add_to_patch(const Chunk *chunk, int first_row, const int rows,
                                                                      int tile, int pixel, int angle, int end_angle) {
    const Plan *plan = chunk->plan;
    const size_t sum_stride = sum_floats(plan);
    const size_t line_floats = plan->line_floats, row_stride = chunk->angles * line_floats;
    const int64_t top = plan->tiles[tile].top + pixel_down(pixel), left = plan->tiles[tile].left + pixel_right(pixel);
    const View *view = plan->views + chunk->first_angle + angle;
    const Offsets *offsets = plan->offsets + chunk->first_angle + angle;
    const float *line = chunk->filtered + first_row * row_stride + angle * line_floats;
    float *stored = chunk->sums + first_row * sum_stride + (size_t)tile * TILE_PIXELS + pixel;

    Floats sums[GROUP_ROWS][VECTORS];
    UNROLLED for (int row = 0; row < rows; row++)
        UNROLLED for (int v = 0; v < VECTORS; v++) {
            const float *from = stored + row * sum_stride + v * WIDTH;
            sums[row][v] = load(from);
            __builtin_prefetch(from + TILE_PIXELS); /* Sums come from main memory. A prefetch cannot fault. */
        }

    for (; angle < end_angle; angle++, view++, offsets++, line += line_floats) {
        int64_t corner = view->origin + left * view->right + top * view->down;
        int64_t start = (corner + (PATCH - 1) * view->backward) >> FRACTION_BITS;
        int32_t corner_in_window = (int32_t)(corner - (start << FRACTION_BITS));
        Ints index[VECTORS];
        Floats fraction[VECTORS];
        UNROLLED for (int v = 0; v < VECTORS; v++) {
            Ints position;
            memcpy(&position, offsets->of + v * WIDTH, sizeof position);
            position += corner_in_window;
            index[v] = position >> FRACTION_BITS;
            fraction[v] = fraction_of(position);
        }
        UNROLLED for (int row = 0; row < rows; row++) {
            const float *window = line + row * row_stride + start;
            Floats values = load(window), slopes = load(window + 1) - values;
            UNROLLED for (int v = 0; v < VECTORS; v++)
                sums[row][v] += fused(fraction[v], pick(slopes, index[v]), pick(values, index[v]));
        }
    }

    UNROLLED for (int row = 0; row < rows; row++)
        UNROLLED for (int v = 0; v < VECTORS; v++) {
            Floats sum = sums[row][v];
            memcpy(stored + row * sum_stride + v * WIDTH, &sum, sizeof sum);
        }
}

TARGET static void backproject(const Chunk *chunk, int first_row, int rows, int first_tile, int tiles) {
    for (int angle = 0; angle < chunk->angles; angle += BATCH_ANGLES) {
        int end_angle = angle + BATCH_ANGLES < chunk->angles ? angle + BATCH_ANGLES : chunk->angles;
        for (int tile = first_tile; tile < first_tile + tiles; tile++)
            for (int pixel = 0; pixel < TILE_PIXELS; pixel += PATCH_PIXELS) {
                if (rows == GROUP_ROWS)
                    add_to_patch(chunk, first_row, GROUP_ROWS, tile, pixel, angle, end_angle);
                else
                    for (int row = first_row; row < first_row + rows; row++)
                        add_to_patch(chunk, row, 1, tile, pixel, angle, end_angle);
            }
    }
}
