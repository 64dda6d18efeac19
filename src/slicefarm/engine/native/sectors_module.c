/* The Python face of the sectors' code, typed in _native.pyi. Whatever could move a pointer is checked here. */
#include "module.h"

enum { LEAST_GRID = 128 };

static size_t count_of(const Py_buffer *buffer, size_t item_bytes) { return buffer->len / item_bytes; }

/* A sheet, with the threads that work on it. */
typedef struct {
    Team *team;
    const Kernels *kernels;
    Py_buffer slots, pool;
    Sheet sheet;
    _Alignas(CACHE_LINE) float kernel[(OFFSET_CELLS * PHASES + 1) * 2 * WINDOW]; /* No entry straddles two lines here. */
} Desk;

/* The caller releases the two buffers. Python calls this again without `fields` if a later argument is wrong. */
static int to_desk(PyObject *fields, void *address) {
    Desk *desk = address;
    Sheet *sheet = &desk->sheet;
    if (fields) {
        double origin;
        PyObject *kernel;
        if (!require(PyTuple_Check(fields), "A sheet is a tuple") ||
            !PyArg_ParseTuple(fields, "O&O&O&(idS)iiy*w*", to_team, &desk->team, to_kernels, &desk->kernels, to_plan, &sheet->plan,
                              &sheet->window, &origin, &kernel, &sheet->rows, &sheet->side, &desk->slots, &desk->pool))
            return 0;
        sheet->slots = desk->slots.buf, sheet->pool = desk->pool.buf;
        const size_t tiles = (size_t)tiles_across(sheet->plan) * tiles_down(sheet->plan);
        bool fits = is_bundle(sheet->rows) && sheet->side >= -1 && sheet->side <= 1 &&
                    holds(&desk->slots, tiles, sizeof(int32_t)) && (uintptr_t)sheet->pool % sizeof(float) == 0;
        fits = fits && origin >= -WINDOW && origin <= 0 && items_in(kernel, 2 * WINDOW * sizeof(float)) == OFFSET_CELLS * PHASES + 1;
        if (fits) sheet->ray_origin = (int64_t)(origin * (1ll << FRACTION_BITS));
        if (fits) sheet->kernel = memcpy(desk->kernel, PyBytes_AsString(kernel), sizeof desk->kernel);
        const ptrdiff_t room = fits ? count_of(&desk->pool, TILE_FLOATS * sheet->rows * sizeof(float)) : 0;
        for (size_t tile = 0; fits && tile < tiles; tile++) fits = sheet->slots[tile] < room;
        if (require(fits, "The kernel, the slots and the pool must fit the plan and a bundle")) return Py_CLEANUP_SUPPORTED;
    }
    release((Py_buffer *[]){&desk->slots, &desk->pool, NULL});
    return 0;
}

/* The number of their patches, or -1 unless they are in order and on a grid of this size. */
static ptrdiff_t count_patches(const Py_buffer *runs, int size) {
    if (runs->len % sizeof(Run) || (runs->len && (uintptr_t)runs->buf % sizeof(int16_t))) return -1;
    const Run *run = runs->buf;
    ptrdiff_t patches = 0;
    for (size_t left = count_of(runs, sizeof *run), strip = 0; left; left--, strip = run++->strip) {
        if (run->strip < (int)strip || run->strip >= strips_of(size) || run->count < 1 || run->count > MAX_RUN ||
            run->first * PATCH < -size || (run->first + run->count) * PATCH > size)
            return -1;
        patches += run->count;
    }
    return patches;
}

static bool describe_rings(const Py_buffer *table, const Py_buffer *arcs, int size, int rows, Rings *rings) {
    const size_t count = count_of(arcs, sizeof(Arc));
    const size_t with_streaks = 2 * table_floats(size) + sizeof(Streaks) / sizeof(float);
    const size_t floats = holds_floats(table, rows * with_streaks) ? with_streaks : table_floats(size);
    *rings = (Rings){count ? table->buf : NULL, arcs->buf, (const Arc *)arcs->buf + count, floats};
    return require(!count || (size >= LEAST_GRID && holds_floats(table, rows * floats) && holds(arcs, count, sizeof(Arc))),
                   "The rings' table and arcs must fit the grid");
}

static bool run_on_team(Team *team, Piece work, const void *task, size_t count, size_t workspace_bytes) {
    PyThreadState *state = PyEval_SaveThread();
    const bool done = team_each(team, work, task, count, workspace_bytes);
    PyEval_RestoreThread(state);
    return done || PyErr_NoMemory();
}

static int first_bunch(const Complex *factors, int samples) {
    int zeros = 0;
    while (factors && zeros < samples && !factors[zeros].re && !factors[zeros].im) zeros++;
    return zeros / BUNCH;
}

static bool merge_rays(const Desk *desk, const Spreading *rays, const Py_buffer *firsts, const Py_buffer *shares, const Py_buffer *merged) {
    const Merging task = {*rays, firsts->buf, shares->buf, merged->buf};
    const size_t angles = rays->sheet.plan->angles, floats = (size_t)rays->samples * 2 * rays->sheet.rows;
    const ptrdiff_t room = count_of(merged, floats * sizeof(float));
    bool fits = holds(firsts, angles, sizeof(int32_t)) && holds_floats(shares, angles * MERGING_TAPS) && holds_floats(merged, room * floats);
    for (size_t ray = 0; fits && ray < angles; ray++) fits = task.firsts[ray] >= 0 && task.firsts[ray] <= room - MERGING_TAPS;
    return require(fits, "The shares must fit the rays and the merged ones") &&
           run_on_team(desk->team, desk->kernels->sectors.merge, &task, (rays->samples - 1) / MERGED_AT_ONCE + 1, CACHE_LINE);
}

PyObject *spread_sheet(PyObject *module, PyObject *arguments) {
    Desk desk;
    Spreading task = {0};
    int in_fans;
    Py_buffer lengths, spectra, factors, lines, mix, firsts = {0}, shares = {0}, merged = {0};
    if (!PyArg_ParseTuple(arguments, "O&iiiy*y*y*y*y*ip|y*y*w*", to_desk, &desk, &task.first_angle, &task.angles, &task.samples,
                          &lengths, &spectra, &factors, &lines, &mix, &task.group, &in_fans, &firsts, &shares, &merged))
        return NULL;
    const Plan *plan = (task.sheet = desk.sheet).plan;
    const int rows = desk.sheet.rows;
    task.spectra = or_null(&spectra), task.factors = or_null(&factors), task.lines = or_null(&lines), task.mix = mix.buf;
    task.lengths = or_null(&lengths), task.in_fans = in_fans;
    bool done =
        require(task.first_angle >= 0 && task.angles >= 1 && task.angles <= plan->angles - task.first_angle &&
                    task.samples >= 1 && task.samples <= plan->samples && task.group >= 1 &&
                    (!in_fans || (task.spectra && task.samples == plan->samples && task.samples >= LEAST_FAN_SAMPLES)) &&
                    (!lengths.len || holds(&lengths, plan->angles, sizeof(int32_t))),
                "The angles and samples must be among the plan's") &&
        require((!spectra.len || holds(&spectra, (size_t)task.angles * task.samples * rows, sizeof(Complex))) &&
                    (!factors.len || holds(&factors, task.samples, sizeof(Complex))) &&
                    (!lines.len || (holds(&lines, (groups_in(&task) + 1ul) * task.samples * rows, sizeof(Complex)) &&
                                    holds_floats(&mix, (size_t)task.angles * 2 * rows))),
                "The spectra, the factors and the mix must fit the angles and samples");
    if (done) task.first_bunch = first_bunch(task.factors, task.samples);
    done = done && (merged.obj ? merge_rays(&desk, &task, &firsts, &shares, &merged)
                               : run_on_team(desk.team, desk.kernels->sectors.spread, &task, count_of(&desk.slots, sizeof(int32_t)), CACHE_LINE));
    release((Py_buffer *[]){&desk.slots, &desk.pool, &lengths, &spectra, &factors, &lines, &mix, &firsts, &shares, &merged, NULL});
    return done ? Py_NewRef(Py_None) : NULL;
}

/* Where a bundle's projections go, besides its sheets. */
typedef struct {
    Desk desks[2];
    int sheets;
    const Complex *factors;
    float *kept; /* (angle, sample, 2, row): the lowest samples. */
    size_t kept_floats;
    int is_again; /* They are added to those that are there. */
    Totalling stripes;
    const float *taps; /* With these, rays are spread in fans. */
    float *fans;       /* (angle % room, sample, 2, row), with room for whole fans. */
    int room, unspread; /* The first ray that waits there. */
} Bundle;

static bool spread_on_sheets(Team *team, const Kernels *kernels, const Bundle *to, int first, int end, const float *spectra) {
    bool done = true;
    for (const Desk *desk = to->desks; done && first < end && desk < to->desks + to->sheets; desk++) {
        const int samples = desk->sheet.plan->samples;
        const Spreading task = {desk->sheet, first, end - first, samples, .spectra = spectra, .factors = to->factors,
                                .first_bunch = first_bunch(to->factors, samples), .in_fans = to->taps};
        done = team_each(team, kernels->sectors.spread, &task, count_of(&desk->slots, sizeof(int32_t)), CACHE_LINE);
    }
    return done;
}

static bool add_pass(Team *team, const Kernels *kernels, const Chunk *pass, Bundle *to) {
    const int angles = pass->frames.angles, rows = pass->frames.rows, samples = pass->plan->samples;
    const float *spectra = (const float *)pass->spectra;
    bool done = team_add(team, kernels, *pass);
    if (pass->logarithms) {
        to->stripes.chunk = pass;
        done = done && team_each(team, kernels->stripes.total_kept, &to->stripes, rows, CACHE_LINE);
        to->stripes.parts += angles;
    }
    for (size_t angle = 0; done && angle < (size_t)angles; angle++, to->kept += to->kept_floats) {
        const float *lowest = spectra + angle * samples * 2 * rows;
        if (!to->is_again) memcpy(to->kept, lowest, to->kept_floats * sizeof *lowest);
        for (size_t at = 0; to->is_again && at < to->kept_floats; at++) to->kept[at] += lowest[at];
    }
    const int first = pass->first_angle, end = first + angles;
    if (!to->taps) return done && spread_on_sheets(team, kernels, to, first, end, spectra);
    const size_t floats = (size_t)samples * 2 * rows;
    const Resampling task = {pass->plan, first, rows, spectra, to->factors, to->taps, to->fans + first % to->room * floats};
    done = done && team_each(team, kernels->sectors.resample, &task, angles, round_up(samples + MAX_LANES, MAX_LANES) * sizeof(float));
    const int unspread = to->unspread;
    to->unspread = larger(unspread, end - end % FAN);
    return done && spread_on_sheets(team, kernels, to, unspread, to->unspread, to->fans + unspread % to->room * floats);
}

/* The chunk's `spectra` are scratch. It takes as many projections at a time as fit there, so that they stay cached. */
bool add_in_passes(Team *team, const Kernels *kernels, Chunk chunk, size_t scratch_bytes, PyObject *fields) {
    Bundle to = {0};
    PyObject *sheets;
    Py_buffer factors, kept, parts, totals, taps, fans;
    int first_row, all_rows;
    if (!PyArg_ParseTuple(fields, "O!y*w*py*w*iiy*w*i", &PyTuple_Type, &sheets, &factors, &kept, &to.is_again, &parts, &totals,
                          &first_row, &all_rows, &taps, &fans, &to.unspread))
        return false;
    const size_t angles = chunk.frames.angles, rows = chunk.frames.rows, columns = chunk.frames.columns;
    const size_t floats = 2 * rows * chunk.plan->samples;
    const size_t at_once = scratch_bytes / sizeof(float) / (floats + !!parts.len * rows * line_floats(chunk.plan));
    to.factors = or_null(&factors), to.kept = kept.buf, to.kept_floats = count_of(&kept, angles * sizeof(float));
    to.stripes = (Totalling){NULL, parts.buf, totals.buf, all_rows * columns};
    bool done = at_once && (!factors.len || holds(&factors, chunk.plan->samples, sizeof(Complex))) && to.kept_floats <= floats &&
                holds_floats(&kept, angles * to.kept_floats);
    if (done && (to.taps = or_null(&taps))) {
        to.fans = fans.buf, to.room = smaller(count_of(&fans, floats * sizeof(float)), 1 << 20);
        done = to.factors && holds_floats(&taps, (FAN_PHASES + 1) * MAX_LANES) && chunk.plan->samples >= LEAST_FAN_SAMPLES && to.room &&
               to.room % FAN == 0 && holds_floats(&fans, to.room * floats) && to.unspread <= chunk.first_angle &&
               to.unspread >= chunk.first_angle - chunk.first_angle % FAN;
    }
    if (done && parts.len) {
        done = (size_t)parts.len == angles && first_row >= 0 && (ptrdiff_t)rows <= (ptrdiff_t)all_rows - first_row &&
               (uintptr_t)totals.buf % sizeof(double) == 0;
        for (size_t at = 0; done && at < angles; at++)
            done = to.stripes.parts[at] < count_of(&totals, to.stripes.part_stride * sizeof(double));
        if (done) to.stripes.totals += first_row * columns, chunk.logarithms = (float *)chunk.spectra + at_once * floats;
    }
    const bool has_sheets = require(done, "The scratch, the factors, the kept samples, the totals and the fans must fit the frames") &&
                            PyArg_ParseTuple(sheets, "|O&O&", to_desk, to.desks, to_desk, to.desks + 1);
    to.sheets = (done = has_sheets) ? (int)PyTuple_Size(sheets) : 0;
    for (int at = 0; done && at < to.sheets; at++)
        done = require(to.desks[at].sheet.plan == chunk.plan && to.desks[at].sheet.rows == (int)rows, "The sheets must fit the frames");
    if (done) {
        PyThreadState *state = PyEval_SaveThread();
        for (size_t left = angles, count; done && left; left -= count) {
            count = left < at_once ? left : at_once;
            chunk.frames.angles = count = to.taps ? smaller(count, to.room - chunk.first_angle % to.room) : (int)count;
            done = add_pass(team, kernels, &chunk, &to);
            chunk.first_angle += (int)count, chunk.readings += count * rows;
            if (count < left) chunk.frames.pixels += (ptrdiff_t)count * chunk.frames.frame_stride;
            if (chunk.weights) chunk.weights += count * rows;
        }
        PyEval_RestoreThread(state);
        if (!done) PyErr_NoMemory();
    }
    for (int at = 0; at < to.sheets; at++) to_desk(NULL, to.desks + at);
    release((Py_buffer *[]){&factors, &kept, &parts, &totals, &taps, &fans, NULL});
    return done;
}

/* Returns false if a patch is off the sheet. */
static bool list_patches(const Py_buffer *runs, int tall, int32_t *places) {
    int32_t place = 0;
    for (const Run *run = runs->buf, *end = run + count_of(runs, sizeof *run); run < end; run++)
        for (int patch = tall / 2 + run->first; patch < tall / 2 + run->first + run->count; patch++) {
            if (patch < 0 || patch >= tall) return false;
            places[run->strip * tall + patch] = place++;
        }
    return true;
}

/* Closes the gaps between the patches, and counts the words of the nibbles and of the lows. */
static void close_gaps(Streams room, size_t patches, int64_t words[2]) {
    size_t nibbles = 0, lows = 0;
    for (size_t place = 0; place < patches; place++) {
        const int width = room.widths[place];
        if (!width) continue;
        if (nibbles < place * NIBBLE_WORDS)
            memcpy(room.nibbles + nibbles, room.nibbles + place * NIBBLE_WORDS, NIBBLE_WORDS * sizeof(uint32_t));
        memmove(room.lows + lows, room.lows + place * MOST_LOW_WORDS, low_words(width) * sizeof(uint32_t));
        nibbles += NIBBLE_WORDS, lows += low_words(width);
    }
    words[0] = nibbles, words[1] = lows;
}

PyObject *flatten_sheet(PyObject *module, PyObject *arguments) {
    Desk desk;
    Flattening task;
    Py_buffer taps, runs, cells, widths, steps, tables, arcs;
    if (!PyArg_ParseTuple(arguments, "O&y*y*iiw*w*y*y*y*", to_desk, &desk, &taps, &runs, &task.first_row, &task.rows, &cells,
                          &widths, &steps, &tables, &arcs))
        return NULL;
    const int size = desk.sheet.plan->grid_fft.size, tall = patches_down(size), across = pieces_across(size);
    const ptrdiff_t patches = count_patches(&runs, size), places_bytes = sizeof(int32_t) * across * PIECE_STRIPS * tall;
    int32_t *places = malloc(places_bytes);
    task.reach = holds_floats(&taps, FINE_REACH + 1) ? FINE_REACH : holds_floats(&taps, NARROW_REACH + 1) ? NARROW_REACH : ROUGH_REACH;
    task.taps = taps.buf, task.sheet = desk.sheet;
    task.places = places, task.patches = patches, task.cells = cells.buf, task.widths = widths.buf, task.steps = or_null(&steps);
    task.squares = calloc(patches + 2, 2 * desk.sheet.rows * sizeof(float));
    bool done =
        ((places && task.squares) || PyErr_NoMemory()) && require(holds_floats(&taps, task.reach + 1), "These are no taps") &&
        require(patches >= 0 && list_patches(&runs, tall, memset(places, -1, places_bytes)) && task.first_row >= 0 &&
                    task.rows >= 1 && task.rows <= desk.sheet.rows - task.first_row &&
                    holds_floats(&cells, patches * task.rows * PATCH_FLOATS) && widths.len == patches * task.rows &&
                    (!steps.len || holds_floats(&steps, task.rows)),
                "The cells and their steps must be those of the runs, in some of the sheet's rows") &&
        describe_rings(&tables, &arcs, size, task.rows, &task.less);
    double squares[BUNDLE][2] = {0};
    int64_t words[BUNDLE][2];
    if (done) {
        PyThreadState *state = PyEval_SaveThread();
        memset(task.widths, 0, widths.len);
        done = team_each(desk.team, desk.kernels->sectors.flatten, &task, across * ((tall - 1) / PIECE_PATCHES + 1),
                         flatten_workspace_bytes(task.reach));
        for (ptrdiff_t at = 0; at < 2 * patches; at++)
            for (int row = 0; row < task.rows; row++) squares[row][at >= patches] += task.squares[at * task.rows + row];
        for (int row = 0; row < task.rows; row++)
            close_gaps(room_for(patches, task.widths + row * patches, task.cells + row * patches * PATCH_FLOATS), patches, words[row]);
        PyEval_RestoreThread(state);
        if (!done) PyErr_NoMemory();
    }
    PyObject *result = done ? PyList_New(task.rows) : NULL;
    for (int row = 0; result && row < task.rows; row++) {
        PyObject *own = Py_BuildValue("LLdd", words[row][0], words[row][1], squares[row][1], squares[row][0]);
        if (!own || PyList_SetItem(result, row, own)) Py_CLEAR(result);
    }
    free(places), free(task.squares);
    release((Py_buffer *[]){&desk.slots, &desk.pool, &taps, &runs, &cells, &widths, &steps, &tables, &arcs, NULL});
    return result;
}

PyObject *encode_cells(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    float step;
    Py_buffer cells, widths, room;
    if (!PyArg_ParseTuple(arguments, "O&y*fw*w*", to_kernels, &kernels, &cells, &step, &widths, &room)) return NULL;
    const size_t patches = widths.len;
    PyObject *result = NULL;
    if (require(holds_floats(&cells, patches * PATCH_FLOATS) && holds_floats(&room, patches * PATCH_FLOATS),
                "The streams must have room for whole patches")) {
        const Streams streams = room_for(patches, widths.buf, room.buf);
        double squares = 0;
        int64_t words[2];
        PyThreadState *state = PyEval_SaveThread();
        for (size_t at = 0; at < patches; at++) squares += kernels->sectors.encode((float *)cells.buf + at * PATCH_FLOATS, step, streams, at);
        close_gaps(streams, patches, words);
        PyEval_RestoreThread(state);
        result = Py_BuildValue("LLd", words[0], words[1], squares);
    }
    release((Py_buffer *[]){&cells, &widths, &room, NULL});
    return result;
}

/* The caller releases the four buffers, even if this fails. */
static bool describe_sector(PyObject *fields, int size, Py_buffer held[4], Sector *sector) {
    Py_buffer *runs = held, *widths = held + 1, *nibbles = held + 2, *lows = held + 3;
    if (!require(PyTuple_Check(fields), "A sector is a tuple") ||
        !PyArg_ParseTuple(fields, "ffy*y*y*y*", &sector->step, &sector->turns, runs, widths, nibbles, lows))
        return false;
    sector->runs = runs->buf, sector->end = sector->runs + count_of(runs, sizeof(Run));
    sector->streams = (Streams){widths->buf, nibbles->buf, lows->buf};
    size_t patches = 0, words = 0;
    int widest = 0;
    for (Py_ssize_t at = 0; at < widths->len; at++) {
        const int width = sector->streams.widths[at];
        patches += width > 0, words += low_words(width), widest = larger(widest, width);
    }
    return require(count_patches(runs, size) == widths->len && widest <= 32 &&
                       (size_t)nibbles->len == patches * NIBBLE_WORDS * sizeof(uint32_t) && (size_t)lows->len == words * sizeof(uint32_t),
                   "A sector's streams must fit its patches, and those the grid");
}

/* Room for a workspace, and for the FFT's places after it. */
static void *with_places(Fft *fft, size_t workspace_bytes) {
    char *memory = new_workspace(workspace_bytes + round_up(fft->size * sizeof(int), CACHE_LINE));
    if (memory) list_places(fft, (int *)(memory + workspace_bytes));
    return memory ? memory : (void *)PyErr_NoMemory();
}

PyObject *decode_sectors(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    float squares[MAX_COLUMNS];
    Decoding task = {.squares = squares};
    Plan *plan = &task.plan;
    PyObject *twiddles, *sectors;
    Py_buffer unblur, table, arcs, slice;
    int is_summed;
    if (!PyArg_ParseTuple(arguments, "O&iSy*ffO!y*y*w*p", to_kernels, &kernels, &plan->slice_columns, &twiddles, &unblur,
                          &task.scale, &task.step, &PyTuple_Type, &sectors, &table, &arcs, &slice, &is_summed))
        return NULL;
    plan->grid_fft = fft_of(twiddles), plan->unblur = unblur.buf;
    const int columns = plan->slice_columns, size = plan->grid_fft.size;
    const int blocks = columns / SUMMED_SIDE, floats = is_summed ? 2 * blocks * blocks : columns * columns;
    task.sums = is_summed ? slice.buf : NULL;
    const size_t count = PyTuple_Size(sectors);
    Py_buffer *held = calloc(4 * count + 1, sizeof *held);
    task.sectors = calloc(count + 1, sizeof(Sector));
    bool done = ((held && task.sectors) || PyErr_NoMemory()) &&
                require(columns >= 2 && columns <= MAX_COLUMNS && suits_fft(size, larger(columns, LEAST_GRID)) &&
                            holds_floats(&unblur, columns / 2 + 2) && holds_floats(&slice, floats) && floats,
                        "The tables and the slice must fit the columns") &&
                describe_rings(&table, &arcs, size, 1, &task.rings);
    for (size_t at = 0; done && at < count; at++)
        done = describe_sector(PyTuple_GetItem(sectors, at), size, held + 4 * at, task.sectors + at);
    void *workspace = done ? with_places(&plan->grid_fft, decode_workspace_bytes(plan)) : NULL;
    if ((done = workspace)) {
        task.end = task.sectors + count;
        PyThreadState *state = PyEval_SaveThread();
        kernels->sectors.decode(&task, slice.buf, workspace);
        PyEval_RestoreThread(state);
    }
    for (size_t at = 0; held && at < 4 * count; at++) PyBuffer_Release(held + at);
    free_workspace(workspace), free(task.sectors), free(held);
    release((Py_buffer *[]){&unblur, &table, &arcs, &slice, NULL});
    double total = 0;
    for (int column = 0; done && !is_summed && column < columns; column++) total += squares[column];
    return done ? PyFloat_FromDouble(total) : NULL;
}

PyObject *tabulate_rings(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    PyObject *twiddles;
    float center;
    Py_buffer lines, gains, table;
    if (!PyArg_ParseTuple(arguments, "O&Sy*fy*w*", to_kernels, &kernels, &twiddles, &lines, &center, &gains, &table)) return NULL;
    Fft fft = fft_of(twiddles);
    const size_t columns = count_of(&lines, 2 * sizeof(float));
    bool done = require(suits_fft(fft.size, LEAST_GRID) && columns <= (size_t)fft.size && holds_floats(&lines, 2 * columns) &&
                            holds_floats(&gains, fft.size / 2 / KNOT_CELLS + 2) && holds_floats(&table, table_floats(fft.size)),
                        "The lines, the gains and the table must fit the grid");
    void *workspace = done ? with_places(&fft, fft.size * MAX_LANES * sizeof(Complex)) : NULL;
    if ((done = workspace)) {
        PyThreadState *state = PyEval_SaveThread();
        kernels->sectors.tabulate(&fft, lines.buf, (int)columns, center, gains.buf, table.buf, workspace);
        PyEval_RestoreThread(state);
    }
    free_workspace(workspace);
    release((Py_buffer *[]){&lines, &gains, &table, NULL});
    return done ? Py_NewRef(Py_None) : NULL;
}
