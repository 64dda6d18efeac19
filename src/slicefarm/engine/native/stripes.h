/* The inner loops of rings.py, moving.py and medians.py. */

/* Adds ln T of one row's good lines to its totals. `good` has a mark for each line. */
TARGET static void total_lines(const Frames *frames, int row, const bool *good, double *restrict totals) {
    float line[MAX_COLUMNS], counts[MAX_COLUMNS];
    for (int angle = 0; angle < frames->angles; angle++) {
        if (!good[(size_t)angle * frames->rows + row]) continue;
        correct(frames, angle, row, line, counts);
        for (int column = 0, columns = frames->columns; column < columns; column++) totals[column] += line[column];
    }
}

/* The same, for lines that are corrected and judged already. */
TARGET static void total_kept_lines(const void *totalling, size_t row, void *workspace) {
    const Totalling *task = totalling;
    const Chunk *chunk = task->chunk;
    const size_t columns = chunk->frames.columns;
    for (size_t angle = 0, line = row; angle < (size_t)chunk->frames.angles; angle++, line += chunk->frames.rows) {
        if (chunk->readings[line].verdict != GOOD) continue;
        const float *restrict from = chunk->logarithms + line * line_floats(chunk->plan) + MAX_LANES;
        double *restrict totals = task->totals + task->parts[angle] * task->part_stride + row * columns;
        for (size_t column = 0; column < columns; column++) totals[column] += from[column];
    }
}

/* The power of the difference between a line and a shifted other, within `POWER_REACH` of each column. */
INLINE void misfit_of(const float *own, const float *other, float shift, int columns, float *restrict power) {
    const float whole = floorf(shift), share = shift - whole;
    float squares[MAX_COLUMNS + 2 * POWER_REACH], threes[MAX_COLUMNS + 2 * POWER_REACH];
    own += SPARE, other += SPARE + (int)whole;
    for (ptrdiff_t at = 0; at < columns + 8; at++) {
        const float gap = own[at] - (other[at] + share * (other[at + 1] - other[at]));
        squares[at] = gap * gap;
    }
    for (ptrdiff_t at = 0; at < columns + 6; at++) threes[at] = squares[at] + squares[at + 1] + squares[at + 2];
    for (ptrdiff_t at = 0; at < columns; at++) power[at] = threes[at] + threes[at + 3] + threes[at + 6];
}

/* Compares part `now` with part `then`. */
TARGET static void match_parts(const Matching *task, int now, int then) {
    const ptrdiff_t columns = task->columns, width = padded_width(task->columns);
    const float *own = task->shapes + now * width, *other = task->shapes + then * width, *least = task->least + now * columns;
    float limit[MAX_COLUMNS], misfit[MAX_COLUMNS], best[2][MAX_COLUMNS];
    misfit_of(own, other, 0, columns, limit);
    for (ptrdiff_t at = 0; at < columns; at++) {
        limit[at] = limit[at] > least[at] ? limit[at] : 0;
        best[0][at] = best[1][at] = INFINITY;
    }
    for (ptrdiff_t at = 0; at < columns; at++) limit[at] /= BETTER;
    for (int k = 0; k < task->shift_count; k++) {
        const float *most = task->most + ((ptrdiff_t)k * task->most_parts + now % task->most_parts) * columns;
        float *restrict kept = best[fabsf(task->shifts[k]) >= FAR];
        misfit_of(own, other, task->shifts[k], columns, misfit);
        for (ptrdiff_t at = 0; at < columns; at++) {
            const float bound = limit[at] < most[at] ? limit[at] : most[at], fit = misfit[at] < bound ? misfit[at] : INFINITY;
            misfit[at] = fit;
        }
        for (ptrdiff_t at = 0; at < columns; at++) kept[at] = misfit[at] < kept[at] ? misfit[at] : kept[at];
    }
    uint8_t *restrict any = task->matches + now * columns, *restrict far = any + task->parts * columns;
    for (ptrdiff_t at = 0; at < columns; at++) {
        any[at] += (best[0][at] < INFINITY) | (best[1][at] < INFINITY);
        far[at] += best[1][at] < best[0][at];
    }
}

/* Whole numbers that sort as the floats do, with NaN last. It is its own inverse. */
static inline int32_t in_order(int32_t bits) { return bits ^ (int32_t)((uint32_t)(bits >> 31) >> 1); }

/* Of each `2 * reach + 1` neighbours. `keys` has room for the padded line and a vector more. */
TARGET static void running_median(const float *padded, int columns, int reach, int32_t *keys, float *medians) {
    memcpy(keys, padded, (columns + 2 * reach) * sizeof *keys);
    for (ptrdiff_t at = 0; at < columns + 2 * reach; at++) keys[at] = isnan(padded[at]) ? 0x7fc00000 : in_order(keys[at]);
    for (int first = 0; first < columns; first += LANES) {
        Ints lowest[MAX_MEDIAN_REACH + 1];
        for (int k = 0; k <= 2 * reach; k++) {
            Ints next = (Ints)load(keys + first + k);
            for (int at = larger(0, k - reach - 1); at < smaller(k, reach + 1); at++) { /* No other can be the median. */
                const Ints less = least_of(lowest[at], next);
                next ^= less ^ lowest[at], lowest[at] = less;
            }
            if (k <= reach) lowest[k] = next;
        }
        store(keys + first, (Floats)lowest[reach]);
    }
    for (ptrdiff_t at = 0; at < columns; at++) keys[at] = in_order(keys[at]);
    memcpy(medians, keys, columns * sizeof *keys);
}
