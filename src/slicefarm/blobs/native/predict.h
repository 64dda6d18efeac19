/* Both loops of the codec, for vectors of LANES integers. The including file also defines EACH_LANE, TARGET and NAMED.
 *
 * Packing knows every pixel, so its lanes are neighbours in a row. In unpacking each pixel waits for the one to its left.
 * So its lanes are LANES rows, each of which lags LAG pixels behind the one above, and they advance as one wave.
 */
#define Lanes NAMED(Lanes)
typedef uint32_t Lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t NAMED(Signed) __attribute__((vector_size(4 * LANES)));
#define PREDICTION(sum) (Lanes)((NAMED(Signed))(sum) >> strip->weight_bits)
#define PIECE (LANES < 8 ? LANES : 8)
#define DEPTH (LANES < REACH ? 3 : 2)

/* The residuals at `x` of PIECE rows. Each vector that is loaded serves all the rows that it reaches. */
TARGET INLINE void NAMED(subtract)(const Strip *strip, uint32_t *const *lines, ptrdiff_t x, uint32_t *to, size_t stride) {
    Lanes sums[PIECE] = {0};
    for (int across = 0; across < ACROSS; across++) {
        const uint32_t *weights = strip->weights + across, beside = across < REACH ? weights[REACH * ACROSS] : 0;
        UNROLLED for (int k = 0; k < REACH + PIECE; k++) {
            Lanes known = *(Lanes *)(lines[k] + x + across - REACH);
            IN_REGISTER(known);
            UNROLLED for (int at = 0; at < PIECE; at++)
                if (k >= at && k - at <= REACH) sums[at] += (k - at < REACH ? weights[(k - at) * ACROSS] : beside) * known;
        }
    }
    UNROLLED for (int at = 0; at < PIECE; at++) {
        const Lanes residuals = *(Lanes *)(lines[REACH + at] + x) - PREDICTION(sums[at] + (1u << (strip->weight_bits - 1)));
        *(Lanes *)(to + at * stride + x) = residuals << 1 ^ -(residuals >> 31);
    }
}

TARGET static int NAMED(pack)(const Strip *shared, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count,
                              void *scratch) {
    const Strip strip = *shared; /* No store can then change it. */
    const ptrdiff_t columns = strip.columns, stride = padded(columns);
    int used = 1;
    uint32_t all_bits = 0, *lines[REACH + PIECE], *residuals = aligned(scratch);
    *count = 0;
    for (size_t top = 0; top < strip.rows; top += PIECE) {
        const size_t bottom = strip.rows - top < PIECE ? strip.rows : top + PIECE;
        ptrdiff_t start = columns, end = 0;
        for (int k = 0; k < REACH + PIECE; k++) lines[k] = residuals + (PIECE + (top + k) % (REACH + PIECE)) * stride + 16;
        for (size_t row = top; row < bottom; row++, pixels += columns) {
            uint32_t *steps = lines[REACH + row - top], wrong = 0;
            for (ptrdiff_t x = 0; x < columns; x++) {
                steps[x] = in_steps(pixels[x], strip.step);
                wrong |= bits_of((float)(int32_t)steps[x] * strip.step) ^ bits_of(pixels[x]);
            }
            if (wrong) return 0; /* Unpacking would give other bits. */
            ptrdiff_t first = 0, stop = columns;
            while (stop && !steps[stop - 1]) stop--;
            while (first < stop && !steps[first]) first++;
            spans[2 * row] = first, spans[2 * row + 1] = stop;
            if (first < stop) start = first < start ? first : start, end = stop > end ? stop : end;
        }
        for (ptrdiff_t x = start / LANES * LANES; x < end; x += LANES) {
            prefetch(pixels + x, columns, PIECE);
            NAMED(subtract)(&strip, lines, x, residuals, stride);
        }
        for (size_t row = top; row < bottom; row++) {
            const ptrdiff_t length = spans[2 * row + 1] - spans[2 * row];
            const uint32_t *own = residuals + (row - top) * stride + spans[2 * row];
            for (ptrdiff_t x = 0; x < length; x++) all_bits |= own[x];
            while (used < MOST_PLANES && all_bits >> 8 * used) memset(planes + used++ * strip.rows * columns, 0, *count);
            for (int plane = 0; plane < used; plane++) {
                uint8_t *restrict bytes = planes + plane * strip.rows * columns + *count;
                for (ptrdiff_t x = 0; x < length; x++) bytes[x] = own[x] >> 8 * plane;
            }
            *count += length;
        }
    }
    return used;
}

TARGET INLINE void NAMED(transpose)(Lanes square[LANES]) {
    UNROLLED for (int round = 1; round < LANES; round *= 2) {
        Lanes zipped[LANES];
        UNROLLED for (int row = 0; row < LANES / 2; row++) {
            zipped[2 * row] = SHUFFLE(square[row], square[row + LANES / 2], ZIP_LOW);
            zipped[2 * row + 1] = SHUFFLE(square[row], square[row + LANES / 2], ZIP_HIGH);
        }
        UNROLLED for (int row = 0; row < LANES; row++) square[row] = zipped[row];
    }
}

/* Turns PIECE vectors of residuals into steps, from `time` on. Each time has DEPTH vectors in `wave`: those of the rows
 * above, and then its own. A lane has residuals only from `firsts` until `stops`, and is 0 at other times. */
TARGET INLINE void NAMED(advance)(const Strip *strip, Lanes *wave, uint32_t time, Lanes firsts, Lanes stops, Lanes *values) {
    Lanes sums[PIECE] = {0}, *own = wave + DEPTH * (time + 1) - 1;
    for (int up = REACH; up; up--) {
        const uint32_t *weights = strip->weights + (REACH - up) * ACROSS;
        const Lanes *above = (Lanes *)((uint32_t *)(own - DEPTH * (LAG * up + REACH)) - up);
        UNROLLED for (int k = 0; k < ACROSS + PIECE - 1; k++) {
            Lanes known = above[DEPTH * k];
            IN_REGISTER(known);
            UNROLLED for (int at = 0; at < PIECE; at++) if (k >= at && k - at < ACROSS) sums[at] += weights[k - at] * known;
        }
    }
    UNROLLED for (int at = 0; at < PIECE; at++) {
        Lanes sum = sums[at] + (1u << (strip->weight_bits - 1));
        UNROLLED for (int left = REACH; left; left--) {
            IN_REGISTER(sum);
            sum += strip->weights[WEIGHTS - left] * own[DEPTH * (at - left)];
        }
        const Lanes residuals = values[at] >> 1 ^ -(values[at] & 1), inside = (Lanes)(time + at - firsts < stops - firsts);
        own[DEPTH * at] = values[at] = (residuals + PREDICTION(sum)) & inside;
    }
}

/* The spans are known to fit the planes. */
TARGET static void NAMED(unpack)(const Strip *shared, const uint8_t *packed, size_t planes, size_t count, float *pixels,
                                 void *scratch) {
    const Strip strip = *shared; /* No store can then change it. */
    const ptrdiff_t columns = strip.columns, times = padded(columns), before = (LAG + 1) * REACH;
    const uint8_t *lowest = packed + 4 * strip.rows;
    uint32_t *lines = aligned(scratch);
    Lanes *wave = (Lanes *)(lines + LANES * times) + DEPTH * before;
    for (size_t top = 0; top < strip.rows; top += LANES) {
        const size_t rows = strip.rows - top < LANES ? strip.rows - top : LANES;
        Lanes firsts = {0}, stops = {0}, square[LANES];
        uint32_t start = times, end = 0;
        memset(lines, 0, rows * times * sizeof *lines);
        for (size_t lane = 0; lane < rows; lane++) {
            uint16_t span[2];
            memcpy(span, packed + 4 * (top + lane), sizeof span);
            const ptrdiff_t first = firsts[lane] = span[0] + LAG * lane, stop = stops[lane] = span[1] + LAG * lane;
            uint32_t *restrict line = lines + lane * times + first;
            for (size_t plane = 0; plane < planes; plane++)
                for (ptrdiff_t x = 0; x < stop - first; x++) line[x] |= (uint32_t)lowest[plane * count + x] << 8 * plane;
            lowest += stop - first;
            if (first < stop) start = first < start ? first : start, end = stop > end ? stop : end;
        }
        for (Lanes *each = wave - DEPTH * before; each < wave + DEPTH * times; each += DEPTH) {
            for (int k = 1; k < DEPTH; k++) each[k - 1] = each[DEPTH * LAG * LANES + k];
            each[DEPTH - 1] = (Lanes){0};
        }
        for (uint32_t time = start / LANES * LANES; time < end; time += LANES) {
            prefetch(pixels + time, columns - LAG, LANES);
            UNROLLED for (int lane = 0; lane < LANES; lane++) square[lane] = *(Lanes *)(lines + lane * times + time);
            NAMED(transpose)(square);
            for (int at = 0; at < LANES; at += PIECE) NAMED(advance)(&strip, wave, time + at, firsts, stops, square + at);
            NAMED(transpose)(square);
            UNROLLED for (int lane = 0; lane < LANES; lane++) *(Lanes *)(lines + lane * times + time) = square[lane];
        }
        for (size_t lane = 0; lane < rows; lane++, pixels += columns) {
            const uint32_t *restrict steps = lines + lane * (times + LAG);
            if (strip.on_estimate)
                for (ptrdiff_t x = 0; x < columns; x++)
                    pixels[x] = (float)(int32_t)(steps[x] + in_steps(pixels[x], strip.step)) * strip.step;
            else
                for (ptrdiff_t x = 0; x < columns; x++) pixels[x] = (float)(int32_t)steps[x] * strip.step;
        }
    }
}

#undef Lanes
#undef LANES
#undef EACH_LANE
#undef TARGET
#undef NAMED
