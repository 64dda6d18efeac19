/* Adds spectra to one tile of the grid. Each cell takes its samples by angle, then by frequency, whatever the chunk. */
enum { WINDOW_VECTORS = 2 * WINDOW / LANES };

typedef struct {
    Floats of[WINDOW_VECTORS];
} Weights;

/* Narrows [first, end) to a little more than the bunches that fall in one tile's span along one axis. */
INLINE void clip(int64_t step, int tile_start, int *first, int *end) {
    double per_cell = (double)(1ll << FRACTION_BITS) / BUNCH / (step ? step : 1);
    double near = (tile_start - WINDOW) * per_cell, far = (tile_start + SIDE) * per_cell;
    double low = step < 0 ? far : near, high = (step < 0 ? near : far) + 1;
    if (low > *first) *first = low < *end ? (int)low : *end;
    if (high < *end) *end = high > *first ? (int)high : *first;
}

/* The first cell of a bunch's window, given the position of its first sample. */
INLINE int64_t window_start(int64_t position, int64_t step) {
    return (position + (step < 0 ? (BUNCH - 1) * step : 0)) >> FRACTION_BITS;
}

INLINE Weights weights_at(const Plan *plan, int64_t offset) {
    const float *before = plan->kernel + (offset * PHASES >> FRACTION_BITS) * 2 * WINDOW, *after = before + 2 * WINDOW;
    float fraction = (float)(uint32_t)(offset * PHASES) * 0x1p-32f;
    Weights weights;
    UNROLLED for (int v = 0; v < WINDOW_VECTORS; v++)
        weights.of[v] = load(before + v * LANES) + fraction * (load(after + v * LANES) - load(before + v * LANES));
    return weights;
}

/* Gives the weights of the bunch from `sample` on. Returns its first cell in the tile, or -1 if it is another tile's. */
INLINE int place_window(const Plan *plan, const Ray *ray, Tile tile, int sample, Weights *across_weights,
                        Weights *down_weights) {
    const int64_t one = 1ll << FRACTION_BITS;
    int64_t across = plan->ray_origin + sample * ray->across - tile.across * one;
    int64_t down = plan->ray_origin + sample * ray->down - tile.down * one;
    int64_t left = window_start(across, ray->across), top = window_start(down, ray->down);
    if (left < 0 || left >= TILE || top < 0 || top >= TILE) return -1;
    UNROLLED for (int n = 0; n < BUNCH; n++) {
        across_weights[n] = weights_at(plan, across + n * ray->across - left * one);
        down_weights[n] = weights_at(plan, down + n * ray->down - top * one);
    }
    return (int)(top * SIDE + left);
}

INLINE void add_to_window(float *cells, const Complex *samples, const Weights across[], const Weights down[]) {
    UNROLLED for (int v = 0; v < WINDOW_VECTORS; v++) {
        Floats spread_across[BUNCH];
        UNROLLED for (int n = 0; n < BUNCH; n++) spread_across[n] = repeat(samples + n * LANES) * across[n].of[v];
        UNROLLED for (int step = 0; step < WINDOW; step++) {
            Floats sum = spread_across[0] * down[0].of[2 * step / LANES][2 * step % LANES];
            UNROLLED for (int n = 1; n < BUNCH; n++)
                sum += spread_across[n] * down[n].of[2 * step / LANES][2 * step % LANES];
            float *to = cells + step * 2 * SIDE + v * LANES;
            store(to, load(to) + sum);
        }
    }
}

INLINE const Complex *line_spectrum(const Chunk *chunk, size_t line) {
    return chunk->spectra + line / LANES * LANES * chunk->plan->samples + line % LANES;
}

TARGET static void spread(const Chunk *chunk, int tile_index, int first_row, int rows) {
    const Plan *plan = chunk->plan;
    const Tile tile = plan->tiles[tile_index];
    const size_t row_floats = sum_floats(plan);
    float *cells = chunk->sums + first_row * row_floats + (size_t)tile_index * TILE_FLOATS;

    for (int angle = 0; angle < chunk->frames.angles; angle++) {
        const Ray ray = plan->rays[chunk->first_angle + angle];
        int first = 0, end = plan->samples / BUNCH;
        clip(ray.across, tile.across, &first, &end);
        clip(ray.down, tile.down, &first, &end);
        if (first == end) continue;
        const size_t first_line = (size_t)angle * chunk->frames.rows + first_row;
        const Complex *spectra[GROUP_ROWS];
        for (int row = 0; row < rows; row++) spectra[row] = line_spectrum(chunk, first_line + row);
        const Complex *next_angle =
            line_spectrum(chunk, first_line + (angle + 1 < chunk->frames.angles) * chunk->frames.rows);

        for (int sample = first * BUNCH; sample < end * BUNCH; sample += BUNCH) {
            Weights across_weights[BUNCH], down_weights[BUNCH];
            const int cell = place_window(plan, &ray, tile, sample, across_weights, down_weights);
            if (cell < 0) continue;
            UNROLLED for (int n = 0; n < BUNCH; n++) __builtin_prefetch(next_angle + (sample + n) * LANES);
            /* Rows innermost: they share the weights, and a window's stores land before the next one loads them. */
            float *window = cells + 2 * cell;
            for (int row = 0; row < rows; row++, window += row_floats)
                add_to_window(window, spectra[row] + sample * LANES, across_weights, down_weights);
        }
    }
}
