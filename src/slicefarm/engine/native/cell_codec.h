/* From finished cells to bits, and from a slice's sectors to its pixels. Stored slices depend on every bit of the second. */
typedef uint32_t Words __attribute__((vector_size(sizeof(Floats))));
enum { GROUPS = PATCH / LANES, DEPTH = BLOCK / PATCH };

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

INLINE void put_block(Words values[GROUPS][DEPTH], int width, Streams *to) {
    const unsigned bits = larger(width - NIBBLE, 0);
    for (int group = 0; group < GROUPS; group++) {
        uint32_t *word = to->lows + to->low_bits / 32 * PATCH + group * LANES;
        Words nibbles = {0}, held = (Words)load(word);
        unsigned used = to->low_bits % 32;
        UNROLLED for (int at = 0; at < DEPTH; at++) {
            const Words low = values[group][at] & ((1u << bits) - 1);
            const uint32_t full = (used + bits) / 32;
            nibbles |= values[group][at] >> bits << at * NIBBLE;
            store(word, (Floats)(held |= low << used));
            held = (held & (full - 1)) | low >> 1 >> (31 - used);
            word += full * PATCH, used = (used + bits) % 32;
        }
        store(word, (Floats)held), store(to->nibbles + group * LANES, (Floats)nibbles);
    }
    to->nibbles += PATCH, to->low_bits += DEPTH * bits;
}

/* Returns the sum of the squared changes, in steps. */
TARGET static double encode(const float *cells, size_t patches, float step, Streams *streams) {
    const float per_step = 1 / step;
    Streams to = *streams;
    double totals[PATCH] = {0}, total = 0;
    memset(to.lows, 0, PATCH * sizeof *to.lows);
    for (size_t patch = 0; patch < patches; patch++) {
        Floats squares[GROUPS] = {0};
        for (int block = 0; block < PATCH_FLOATS / BLOCK; block++, cells += BLOCK) {
            Words values[GROUPS][DEPTH], all = {0};
            UNROLLED for (int group = 0; group < GROUPS; group++) UNROLLED for (int at = 0; at < DEPTH; at++)
                all |= values[group][at] = quantised(load(cells + at * PATCH + group * LANES) * per_step, squares + group);
            const uint32_t bits = any_bits(all);
            const int width = *to.widths++ = bits ? 32 - __builtin_clz(bits) : 0;
            if (width) put_block(values, width, &to);
        }
        for (int lane = 0; lane < PATCH; lane++) totals[lane] += ((const float *)squares)[lane];
    }
    memset(to.lows + low_words(to.low_bits) - PATCH, 0, PATCH * sizeof *to.lows);
    *streams = to;
    for (int lane = 0; lane < PATCH; lane++) total += totals[lane];
    return total;
}

/* Adds the sector's next block to a strip, which has `size` points for each LANES of its columns. */
INLINE void add_block(Sector *sector, int across, int down, int size, Point *strip) {
    Streams *from = &sector->streams;
    const int width = *from->widths++;
    if (!width) return;
    const unsigned bits = larger(width - NIBBLE, 0);
    for (int group = 0; group < GROUPS; group++) {
        const Words nibbles = (Words)load(from->nibbles + group * LANES);
        Floats values[DEPTH];
        UNROLLED for (int at = 0; at < DEPTH; at++) {
            const size_t bit = from->low_bits + at * bits;
            const uint32_t *word = from->lows + bit / 32 * PATCH + group * LANES, used = bit % 32;
            const Words low = ((Words)load(word) >> used | (Words)load(word + PATCH) << 1 << (31 - used));
            const Words folded = (nibbles >> at * NIBBLE & 15) << bits | (low & ((1u << bits) - 1));
            values[at] = __builtin_convertvector((Ints)(folded >> 1 ^ -(folded & 1)), Floats) * sector->step;
        }
        UNROLLED for (int at = 0; at < DEPTH / 2; at++) {
            Point cell = {values[2 * at], values[2 * at + 1]};
            if (sector->turns) cell = product(cell, turned(radii(across + group * LANES, down + at) * sector->turns));
            Point *to = strip + group * size + (down + at < 0 ? down + at + size : down + at);
            to->re += cell.re, to->im += cell.im;
        }
    }
    from->nibbles += PATCH, from->low_bits += DEPTH * bits;
}

TARGET static void decode_strip(const Decoding *task, int index, Point *strip) {
    const int size = task->plan.grid_fft.size, across = FIRST_ACROSS + index * PATCH, radius = size / 2;
    memset(strip, 0, GROUPS * size * sizeof *strip);
    for (Sector *each = task->sectors; each < task->end; each++) {
        Sector sector = *each;
        for (; sector.runs < sector.end && sector.runs->strip == index; sector.runs++)
            for (int down = sector.runs->first * PATCH, end = down + sector.runs->count * PATCH; down < end; down += DEPTH / 2)
                add_block(&sector, across, down, size, strip);
        *each = sector;
    }
    if (!task->rings.table || across < 0) return;
    for (int down = 0; down < radius && across * across + down * down < radius * radius; down += PATCH)
        for (int group = 0; group < GROUPS; group++) {
            Radial lines[PATCH + 1];
            look_up(&task->rings, size, across + group * LANES, down, lines);
            Point *below = strip + group * size + down, *above = strip + (group + 1) * size - down - 1;
            for (int at = 0; at < PATCH; at++, below++, above--) {
                const Point own = predicted(&task->rings, lines + at, 1), other = predicted(&task->rings, lines + at + 1, -1);
                below->re += own.re, below->im += own.im, above->re += other.re, above->im += other.im;
            }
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
    invert_columns(plan, pairs, FIRST_ACROSS, cells, strip, task->scale, task->step, slice, task->squares);
}
