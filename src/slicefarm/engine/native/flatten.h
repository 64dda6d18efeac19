/* Takes finished patches out of a sheet. A filter along each axis undoes the kernel's window, so that an error in a
 * cell is as large in every pixel.
 *
 * A piece of work goes down a few strips side by side. Each line is fetched once for all of them and filtered across.
 * The latest lines wait in the cache, column by column, until a patch can be filtered down.
 */
enum { OUTPUTS = 8 };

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
            int at = 0;
            for (; at + LANES <= length; at += LANES) {
                __builtin_prefetch(from + 2 * SIDE * floats + at, 0, 2);
                store(to + at, load(to + at) + load(from + at));
            }
            for (; at < length; at++) to[at] += from[at];
        }
}

/* A symmetric filter whose taps are `stride` floats apart, at `count` vectors that are `apart`. Where the two are
 * equal, the compiler keeps the vectors in registers from one tap to the next. */
INLINE void convolve(const float *middle, int stride, int apart, const float *taps, const int reach, Floats *to,
                     int to_stride, const int count) {
    Floats sums[OUTPUTS] = {0};
    const float *before = middle - reach * stride, *after = middle + reach * stride;
#if LANES == 16
#pragma GCC unroll 32
#else
#pragma GCC unroll 1
#endif
    for (int k = reach; k; k--, before += stride, after -= stride) {
        if (LANES < MAX_LANES) __asm__("" : "+r"(before), "+r"(after)); /* There are too few registers for that. */
        UNROLLED for (int v = 0; v < count; v++) sums[v] += (load(before + v * apart) + load(after + v * apart)) * taps[k];
    }
    UNROLLED for (int v = 0; v < count; v++) to[v * to_stride] = sums[v] + load(middle + v * apart) * taps[0];
}

#ifndef WIDENED
#define WIDENED(half) __builtin_convertvector(half, Doubles)
#endif

/* The second filter magnifies the rounding errors of the first. That matters near the origin, where cells are huge. */
TARGET static Floats convolve_finely(const float *middle, int stride, const float *taps, int reach) {
    typedef float Half __attribute__((vector_size(sizeof(Floats) / 2), aligned(sizeof(float)), may_alias));
    typedef double Doubles __attribute__((vector_size(sizeof(Floats))));
    Doubles sums[2] = {0};
    for (int k = reach; k >= 0; k--)
        UNROLLED for (int half = 0; half < 2; half++) {
            const Half before = ((const Half *)(middle - k * stride))[half], after = ((const Half *)(middle + k * stride))[half];
            sums[half] += (WIDENED(before) + WIDENED(after)) * (k ? taps[k] : taps[k] / 2.);
        }
    const Half halves[] = {__builtin_convertvector(sums[0], Half), __builtin_convertvector(sums[1], Half)};
    return load(halves);
}

/* One line of a strip. Each of its vectors goes to a column of its own. */
INLINE void filter_across(const Flattening *task, const float *line, bool finely, Floats *to, const int reach) {
    enum { WIDEST = 2 * BUNDLE, EACH = WIDEST / LANES };
    const int floats = 2 * task->sheet.rows, vectors = PATCH * floats / LANES, held = held_lines(reach);
    if (finely)
        for (int v = 0; v < vectors; v++) to[v * held] = convolve_finely(line + v * LANES, floats, task->taps, reach);
    else if (floats == WIDEST)
        _Pragma("GCC unroll 1") for (int at = 0; at < PATCH / OUTPUTS * EACH; at++) {
            const int v = at / EACH * EACH * OUTPUTS + at % EACH;
            convolve(line + v * LANES, WIDEST, WIDEST, task->taps, reach, to + v * held, EACH * held, OUTPUTS);
        }
    else
        for (int v = 0; v < vectors; v += 2) convolve(line + v * LANES, floats, LANES, task->taps, reach, to + v * held, held, 2);
}

/* Moves the rows out of the lanes. `flat` is (down, across, 2, row). */
TARGET static void write_patch(const Flattening *task, const float *flat, size_t place) {
    const int rows = task->sheet.rows;
    const size_t row_floats = task->patches * PATCH_FLOATS;
    float *to = task->cells + place * PATCH_FLOATS;
    for (int line = 0; line < 2 * PATCH; line++, to += PATCH) {
        const float *from = flat + (line / 2 * 2 * PATCH + line % 2) * rows + task->first_row;
        if (rows >= LANES && task->rows == rows)
            for (int row = 0; row < rows; row += LANES)
                for (int across = 0; across < PATCH; across += LANES) {
                    Floats square[LANES];
                    UNROLLED for (int k = 0; k < LANES; k++) square[k] = load(from + 2 * (across + k) * rows + row);
                    transpose(square);
                    UNROLLED for (int k = 0; k < LANES; k++) store(to + (row + k) * row_floats + across, square[k]);
                }
        else
            for (int row = 0; row < task->rows; row++)
                for (int across = 0; across < PATCH; across++) to[row * row_floats + across] = from[2 * across * rows + row];
    }
}

INLINE void filter_down(const Flattening *task, const Floats *columns, size_t place, const int reach) {
    const int rows = task->sheet.rows, vectors = PATCH * 2 * rows / LANES;
    Floats flat[PATCH_FLOATS * BUNDLE / LANES];
    float squares[2 * PATCH * BUNDLE];
    for (int v = 0; v < vectors; v++, columns += held_lines(reach)) {
        _Pragma("GCC unroll 1") for (int at = 0; at < PATCH; at += OUTPUTS)
            convolve((const float *)(columns + reach + at), LANES, LANES, task->taps, reach, flat + at * vectors + v, vectors, OUTPUTS);
        Floats sum = {0};
        UNROLLED for (int at = 0; at < PATCH; at++) sum += flat[at * vectors + v] * flat[at * vectors + v];
        store(squares + v * LANES, sum);
    }
    for (ptrdiff_t half = PATCH * rows; half >= rows; half /= 2)
        for (ptrdiff_t at = 0; at < half; at++) squares[at] += squares[half + at];
    memcpy(task->squares + place * task->rows, squares + task->first_row, task->rows * sizeof *squares);
    write_patch(task, (const float *)flat, place);
}

INLINE void flatten_by(const Flattening *task, size_t piece, Floats *columns, const int reach) {
    const int size = task->sheet.plan->grid_fft.size, tall = patches_down(size), held = held_lines(reach);
    const int floats = 2 * task->sheet.rows, vectors = PATCH * floats / LANES;
    const int strip = piece % pieces_across(size) * PIECE_STRIPS, top = piece / pieces_across(size) * PIECE_PATCHES;
    const int across = FIRST_ACROSS + strip * PATCH, bottom = smaller(top + PIECE_PATCHES, tall);
    const int32_t *places = task->places + strip * tall;
    float *line = (float *)(columns + PIECE_STRIPS * vectors * held);
    int next[PIECE_STRIPS]; /* The patch that each strip is gathering lines for. */
    for (int s = 0; s < PIECE_STRIPS; s++) next[s] = top;
    for (int at = top * PATCH - reach; at < bottom * PATCH + reach; at++) {
        int first = PIECE_STRIPS, end = 0, filled[PIECE_STRIPS];
        for (int s = 0; s < PIECE_STRIPS; s++) {
            while (next[s] < bottom && places[s * tall + next[s]] < 0) next[s]++;
            filled[s] = next[s] < bottom ? at - next[s] * PATCH + reach : -1;
            if (filled[s] >= 0) first = smaller(first, s), end = s + 1;
        }
        if (!end) continue;
        const int down = at - tall / 2 * PATCH;
        gather_line(&task->sheet, across + first * PATCH - reach, (end - first) * PATCH + 2 * reach, down, line);
        for (int s = first; s < end; s++) {
            enum { NEAR = 48 };
            if (filled[s] < 0) continue;
            Floats *own = columns + s * vectors * held;
            const bool finely = across + s * PATCH < NEAR && abs(down) < NEAR;
            filter_across(task, line + ((s - first) * PATCH + reach) * floats, finely, own + filled[s], reach);
            if (filled[s] < PATCH + 2 * reach - 1) continue;
            filter_down(task, own, places[s * tall + next[s]], reach);
            int gone = PATCH;
            for (next[s]++; next[s] < bottom && places[s * tall + next[s]] < 0; next[s]++) gone += PATCH;
            for (int v = 0; v < vectors && gone <= filled[s]; v++, own += held)
                memmove(own, own + gone, (filled[s] + 1 - gone) * sizeof *own);
        }
    }
}

TARGET static void flatten(const void *flattening, size_t piece, void *workspace) {
    const Flattening *task = flattening;
    if (task->reach == ROUGH_REACH)
        flatten_by(task, piece, workspace, ROUGH_REACH);
    else
        flatten_by(task, piece, workspace, FINE_REACH);
}
