/* From raw counts to the weighted spectra of filtered lines, with one line in each lane. */

/* Writes ln T, with the edge values repeated on both sides. */
TARGET static void read_line(const Chunk *chunk, ptrdiff_t angle, ptrdiff_t row, float *line) {
    const int columns = chunk->plan->columns;
    const Reading reading = correct_and_measure(&chunk->frames, angle, row, line);
    if (!chunk->measured) chunk->readings[angle * chunk->frames.rows + row] = reading;
    const float *shares = chunk->shares + chunk->sweep * row * columns;
    const float unpaired = (float)chunk->plan->rays[chunk->first_angle + angle].unpaired;
    if (unpaired < 1)
        for (int column = 0; column < columns; column++) line[column] *= shares[column] + unpaired * (1 - shares[column]);
    line[-1] = line[0];
    for (int column = columns; column < columns + LANES; column++) line[column] = line[columns - 1];
}

/* Multiplies each lane by one of the response's factors. The products are the same in a sweep and outside one. */
INLINE Point filtered(Point a, const Complex *const responses[LANES], bool sweep, size_t factor) {
    if (!sweep) return times(a, responses[0][factor]);
#define RE(lane) responses[lane][factor].re
#define IM(lane) responses[lane][factor].im
    Floats re = {EACH_LANE(RE)}, im = {EACH_LANE(IM)};
    return (Point){a.re * re - a.im * im, a.re * im + a.im * re};
}

/* Where the lanes' lines go. `rows` are those of a bundle, or 0 if each row has a grid of its own. */
typedef struct {
    float *first;
    size_t samples;
    int lines, rows;
} Spectra;

INLINE void store_in_bundle(const Spectra *to, size_t k, Point sample, const int rows) {
    const int count = rows < LANES ? rows : LANES;
    UNROLLED for (int line = 0; line < LANES; line += count) {
        if (line >= to->lines) return;
        float *re = to->first + 2 * (line * to->samples + k * rows);
        memcpy(re, (float *)&sample.re + line, count * sizeof *re);
        memcpy(re + rows, (float *)&sample.im + line, count * sizeof *re);
    }
}

INLINE void store_sample(const Spectra *to, size_t k, Point sample, const int rows) {
    if (rows)
        store_in_bundle(to, k, sample, rows);
    else
        store_zipped(to->first + 2 * k * LANES, sample.re, sample.im);
}

/* A lone row's lines would evict each other from the cache, if each got one sample at a time. */
INLINE void store_lone_row(const Spectra *to, const Fft *fft, const Point *points) {
    for (int k = 0; k < fft->size; k += LANES / 2) {
        const int count = smaller(LANES / 2, fft->size - k);
        Floats square[LANES];
        UNROLLED for (int n = 0; n < LANES; n++) square[n] = ((const Floats *)(points + fft->place[k + smaller(n / 2, count - 1)]))[n % 2];
        transpose(square);
        for (int line = 0; line < to->lines; line++) {
            float *first = to->first + 2 * (line * to->samples + k);
            if (count == LANES / 2) store(first, square[line]);
            else memcpy(first, square + line, count * sizeof(Complex));
        }
    }
}

/* A frequency and its mirror image need the same two points. */
INLINE void store_spectra(const Spectra to, const Fft fft, Point *points, const Complex *const responses[LANES],
                          Point weights, const bool sweep, const int rows) {
    for (size_t k = 0, size = fft.size; 2 * k <= size; k++) {
        const size_t both[] = {k, k ? size - k : 0};
        const Point *first = points + fft.place[k], *second = points + fft.place[both[1]];
        const Point pair[] = {{first->re, first->im}, {second->re, second->im}};
        UNROLLED for (int n = 0; n < 2; n++) {
            const Point own = filtered(pair[n], responses, sweep, 2 * both[n]);
            const Point sample = plus(own, filtered(conjugate(pair[1 - n]), responses, sweep, 2 * both[n] + 1));
            const Point weighted = {sample.re * weights.re, sample.im * weights.im};
            if (rows == 1) put(points + fft.place[both[n]], weighted);
            else store_sample(&to, both[n], weighted, rows);
        }
    }
    if (rows == 1) store_lone_row(&to, &fft, points);
    for (size_t k = fft.size; k < to.samples; k++) store_sample(&to, k, (Point){0}, rows);
}

/* A line's even samples are the real parts and its odd samples the imaginary parts. Packing two lines into one
 * transform instead would make the rounding of each depend on the other. */
TARGET static void transform_lines(const Chunk *chunk, size_t first_line, int lines, void *workspace) {
    const Plan *plan = chunk->plan;
    const int size = plan->line_fft.size, stride = (int)line_floats(plan);
    Point *points = workspace;
    Floats *samples = workspace, re_weights = {0}, im_weights = {0};
    float *logarithms = (chunk->logarithms ? chunk->logarithms + first_line * stride : (float *)(points + size)) + MAX_LANES;
    const bool sweep = chunk->sweep;
    const Complex *responses[LANES];
    for (int lane = 0; lane < LANES; lane++)
        responses[lane] = chunk->response + sweep * ((first_line + lane) % chunk->frames.rows) * 2 * size;

    for (int lane = 0; lane < lines; lane++) {
        ptrdiff_t angle = (first_line + lane) / chunk->frames.rows, row = (first_line + lane) % chunk->frames.rows;
        read_line(chunk, angle, row, logarithms + lane * stride);
        const float weight = chunk->weights ? chunk->weights[first_line + lane] : 1;
        re_weights[lane] = weight * plan->rays[chunk->first_angle + angle].re_weight;
        im_weights[lane] = weight * plan->rays[chunk->first_angle + angle].im_weight;
    }

    /* The differences of -ln T. Zeros after them stand for edge values that repeat for ever. */
    int column = 0;
    for (; column < plan->columns; column += LANES) {
        Floats square[LANES];
        UNROLLED for (int lane = 0; lane < LANES; lane++) {
            const float *from = logarithms + smaller(lane, lines - 1) * stride + column;
            square[lane] = load(from - 1) - load(from);
        }
        transpose(square);
        UNROLLED for (int next = 0; next < LANES; next++) samples[column + next] = square[next];
    }
    memset(samples + column, 0, (2 * size - column) * sizeof *samples);
    transform(&plan->line_fft, points);

    const int rows = chunk->sums ? 0 : chunk->frames.rows, row = rows ? first_line % rows : 0;
    const Spectra to = {(float *)(chunk->spectra + (first_line - row) * plan->samples) + row, plan->samples, lines, rows};
#define STORE(sweep, rows) store_spectra(to, plan->line_fft, points, responses, (Point){re_weights, im_weights}, sweep, rows)
    switch (rows) {
        case 0: sweep ? STORE(true, 0) : STORE(false, 0); break;
        case 1: STORE(sweep, 1); break;
        case 2: STORE(sweep, 2); break;
        case 4: STORE(sweep, 4); break;
        case 8: STORE(sweep, 8); break;
        default: sweep ? STORE(true, BUNDLE) : STORE(false, BUNDLE);
    }
}
