/* Summing with a bundle's rows side by side in each cell, and taking finished patches out.
 *
 * Each row gets the very operations of spread.h, so the size of its bundle changes no bit. With many rows, no store
 * straddles a cache line, and all share one calculation of the weights.
 */
enum { LISTED = 16, AT_ONCE = LANES == 16 ? 8 : 4 };

typedef struct {
    Weights across[BUNCH], down[BUNCH];
    float samples[BUNCH][2 * BUNDLE];
    float *cells;
} Bunch;

INLINE void add_bunch(const Bunch *bunch, const int rows) {
    const int vectors = 2 * WINDOW * rows / LANES, some = vectors < AT_ONCE ? vectors : AT_ONCE;
    float *cells = bunch->cells;
    for (int first = 0; first < vectors; first += some) {
        Floats spread_across[BUNCH][AT_ONCE];
        UNROLLED for (int n = 0; n < BUNCH; n++) UNROLLED for (int v = 0; v < some; v++) {
            const unsigned at = (first + v) * LANES;
            const float *sample = bunch->samples[n], *weights = (const float *)(bunch->across + n) + at / rows;
            spread_across[n][v] = 2 * rows >= LANES ? load(sample + at % (2 * rows)) * *weights
                                                    : cycled(load(sample), 2 * rows) * stretched(load(weights), rows);
        }
        UNROLLED for (int step = 0; step < WINDOW; step++) {
            const float upper = ((const float *)bunch->down)[2 * step], lower = ((const float *)(bunch->down + 1))[2 * step];
            float *to = cells + step * 2 * SIDE * rows + first * LANES;
            UNROLLED for (int v = 0; v < some; v++, to += LANES)
                store(to, load(to) + (spread_across[0][v] * upper + spread_across[1][v] * lower));
        }
    }
}

INLINE void take_sample(const Spreading *task, size_t angle, int sample, float side, float *restrict to, const int rows) {
    const size_t line = (size_t)task->samples * 2 * rows;
    if (task->spectra) {
        const float *from = task->spectra + angle * line + sample * 2 * rows;
        memcpy(to, from, 2 * rows * sizeof *to);
        __builtin_prefetch(from + line), __builtin_prefetch(from + line + rows);
    } else {
        memset(to, 0, 2 * rows * sizeof *to);
    }
    if (task->lines) {
        const float *mix = task->mix + angle * 2 * rows, *first = task->lines + sample * 2 * rows;
        const float *steady = first + groups_before(task, angle) * line, *changing = first + groups_in(task) * line;
        for (int row = 0; row < rows; row++) to[row] += steady[row] * mix[row] + changing[row] * mix[rows + row];
        for (int row = 0; row < rows; row++)
            to[rows + row] += side * (steady[rows + row] * mix[row] + changing[rows + row] * mix[rows + row]);
    }
    if (!task->factors) return;
    const Complex factor = {task->factors[sample].re, side * task->factors[sample].im};
    float re[BUNDLE], im[BUNDLE];
    memcpy(re, to, rows * sizeof *to), memcpy(im, to + rows, rows * sizeof *to);
    for (int row = 0; row < rows; row++) to[row] = re[row] * factor.re - im[row] * factor.im;
    for (int row = 0; row < rows; row++) to[rows + row] = re[row] * factor.im - im[row] * -factor.re;
}

INLINE void spread_rows(const Spreading *task, Tile tile, float *cells, const int rows) {
    const Plan *plan = task->sheet.plan;
    Bunch list[LISTED], *next = list;
    for (int angle = 0; angle < task->angles; angle++) {
        const Ray ray = plan->rays[task->first_angle + angle];
        const int side = ray.im_weight < 0 ? -1 : 1;
        int first = 0, end = side == -task->side ? 0 : task->samples / BUNCH;
        clip(ray.across, tile.across, &first, &end);
        clip(ray.down, tile.down, &first, &end);
        for (int sample = first * BUNCH; sample < end * BUNCH; sample += BUNCH) {
            const int cell = place_window(plan, &ray, tile, sample, next->across, next->down);
            if (cell < 0) continue;
            next->cells = cells + 2 * rows * cell;
            UNROLLED for (int corner = 0; corner < 4; corner++) { /* Any cells that no ray has had yet are there. */
                const float *re = next->cells + 2 * rows * (WINDOW - 1) * (corner % 2 + corner / 2 * SIDE);
                __builtin_prefetch(re), __builtin_prefetch(re + rows);
            }
            UNROLLED for (int n = 0; n < BUNCH; n++) take_sample(task, angle, sample + n, side, next->samples[n], rows);
            if (++next < list + LISTED) continue;
            for (next = list; next < list + LISTED; next++) add_bunch(next, rows);
            next = list;
        }
    }
    for (const Bunch *bunch = list; bunch < next; bunch++) add_bunch(bunch, rows);
}

TARGET static void spread_tile(const void *spreading, size_t index, void *workspace) {
    const Spreading *task = spreading;
    const Sheet sheet = task->sheet;
    if (sheet.slots[index] < 0) return;
    const int count = tiles_down(sheet.plan);
    const Tile tile = {(int)index / count * TILE - WINDOW, (int)index % count * TILE + first_tile_down(sheet.plan)};
    float *cells = sheet.pool + (size_t)sheet.slots[index] * TILE_FLOATS * sheet.rows;
    switch (sheet.rows) {
        case 1: spread_rows(task, tile, cells, 1); break;
        case 2: spread_rows(task, tile, cells, 2); break;
        case 4: spread_rows(task, tile, cells, 4); break;
        case 8: spread_rows(task, tile, cells, 8); break;
        default: spread_rows(task, tile, cells, BUNDLE);
    }
}

/* Fetches `count` cells of one line of the grid, adding up those that tiles have in common. */
TARGET static void gather_line(const Sheet *sheet, int across, int count, int down, float *restrict line) {
    const int floats = 2 * sheet->rows, left = across + WINDOW, top = down - first_tile_down(sheet->plan);
    const int columns = tiles_across(sheet->plan), rows = tiles_down(sheet->plan);
    memset(line, 0, count * floats * sizeof *line);
    for (int row = larger(top - WINDOW, 0) / TILE; row < rows && row * TILE <= top; row++)
        for (int column = larger(left - WINDOW, 0) / TILE; column < columns && column * TILE < left + count; column++) {
            const int slot = sheet->slots[column * rows + row], start = larger(left, column * TILE);
            if (slot < 0) continue;
            const size_t cell = ((size_t)slot * SIDE + top - row * TILE) * SIDE + start - column * TILE;
            const float *from = sheet->pool + cell * floats;
            float *to = line + (start - left) * floats;
            const int length = (smaller(left + count, column * TILE + SIDE) - start) * floats;
            for (int at = 0; at < length; at += MAX_LANES) __builtin_prefetch(from + 2 * SIDE * floats + at, 0, 2);
            for (int at = 0; at < length; at++) to[at] += from[at];
        }
}

/* A symmetric filter, for `count` vectors side by side. Its taps are `stride` floats apart. */
INLINE void convolve(const float *middle, int stride, const float *taps, int reach, Floats *sums, const int count) {
    UNROLLED for (int v = 0; v < count; v++) sums[v] = (Floats){0};
    for (int k = reach; k; k--)
        UNROLLED for (int v = 0; v < count; v++)
            sums[v] += (load(middle - k * stride + v * LANES) + load(middle + k * stride + v * LANES)) * taps[k];
    UNROLLED for (int v = 0; v < count; v++) sums[v] += load(middle + v * LANES) * taps[0];
}

/* The second filter magnifies the rounding errors of the first. That matters near the origin, where cells are huge. */
INLINE Floats convolve_finely(const float *middle, int stride, const float *taps, int reach) {
    typedef double Doubles __attribute__((vector_size(2 * sizeof(Floats))));
    Doubles sum = {0};
    for (int k = -reach; k <= reach; k++)
        sum += __builtin_convertvector(load(middle + k * stride), Doubles) * (double)taps[abs(k)];
    return __builtin_convertvector(sum, Floats);
}

/* Moves the rows out of the lanes. `flat` has one line of a patch, with a vector in each of its columns. */
INLINE void write_line(const Flattening *task, const Floats *flat, float *to) {
    const int rows = task->sheet.rows;
    const size_t row_floats = task->patches * PATCH_FLOATS;
    for (int part = 0; part < 2; part++, to += PATCH)
        if (rows >= LANES && task->rows == rows) {
            for (int row = 0; row < rows; row += LANES)
                for (int across = 0; across < PATCH; across += LANES) {
                    Floats square[LANES];
                    UNROLLED for (int k = 0; k < LANES; k++)
                        square[k] = flat[((2 * (across + k) + part) * (rows / LANES) + row / LANES) * RUN_LINES];
                    transpose(square);
                    UNROLLED for (int k = 0; k < LANES; k++) store(to + (row + k) * row_floats + across, square[k]);
                }
        } else {
            for (int row = 0; row < task->rows; row++)
                for (unsigned across = 0, at = part * rows + task->first_row + row; across < PATCH; across++, at += 2 * rows)
                    to[row * row_floats + across] = ((const float *)(flat + at / LANES * RUN_LINES))[at % LANES];
        }
}

/* Undoes the kernel's window with a filter along each axis, so that an error in a cell is as large in every pixel. */
TARGET static void flatten_run(const void *flattening, size_t index, void *workspace) {
    enum { NEAR = 48 };
    const Flattening *task = flattening;
    const Run run = task->runs[index];
    const int reach = task->reach, floats = 2 * task->sheet.rows, vectors = PATCH * floats / LANES;
    const int across = FIRST_ACROSS + run.strip * PATCH, lines = run.count * PATCH;
    Floats *flat = workspace, sums[8];
    float *line = (float *)(flat + vectors * RUN_LINES), *middle = line + reach * floats;
    for (int at = 0, down = run.first * PATCH - reach; at < lines + 2 * reach; at++, down++) {
        gather_line(&task->sheet, across - reach, PATCH + 2 * reach, down, line);
        for (int v = 0, count; v < vectors; v += count) {
            if (across < NEAR && abs(down) < NEAR)
                sums[0] = convolve_finely(middle + v * LANES, floats, task->taps, reach), count = 1;
            else if (vectors >= 8)
                convolve(middle + v * LANES, floats, task->taps, reach, sums, 8), count = 8;
            else
                convolve(middle + v * LANES, floats, task->taps, reach, sums, 2), count = 2;
            UNROLLED for (int k = 0; k < 8; k++)
                if (k < count) flat[(v + k) * RUN_LINES + at] = sums[k];
        }
    }
    for (int v = 0; v < vectors; v++)
        for (Floats *column = flat + v * RUN_LINES, *to = column; to < column + lines; to += 8) {
            convolve((const float *)(to + reach), LANES, task->taps, reach, sums, 8);
            UNROLLED for (int k = 0; k < 8; k++) to[k] = sums[k];
        }
    for (int at = 0; at < lines; at++)
        write_line(task, flat + at, task->cells + task->starts[index] * PATCH_FLOATS + at * 2 * PATCH);
}
