/* Paganin's filter on one frame, with one row in each lane. paganin.py makes the tables.
 *
 * The filter is real and even, so it keeps real and imaginary parts apart. A row's left half goes in the real parts and
 * its right half in the imaginary parts, each padded with what lies beside it.
 */

/* For a line's ln T. With x = e ln 2 + r, this is 2^e times a short series in r. */
INLINE void some_exponentials(float *x) {
    Floats biased[ABREAST], e[ABREAST], r[ABREAST], sum[ABREAST];
    EACH_ABREAST(biased, (Floats)__builtin_convertvector(load(x + v * LANES) * 1.44269504f + 127.5f, Ints))
    EACH_ABREAST(e, __builtin_convertvector((Ints)biased[v] - 127, Floats))
    EACH_ABREAST(r, load(x + v * LANES) - e[v] * .693359375f + e[v] * 2.12194440e-4f)
    EACH_ABREAST(sum, 1.f / 120 + r[v] * (1.f / 720))
    EACH_ABREAST(sum, 1.f / 24 + r[v] * sum[v])
    EACH_ABREAST(sum, 1.f / 6 + r[v] * sum[v])
    EACH_ABREAST(sum, .5f + r[v] * sum[v])
    EACH_ABREAST(sum, 1 + r[v] * sum[v])
    UNROLLED for (int v = 0; v < ABREAST; v++) store(x + v * LANES, (Floats)((Ints)biased[v] << 23) * (1 + r[v] * sum[v]));
}

static inline int clamped(int index, int count) { return index < 0 ? 0 : smaller(index, count - 1); }

/* Rows are a cache line further apart than they must be, which spreads them over the cache's sets. */
INLINE Point *group_of(const Retrieval *task, int row) {
    return (Point *)task->spectra + (size_t)(row / LANES) * (task->fft.size + 1);
}

INLINE int padding_of(const Retrieval *task) { return (task->fft.size - (task->frames.columns + 1) / 2) / 2; }

/* NaN if no pixel of the row is good. */
static inline float first_gain(const Frames *frames, int row) {
    const float *gain = frames->gain + (size_t)row * frames->columns, *last = gain + frames->columns - 1;
    while (gain < last && isnan(*gain)) gain++;
    return *gain;
}

/* Writes T with its edge values repeated. A line that measures nothing becomes zeros, and is its own result. */
TARGET static void read_padded(const Retrieval *task, int angle, int row, float *restrict padded) {
    const int columns = task->frames.columns, own = row - task->first_row;
    float *line = padded + padding_of(task);
    const Reading reading = correct_and_measure(&task->frames, angle, row, line);
    apply(some_exponentials, line, columns);
    task->counted[row] = reading.blank != FILL && !isnan(first_gain(&task->frames, row));
    if (own >= 0 && own < task->rows) {
        const size_t place = (size_t)angle * task->rows + own;
        task->readings[place] = reading;
        if (!task->counted[row]) memcpy(task->lines + place * columns, line, columns * sizeof *line);
    }
    if (!task->counted[row]) memset(line, 0, columns * sizeof *line);
    const float left = line[0], right = line[columns - 1];
    for (float *before = padded; before < line; before++) *before = left;
    for (float *after = line + columns; after < padded + padded_floats(task); after++) *after = right;
}

TARGET static void transform_rows(const Retrieval *task, int angle, int first_row) {
    const int rows = smaller(LANES, task->frames.rows - first_row), half = (task->frames.columns + 1) / 2;
    const size_t stride = padded_floats(task);
    for (int lane = 0; lane < rows; lane++) read_padded(task, angle, first_row + lane, task->padded + lane * stride);
    Point *points = group_of(task, first_row);
    for (int first = 0; first < task->fft.size; first += LANES) {
        Floats re[LANES], im[LANES];
        UNROLLED for (int lane = 0; lane < LANES; lane++) {
            const float *from = task->padded + smaller(lane, rows - 1) * stride + first;
            re[lane] = load(from), im[lane] = load(from + half);
        }
        transpose(re), transpose(im);
        for (int next = 0; next < smaller(LANES, task->fft.size - first); next++)
            points[first + next] = (Point){re[next], im[next]};
    }
    transform(&task->fft, points);
}

/* The weighted sums around each of a vector's rows, from the farthest inwards, for `series` that are `stride` apart. */
INLINE void around(const float *middle, size_t stride, const int series, const float *weights, int count, Floats *sums) {
    UNROLLED for (int n = 0; n < series; n++) sums[n] = (Floats){0};
    for (int distance = count - 1; distance > 0; distance--)
        UNROLLED for (int n = 0; n < series; n++)
            sums[n] += (load(middle + n * stride - distance) + load(middle + n * stride + distance)) * weights[distance];
    UNROLLED for (int n = 0; n < series; n++) sums[n] += load(middle + n * stride) * weights[0];
}

/* Repeats the band's first and last value, as far as these sums reach. */
INLINE void repeat_edges(const Retrieval *task, float *values, int count) {
    for (int row = task->first_row - count + 1; row < 0; row++) values[row] = values[0];
    for (int row = task->frames.rows; row < task->first_row + task->rows + count - 1; row++)
        values[row] = values[task->frames.rows - 1];
}

/* What `around` gives where every row counts. */
INLINE float whole_weight(const float *weights, int count) {
    float sum = 0;
    for (int distance = count - 1; distance > 0; distance--) sum += 2 * weights[distance];
    return sum + weights[0];
}

/* The real and imaginary parts of frequency k and of its mirror, each across the rows. */
INLINE float *series_of(const Retrieval *task, int k) { return task->series + k % SERIES_AHEAD * 4 * task->across; }

/* It runs ahead of the sums, whose loads would otherwise wait for these stores. */
INLINE void gather_frequency(const Retrieval *task, int k) {
    const int count = task->counts[k], first = clamped(task->first_row - count, task->frames.rows) / LANES * LANES;
    const int stop = smaller(task->first_row + task->rows + count, task->frames.rows);
    const size_t across = task->across, own = task->fft.place[k], mirror = task->fft.place[k ? task->fft.size - k : 0];
    float *series = series_of(task, k);
    for (int row = first; row < stop; row += LANES) {
        const Point *points = group_of(task, row);
        store(series + row, points[own].re), store(series + across + row, points[own].im);
        store(series + 2 * across + row, points[mirror].re), store(series + 3 * across + row, points[mirror].im);
    }
    for (int n = 0; n < 4; n++) repeat_edges(task, series + n * across, count);
}

/* Filters a frequency and its mirror across the rows. They change places, so that a forward FFT leads back.
 * If some rows do not count, the others are scaled to make up for them: by exactly 1 where none is within reach. */
INLINE void filter_frequency(const Retrieval *task, int k, const float *weights, bool all_count) {
    const int count = task->counts[k];
    for (int own = 0, row = task->first_row; own < task->rows; own += LANES, row += LANES) {
        Floats sums[4], counted;
        around(series_of(task, k) + row, task->across, 4, weights, count, sums);
        if (!all_count) {
            around(task->counted + row, 0, 1, weights, count, &counted);
            UNROLLED for (int n = 0; n < 4; n++) sums[n] *= whole_weight(weights, count) / counted;
        }
        Point *points = group_of(task, (int)round_up(task->frames.rows, LANES) + own);
        put(points + (k ? task->fft.size - k : 0), (Point){sums[0], sums[1]}), put(points + k, (Point){sums[2], sums[3]});
    }
}

TARGET static void restore_rows(const Retrieval *task, int angle, int first_own) {
    const int columns = task->frames.columns, half = (columns + 1) / 2, row = task->first_row + first_own;
    const int *place = task->fft.place + padding_of(task), rows = smaller(LANES, task->rows - first_own);
    const float scale = 1 / (whole_weight(task->weights, task->counts[0]) * (float)task->fft.size);
    Point *points = group_of(task, (int)round_up(task->frames.rows, LANES) + first_own);
    const size_t stride = padded_floats(task), right = round_up(half, LANES);
    transform(&task->fft, points);
    for (int first = 0; first < half; first += LANES) {
        Floats re[LANES], im[LANES];
        UNROLLED for (int next = 0; next < LANES; next++) {
            const Point *point = points + place[smaller(first + next, half - 1)];
            re[next] = point->re * scale, im[next] = point->im * scale;
        }
        transpose(re), transpose(im);
        UNROLLED for (int lane = 0; lane < LANES; lane++) {
            store(task->padded + lane * stride + first, re[lane]);
            store(task->padded + lane * stride + right + first, im[lane]);
        }
    }
    for (int lane = 0; lane < rows; lane++) {
        if (!task->counted[row + lane]) continue;
        float *line = task->lines + ((size_t)angle * task->rows + first_own + lane) * columns;
        memcpy(line, task->padded + lane * stride, half * sizeof *line);
        memcpy(line + half, task->padded + lane * stride + right, (columns - half) * sizeof *line);
    }
}

TARGET static void retrieve(const Retrieval *task, int angle) {
    for (int row = 0; row < task->frames.rows; row += LANES) transform_rows(task, angle, row);
    bool all_count = true;
    for (int row = 0; row < task->frames.rows; row++) all_count &= task->counted[row] != 0;
    repeat_edges(task, task->counted, task->counts[0]);
    const float *weights = task->weights;
    for (int k = 0, gathered = 0; 2 * k <= task->fft.size; weights += task->counts[k++]) {
        while (gathered < k + SERIES_AHEAD && 2 * gathered <= task->fft.size) gather_frequency(task, gathered++);
        filter_frequency(task, k, weights, all_count);
    }
    for (int own = 0; own < task->rows; own += LANES) restore_rows(task, angle, own);
}
