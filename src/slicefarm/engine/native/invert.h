/* From one row's grid to its slice. The grid is only read, so a preview leaves the sum as it is. */

enum { LARGE_COLUMNS = 1024 }; /* Such a slice would not stay in the caches, and is written past them. */
enum { AHEAD = 24 }; /* The processor does not foresee long strides, so rows are asked for this early. */

/* Two neighbouring columns of the slice in each lane, after the first transform. */
typedef struct {
    Point even, odd;
} Pair;

/* Fetches LANES columns of the grid, adding up the cells that tiles have in common. */
TARGET static void gather_strip(const Plan *plan, const float *sum, int across, Point *points) {
    const int size = plan->grid_fft.size;
    Floats(*halves)[2] = (Floats(*)[2])points;
    memset(points, 0, size * sizeof *points);
    for (const Tile *tile = plan->tiles; tile < plan->tiles + plan->tile_count; tile++, sum += TILE_FLOATS) {
        int left = across - tile->across;
        if (left < 0 || left + LANES / 2 > SIDE) continue;
        for (int top = 0, down = wrap(tile->down, size); top < SIDE; top++, down = down + 1 < size ? down + 1 : 0) {
            const float *cells = sum + 2 * (top * SIDE + left);
            for (int next = 0; next < 2; next++) __builtin_prefetch(cells + 2 * SIDE * AHEAD + LANES + next * (LANES - 1));
            halves[down][0] += load(cells);
            if (left + LANES <= SIDE) halves[down][1] += load(cells + LANES);
        }
    }
    for (int down = 0; down < size; down++) points[down] = unzip(halves[down][0], halves[down][1]);
}

/* Moves the strip's cells out of the lanes, and 2 * LANES columns of the slice into them. */
TARGET static void turn_strip(const Plan *plan, const Point *points, int first_column, Pair *pairs, const Pair *later) {
    const int columns = plan->slice_columns, size = plan->grid_fft.size;
    for (int part = 0; part < 4; part++) {
        Floats square[LANES];
        UNROLLED for (int lane = 0; lane < LANES; lane++) {
            int x = smaller(first_column + 2 * lane + part / 2, columns - 1) - columns / 2;
            const Floats *point = (const Floats *)(points + plan->grid_fft.place[x < 0 ? x + size : x]);
            square[lane] = point[part % 2] * plan->unblur[abs(x)];
        }
        transpose(square);
        UNROLLED for (int cell = 0; cell < LANES; cell++) ((Floats *)(pairs + cell))[part] = square[cell];
        UNROLLED for (size_t at = 0; at < sizeof square; at += CACHE_LINE)
            __builtin_prefetch((char *)later + part * sizeof square + at, 1, 2);
    }
}

/* Adds the mirrored half of the spectrum. Columns are then real, so one transform does two of them. */
TARGET static void complete_columns(const Plan *plan, const Pair *pairs, int first_across, int cells, Point *points) {
    const int size = plan->grid_fft.size;
    const int low = -first_across, high = size - (first_across + cells); /* Between these, no two cells meet. */
    for (int at = 0; 2 * at <= size; at++)
        if (at <= low || at > high) points[at] = points[at ? size - at : 0] = (Point){0};
    for (int across = first_across; across < first_across + cells; across++, pairs++) {
        const int own = across < 0 ? across + size : across, mirrored = own ? size - own : 0;
        const Point direct = plus_i(pairs->even, pairs->odd), image = conjugate(minus_i(pairs->even, pairs->odd));
        if (across > low && across <= high) {
            put(points + own, plus((Point){0}, direct)), put(points + mirrored, plus((Point){0}, image));
        } else {
            put(points + own, plus(points[own], direct));
            put(points + mirrored, plus(points[mirrored], image));
        }
    }
}

static inline bool in_circle(int columns, int x, int y) { return 4 * (x * x + y * y) <= columns * columns; }

/* One row of 2 * LANES columns. Those beyond the slice mean nothing. */
INLINE void pixels_of(const Plan *plan, const Point *points, int row, int first_column, float scale, float step, float *pixels) {
    const int columns = plan->slice_columns, size = plan->grid_fft.size;
    const int x = first_column - columns / 2, y = columns / 2 - 1 - row, count = smaller(2 * LANES, columns - first_column);
    Point point = scaled(points[plan->grid_fft.place[y > 0 ? size - y : -y]], scale * plan->unblur[abs(y)]);
    if (step) point = (Point){nearest_whole(point.re / step) * step, nearest_whole(point.im / step) * step};
    if (!in_circle(columns, x > 0 ? x : smaller(0, x + count - 1), y)) {
        store_zipped(pixels, (Floats){0}, (Floats){0});
    } else {
        store_zipped(pixels, point.re, point.im);
        if (!in_circle(columns, x, y) || !in_circle(columns, x + count - 1, y))
            for (int next = 0; next < count; next++) pixels[next] = in_circle(columns, x + next, y) ? pixels[next] : 0;
    }
}

/* In place of the pixels, it writes the sum of each whole block: downwards first, and then from the left. */
TARGET static void sum_columns(const Plan *plan, const Point *points, int first_column, float scale, float step, double *sums) {
    const int blocks = plan->slice_columns / SUMMED_SIDE, first = first_column / SUMMED_SIDE;
    for (int down = 0; down < blocks; down++, sums += blocks) {
        double columns[2 * LANES] = {0};
        float pixels[SUMMED_SIDE][2 * LANES];
        for (int row = 0; row < SUMMED_SIDE; row++)
            pixels_of(plan, points, down * SUMMED_SIDE + row, first_column, scale, step, pixels[row]);
        for (int at = 0; at < 2 * LANES; at++)
            UNROLLED for (int row = 0; row < SUMMED_SIDE; row++) columns[at] += pixels[row][at];
        for (int block = 0; block < smaller(2 * LANES / SUMMED_SIDE, blocks - first); block++) {
            double sum = 0;
            for (int at = 0; at < SUMMED_SIDE; at++) sum += columns[block * SUMMED_SIDE + at];
            sums[first + block] = sum;
        }
    }
}

TARGET static void write_columns(const Plan *plan, const Point *points, int first_column, float scale, float step,
                                 float *slice, float *squares) {
    Floats sums[2] = {0};
    const int columns = plan->slice_columns, count = smaller(2 * LANES, columns - first_column);
    const bool streams = columns >= LARGE_COLUMNS && columns % (2 * LANES) == 0 && (uintptr_t)slice % CACHE_LINE == 0;
    for (int row = 0; row < columns; row++) {
        float *to = slice + (size_t)row * columns + first_column, pixels[2 * LANES];
        pixels_of(plan, points, row, first_column, scale, step, pixels);
        if (streams) {
            STREAM(to, load(pixels)), STREAM(to + LANES, load(pixels + LANES));
        } else if (count == 2 * LANES) {
            __builtin_prefetch(to + AHEAD * columns, 1, 2), __builtin_prefetch(to + AHEAD * columns + 2 * LANES - 1, 1, 2);
            if (LANES == MAX_LANES) __builtin_prefetch(to + AHEAD * columns + LANES, 1, 2);
            store(to, load(pixels)), store(to + LANES, load(pixels + LANES));
        } else {
            memcpy(to, pixels, count * sizeof *to);
        }
        UNROLLED for (int v = 0; v < 2; v++) sums[v] += load(pixels + v * LANES) * load(pixels + v * LANES);
    }
    END_STREAM();
    if (squares) memcpy(squares + first_column, (Floats[]){sums[0], sums[1]}, count * sizeof *squares);
}

/* `pairs` are (column / (2 * LANES), cell), from this strip's first cell on. */
TARGET static void invert_strip(const Plan *plan, Point *points, int cells, Pair *pairs) {
    transform(&plan->grid_fft, points);
    for (int column = 0; column < plan->slice_columns; column += 2 * LANES, pairs += cells)
        turn_strip(plan, points, column, pairs, pairs + 2 * cells);
}

/* With a step, the pixels are rounded to it. Any `squares` get the sum for each column. With `sums`, no slice is written. */
TARGET static void invert_columns(const Plan *plan, const Pair *pairs, int first_across, int cells, Point *points,
                                  float scale, float step, float *slice, float *squares, double *sums) {
    for (int column = 0; column < plan->slice_columns; column += 2 * LANES, pairs += cells) {
        complete_columns(plan, pairs, first_across, cells, points);
        transform(&plan->grid_fft, points);
        if (sums) sum_columns(plan, points, column, scale, step, sums);
        else write_columns(plan, points, column, scale, step, slice, squares);
    }
}

TARGET static void invert(const Plan *plan, const float *sum, float scale, float *slice, void *workspace) {
    const int cells = (int)cells_across(plan);
    Point *points = workspace;
    Pair *pairs = (Pair *)(points + plan->grid_fft.size);
    for (int cell = 0; cell < cells; cell += LANES) {
        gather_strip(plan, sum, cell - WINDOW, points);
        invert_strip(plan, points, cells, pairs + cell);
    }
    invert_columns(plan, pairs, -WINDOW, cells, points, scale, 0, slice, NULL, NULL);
}
