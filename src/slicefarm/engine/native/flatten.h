/* Takes finished patches out of a sheet. A filter along each axis undoes the kernel's window, so that an error in a
 * cell is as large in every pixel.
 *
 * A piece of work goes down a few strips side by side. Each line is fetched once for all of them and filtered across.
 * The latest lines wait in the cache, column by column, until a patch can be filtered down.
 */
enum { OUTPUTS = LANES == MAX_LANES ? 8 : 4, SPLIT_FLOATS = PATCH_FLOATS + MAX_LANES };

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

/* A symmetric filter whose taps are `stride` floats apart, at two neighbouring vectors. */
INLINE void convolve_pair(const float *middle, int stride, const float *taps, const int reach, Floats *to, int to_stride) {
    Floats sums[2] = {0};
    for (int k = reach; k; k--)
        UNROLLED for (int v = 0; v < 2; v++) sums[v] += (load(middle - k * stride + v * LANES) + load(middle + k * stride + v * LANES)) * taps[k];
    UNROLLED for (int v = 0; v < 2; v++) to[v * to_stride] = sums[v] + load(middle + v * LANES) * taps[0];
}

/* The same, at `OUTPUTS` vectors that are one tap apart. They hand their inputs on to each other in registers. */
INLINE void convolve(const float *middle, int stride, const float *taps, const int reach, Floats *to, int to_stride) {
    Floats sums[OUTPUTS] = {0}, before[OUTPUTS], after[OUTPUTS], one = (Floats){0} + 1;
    HIDDEN(one);
    __asm__ volatile("" : "+r"(taps)); /* Or the compiler fills the registers with taps. */
    UNROLLED for (int v = 0; v < OUTPUTS; v++) before[v] = load(middle + (v - reach) * stride), after[v] = load(middle + (v + reach) * stride);
    _Pragma("GCC unroll 32") for (int k = reach; k; k--) {
        UNROLLED for (int v = 0; v < OUTPUTS; v++) {
            /* The multipliers would idle half of the time, and can add too. That changes no bit. */
            sums[v] += (v % 2 ? (Floats)FUSED(before[v], one, after[v]) : before[v] + after[v]) * taps[k];
            HIDDEN(sums[v]);
        }
        __asm__ volatile("" : "+r"(middle));
        UNROLLED for (int v = 1; v < OUTPUTS; v++) before[v - 1] = before[v], after[OUTPUTS - v] = after[OUTPUTS - v - 1];
        before[OUTPUTS - 1] = load(middle + (OUTPUTS - k) * stride), after[0] = load(middle + (k - 1) * stride);
    }
    UNROLLED for (int v = 0; v < OUTPUTS; v++) to[v * to_stride] = sums[v] + before[v] * taps[0];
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

/* Across a strip, whose cells have so many floats that each fills whole vectors. */
INLINE void convolve_cells(const float *line, const int floats, const float *taps, const int reach, Floats *to) {
    const int each = floats / LANES, held = held_lines(reach);
    _Pragma("GCC unroll 1") for (int at = 0; at < PATCH / OUTPUTS * each; at++) {
        const int v = at / each * each * OUTPUTS + at % each;
        convolve(line + v * LANES, floats, taps, reach, to + v * held, each * held);
    }
}

/* One line of a strip. Each of its vectors goes to a column of its own. */
INLINE void filter_across(const Flattening *task, const float *line, bool finely, Floats *to, const int reach) {
    const int floats = 2 * task->sheet.rows, vectors = PATCH * floats / LANES, held = held_lines(reach);
    if (finely)
        for (int v = 0; v < vectors; v++) to[v * held] = convolve_finely(line + v * LANES, floats, task->taps, reach);
    else if (floats == 2 * BUNDLE)
        convolve_cells(line, 2 * BUNDLE, task->taps, reach, to);
    else if (floats == BUNDLE)
        convolve_cells(line, BUNDLE, task->taps, reach, to);
    else
        for (int v = 0; v < vectors; v += 2) convolve_pair(line + v * LANES, floats, task->taps, reach, to + v * held, held);
}

/* Moves the rows out of the lanes. `flat` is (down, across, 2, row). */
TARGET static void split_rows(const Flattening *task, const float *flat, float *to) {
    const int rows = task->sheet.rows;
    for (int line = 0; line < 2 * PATCH; line++, to += PATCH) {
        const float *from = flat + (line / 2 * 2 * PATCH + line % 2) * rows + task->first_row;
        if (rows >= LANES && task->rows == rows)
            for (int row = 0; row < rows; row += LANES)
                for (int across = 0; across < PATCH; across += LANES) {
                    Floats square[LANES];
                    UNROLLED for (int k = 0; k < LANES; k++) square[k] = load(from + 2 * (across + k) * rows + row);
                    transpose(square);
                    UNROLLED for (int k = 0; k < LANES; k++) store(to + (row + k) * SPLIT_FLOATS + across, square[k]);
                }
        else
            for (int row = 0; row < task->rows; row++)
                for (int across = 0; across < PATCH; across++) to[row * SPLIT_FLOATS + across] = from[2 * across * rows + row];
    }
}

/* Codes each row's patch while it is in the cache. */
TARGET static void write_patches(const Flattening *task, const float *flat, Tile corner, size_t place) {
    const int size = task->sheet.plan->grid_fft.size;
    Floats split[BUNDLE * SPLIT_FLOATS / LANES];
    split_rows(task, flat, (float *)split);
    for (size_t row = 0; row < (size_t)task->rows; row++) {
        float *patch = (float *)split + row * SPLIT_FLOATS, *cells = task->cells + row * task->patches * PATCH_FLOATS;
        if (!task->steps) memcpy(cells + place * PATCH_FLOATS, patch, PATCH_FLOATS * sizeof *patch);
        if (!task->steps || !task->steps[row]) continue;
        Rings less = task->less;
        if (less.table) less.table += row * less.floats, subtract_rings(&less, size, corner.across, corner.down, patch);
        task->squares[(task->patches + place) * task->rows + row] =
            encode_patch(patch, task->steps[row], room_for(task->patches, task->widths + row * task->patches, cells), place);
    }
}

INLINE void filter_down(const Flattening *task, Floats *columns, Tile corner, size_t place, const int reach) {
    const int rows = task->sheet.rows, vectors = PATCH * 2 * rows / LANES;
    Floats flat[PATCH_FLOATS * BUNDLE / LANES];
    float squares[2 * PATCH * BUNDLE];
    for (int v = 0; v < vectors; v++, columns += held_lines(reach)) {
        _Pragma("GCC unroll 1") for (int at = 0; at < PATCH; at += OUTPUTS)
            convolve((const float *)(columns + reach + at), LANES, task->taps, reach, flat + at * vectors + v, vectors);
        _Pragma("GCC unroll 64") for (int at = 0; at < 2 * reach; at++) { /* While the column is in the first cache. */
            Floats kept = columns[PATCH + at];
            HIDDEN(kept);
            columns[at] = kept, __builtin_prefetch(columns + held_lines(reach) + at + (at < reach ? 0 : PATCH));
        }
        Floats sum = {0};
        UNROLLED for (int at = 0; at < PATCH; at++) sum += flat[at * vectors + v] * flat[at * vectors + v];
        store(squares + v * LANES, sum);
    }
    for (ptrdiff_t half = PATCH * rows; half >= rows; half /= 2)
        for (ptrdiff_t at = 0; at < half; at++) squares[at] += squares[half + at];
    memcpy(task->squares + place * task->rows, squares + task->first_row, task->rows * sizeof *squares);
    write_patches(task, (const float *)flat, corner, place);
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
            filter_down(task, own, (Tile){across + s * PATCH, (next[s] - tall / 2) * PATCH}, places[s * tall + next[s]], reach);
            int gone = 0; /* Besides the lines of that patch. */
            for (next[s]++; next[s] < bottom && places[s * tall + next[s]] < 0; next[s]++) gone += PATCH;
            for (int v = 0; v < vectors && gone && gone < 2 * reach; v++, own += held)
                memmove(own, own + gone, (2 * reach - gone) * sizeof *own);
        }
    }
}

TARGET static void flatten(const void *flattening, size_t piece, void *workspace) {
    const Flattening *task = flattening;
    if (task->reach == ROUGH_REACH)
        flatten_by(task, piece, workspace, ROUGH_REACH);
    else if (task->reach == NARROW_REACH)
        flatten_by(task, piece, workspace, NARROW_REACH);
    else
        flatten_by(task, piece, workspace, FINE_REACH);
}
