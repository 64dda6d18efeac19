/* What image_space.py calls, on one thread. Nothing is checked. */
#include "engine.h"

bool quantise(const Chunk *chunk, float unit, float limit);
void backproject_integers(const Chunk *chunk);

size_t floats_per_sum(const Plan *plan) { return sum_floats(plan); }
size_t floats_per_line(const Plan *plan) { return plan->line_floats; }

/* Sums integers if `unit` is not zero. Then it returns false, with the sums untouched, rather than clip. */
bool add(const Chunk *chunk, bool avx512, float unit, float limit) {
    static Point workspace[2 * MAX_COLUMNS];
    const Kernels *kernels = avx512 ? &avx512_kernels : &avx2_kernels;
    const int lines = chunk->rows * chunk->angles;
    for (int line = 0; line < lines; line += LANES)
        kernels->filter(chunk, line, lines - line < LANES ? lines - line : LANES, workspace);
    if (unit) return quantise(chunk, unit, limit) && (backproject_integers(chunk), true);
    for (int row = 0; row < chunk->rows; row += GROUP_ROWS)
        kernels->backproject(chunk, row, GROUP_ROWS, 0, chunk->plan->tile_count);
    return true;
}
