/* From finished cells to bits, and from a slice's sectors to its pixels. Stored slices depend on every bit of the second. */
typedef uint32_t Words __attribute__((vector_size(sizeof(Floats))));
enum { GROUPS = PATCH / LANES, EACH_WORD = 32 / NIBBLE };

/* Shifts by constants are much quicker, so the usual numbers of bits get code of their own. */
#define FOR_BITS(bits, DO)                                                                                         \
    switch (bits) {                                                                                                \
        case 0: DO(0); break; case 1: DO(1); break; case 2: DO(2); break; case 3: DO(3); break;                    \
        case 4: DO(4); break; case 5: DO(5); break; case 6: DO(6); break; case 7: DO(7); break;                    \
        case 8: DO(8); break; case 9: DO(9); break; case 10: DO(10); break; case 11: DO(11); break;                \
        default: DO(bits);                                                                                         \
    }

INLINE uint32_t any_bits(Words words) {
    uint32_t lanes[LANES], all = 0;
    memcpy(lanes, &words, sizeof words);
    _Pragma("GCC unroll 1") for (int lane = 0; lane < LANES; lane++) all |= lanes[lane];
    return all;
}

/* Rounds to whole steps, and folds the sign into the lowest bit. A number that is too large shows in `squares`. */
INLINE Words quantised(Floats steps, Floats *squares) {
    const Floats half = (Floats)(((Words)steps & 0x80000000u) | 0x3f000000u);
    const Ints whole = __builtin_convertvector(within(steps + half, -2e9f, 2e9f), Ints);
    const Floats change = steps - __builtin_convertvector(whole, Floats);
    *squares += change * change;
    return (Words)whole << 1 ^ (Words)(whole >> 31);
}

/* Of LANES columns. They fill a whole number of words. */
INLINE void put_columns(const Words values[DEPTH], unsigned bits, uint32_t *nibbles, uint32_t *lows) {
    Words held = {0}, tops = {0};
    _Pragma("GCC unroll 32") for (unsigned at = 0, used = 0; at < DEPTH; at++, used = (used + bits) % 32) {
        const Words low = values[at] & ((1u << bits) - 1);
        held |= low << used;
        if (used + bits >= 32) store(lows, (Floats)held), held = low >> 1 >> (31 - used), lows += PATCH;
        tops = tops >> NIBBLE | values[at] >> bits << (32 - NIBBLE);
        if (at % EACH_WORD == EACH_WORD - 1) store(nibbles + at / EACH_WORD * PATCH, (Floats)tops);
    }
}

/* Returns the sum of the squared changes, in steps. */
TARGET static float encode_patch(const float *cells, float step, Streams room, size_t place) {
    const float per_step = 1 / step;
    Words values[GROUPS][DEPTH], all = {0};
    Floats squares[GROUPS] = {0};
    for (int group = 0; group < GROUPS; group++) UNROLLED for (int at = 0; at < DEPTH; at++)
        all |= values[group][at] = quantised(load(cells + at * PATCH + group * LANES) * per_step, squares + group);
    const uint32_t bits = any_bits(all);
    const int width = room.widths[place] = bits ? 32 - __builtin_clz(bits) : 0;
    uint32_t *nibbles = room.nibbles + place * NIBBLE_WORDS, *lows = room.lows + place * MOST_LOW_WORDS;
#define PUT(bits) put_columns(values[column / LANES], bits, nibbles + column, lows + column)
    for (int column = 0; width && column < PATCH; column += LANES) FOR_BITS(larger(width - NIBBLE, 0), PUT)
    float total = 0;
    for (int column = 0; column < PATCH; column++) total += ((const float *)squares)[column];
    return total;
}

INLINE void get_columns(const uint32_t *nibbles, const uint32_t *lows, unsigned bits, float step, Floats values[DEPTH]) {
    _Pragma("GCC unroll 32") for (unsigned at = 0, bit = 0; at < DEPTH; at++, bit += bits) {
        Words low = bits ? (Words)load(lows + bit / 32 * PATCH) >> bit % 32 : (Words){0};
        if (bit % 32 + bits > 32) low |= (Words)load(lows + (bit / 32 + 1) * PATCH) << 1 << (31 - bit % 32);
        const Words top = (Words)load(nibbles + at / EACH_WORD * PATCH) >> at % EACH_WORD * NIBBLE & 15;
        const Words folded = top << bits | (low & ((1u << bits) - 1));
        values[at] = __builtin_convertvector((Ints)(folded >> 1 ^ -(folded & 1)), Floats) * step;
    }
}

/* Adds the sector's next patch to a strip, which has `size` points for each LANES of its columns. */
INLINE void add_patch(Sector *sector, int across, int down, int size, Point *strip) {
    Streams *from = &sector->streams;
    const int width = *from->widths++;
    if (!width) return;
    const float step = sector->step, turns = sector->turns;
    for (int group = 0; group < GROUPS; group++) {
        Floats values[DEPTH], angles[PATCH];
#define GET(bits) get_columns(from->nibbles + group * LANES, from->lows + group * LANES, bits, step, values)
        FOR_BITS(larger(width - NIBBLE, 0), GET)
        /* In a loop of their own, since one long chain of operations would leave the processor waiting. */
        for (int at = 0; turns && at < PATCH; at++) angles[at] = half_angle(radii(across + group * LANES, down + at) * turns);
        Point phases[PATCH];
        for (int at = 0; turns && at < PATCH; at++) put(phases + at, doubled(angles[at]));
        for (int at = 0; at < PATCH; at++) {
            Point cell = {values[2 * at], values[2 * at + 1]};
            if (turns) cell = product(cell, (Point){phases[at].re, phases[at].im});
            Point *to = strip + group * size + (down + at < 0 ? down + at + size : down + at);
            to->re += cell.re, to->im += cell.im;
        }
    }
    from->nibbles += NIBBLE_WORDS, from->lows += low_words(width);
}

TARGET static void decode_strip(const Decoding *task, int index, Point *strip) {
    const int size = task->plan.grid_fft.size, across = FIRST_ACROSS + index * PATCH, radius = size / 2;
    memset(strip, 0, GROUPS * size * sizeof *strip);
    for (Sector *each = task->sectors; each < task->end; each++) {
        Sector sector = *each;
        for (; sector.runs < sector.end && sector.runs->strip == index; sector.runs++)
            for (int down = sector.runs->first * PATCH, end = down + sector.runs->count * PATCH; down < end; down += PATCH)
                add_patch(&sector, across, down, size, strip);
        *each = sector;
    }
    if (!task->rings.table || across < 0) return;
    for (int down = 0; down < radius && across * across + down * down < radius * radius; down += PATCH) {
        const Streaks *streaks = streaks_in(&task->rings, size, across, down);
        add_term(&task->rings, NULL, size, across, down, strip);
        if (streaks) add_term(&task->rings, streaks, size, across, down, strip);
    }
}

TARGET static void decode(const Decoding *task, float *slice, void *workspace) {
    const Plan *plan = &task->plan;
    const int size = plan->grid_fft.size, cells = strips_of(size) * PATCH;
    Point *strip = workspace;
    Pair *pairs = (Pair *)(strip + GROUPS * size);
    for (int cell = 0; cell < cells; cell += LANES) {
        if (cell % PATCH == 0) decode_strip(task, cell / PATCH, strip);
        invert_strip(plan, strip + cell % PATCH / LANES * size, cells, pairs + cell);
    }
    invert_columns(plan, pairs, FIRST_ACROSS, cells, strip, task->scale, task->step, slice, task->squares, task->sums);
}
