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

/* The power of the difference between a line and a shifted other, within `POWER_REACH` of LANES columns. */
INLINE Floats misfit_of(const float *own, const float *other, float shift) {
    const int whole = (int)floorf(shift);
    const float share = shift - (float)whole;
    enum { LAST = 2 * POWER_REACH, APART = LANES < LAST ? 1 : LAST };
    Floats squares[LAST + 1], threes[3];
    own += SPARE, other += SPARE + whole;
    UNROLLED for (int at = 0; at <= LAST; at += APART) {
        const Floats left = load(other + at), gap = load(own + at) - (share ? left + share * (load(other + at + 1) - left) : left);
        squares[at] = gap * gap;
    }
#define ONWARDS(lane) (lane + AT + (lane + AT >= LANES) * (LANES - APART)) % (2 * LANES)
#define BETWEEN(at) { enum { AT = at }; if (APART > 1) squares[AT] = SHUFFLE(squares[0], squares[LAST], ONWARDS); }
    BETWEEN(1) BETWEEN(2) BETWEEN(3) BETWEEN(4) BETWEEN(5) BETWEEN(6) BETWEEN(7) /* The two ends hold their columns. */
    UNROLLED for (int at = 0; at < 3; at++) threes[at] = squares[3 * at] + squares[3 * at + 1] + squares[3 * at + 2];
    return threes[0] + threes[1] + threes[2];
}

INLINE bool any_lane(Ints marks) {
    uint64_t pairs[LANES / 2], any = 0;
    memcpy(pairs, &marks, sizeof marks);
    UNROLLED for (int at = 0; at < LANES / 2; at++) any |= pairs[at];
    return any;
}

/* The first `count` floats, and zeros. */
INLINE const float *whole_vectors(const float *from, int count, int room, float *copy) {
    return count == room ? from : memcpy(memset(copy, 0, room * sizeof *copy), from, count * sizeof *copy);
}

/* Compares up to LANES columns of part `now` with part `then`. In most, nothing has changed that needs explaining. */
INLINE void match_columns(const Matching *task, int now, int then, ptrdiff_t first, const int count) {
    enum { SIDES = 2 * (POWER_REACH + SPARE) };
    const ptrdiff_t columns = task->columns, width = padded_width(task->columns);
    float copies[3][LANES + SIDES];
    const float *own = whole_vectors(task->shapes + now * width + first, count + SIDES, LANES + SIDES, copies[0]);
    const float *other = whole_vectors(task->shapes + then * width + first, count + SIDES, LANES + SIDES, copies[1]);
    const Floats change = misfit_of(own, other, 0), none = (Floats){0} + INFINITY;
    const Ints changed = change > load(whole_vectors(task->least + now * columns + first, count, LANES, copies[2]));
    if (!any_lane(changed)) return;
    const Floats limit = (Floats)(changed & (Ints)change) / (float)BETTER;
    Floats best[2] = {none, none};
    for (int k = 0; k < task->shift_count; k++) {
        const float *most = task->most + ((ptrdiff_t)k * task->most_parts + now % task->most_parts) * columns + first;
        const Floats misfit = misfit_of(own, other, task->shifts[k]), left = load(whole_vectors(most, count, LANES, copies[2]));
        const Floats bound = LESSER(limit, left), fit = CHOSEN(misfit < bound, misfit, none);
        Floats *kept = best + (fabsf(task->shifts[k]) >= FAR);
        *kept = LESSER(fit, *kept);
    }
    uint8_t *any = task->matches + now * columns + first, *far = any + task->parts * columns;
    const Ints matches = (best[0] < none) | (best[1] < none), is_far = best[1] < best[0];
    for (int lane = 0; lane < count && any_lane(matches); lane++) any[lane] -= matches[lane], far[lane] -= is_far[lane];
}

TARGET static void match_parts(const Matching *task, int now, int then) {
    int first = 0;
    for (; first + LANES <= task->columns; first += LANES) match_columns(task, now, then, first, LANES);
    if (first < task->columns) match_columns(task, now, then, first, (unsigned)task->columns % LANES);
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
