/* The Python face of the native code, typed in _native.pyi. Whatever could move a pointer is checked here. */
#include "module.h"

/* Fastest first. */
static const char *const INSTRUCTION_SETS[] = {"avx512", "avx2", "portable"};

static void drop_team(PyObject *capsule) { team_free(PyCapsule_GetPointer(capsule, TEAM)); }

static PyObject *instruction_sets(PyObject *module, PyObject *unused) {
    PyObject *names = PyList_New(0);
    for (size_t i = 0; names && i < sizeof INSTRUCTION_SETS / sizeof *INSTRUCTION_SETS; i++) {
        if (!kernels_named(INSTRUCTION_SETS[i])) continue;
        PyObject *name = PyUnicode_FromString(INSTRUCTION_SETS[i]);
        if (!name || PyList_Append(names, name)) Py_CLEAR(names);
        Py_XDECREF(name);
    }
    return names;
}

static PyObject *new_team(PyObject *module, PyObject *arguments) {
    int threads;
    if (!PyArg_ParseTuple(arguments, "i", &threads) || !require(threads >= 1, "A team needs a thread")) return NULL;
    Team *team = team_new(threads);
    if (!team) return PyErr_Format(PyExc_OSError, "Cannot start %d threads", threads);
    PyObject *capsule = PyCapsule_New(team, TEAM, drop_team);
    if (!capsule) team_free(team);
    return capsule;
}

/* A longer step would lead a bunch's last sample off the kernel's table. */
static bool steps_fit(const Plan *plan) {
    const int64_t longest = ((OFFSET_CELLS - 1ll) << FRACTION_BITS) / (BUNCH - 1);
    for (const Ray *ray = plan->rays; ray < plan->rays + plan->angles; ray++)
        if (ray->across < -longest || ray->across > longest || ray->down < -longest || ray->down > longest)
            return false;
    return true;
}

static bool tiles_fit(const Plan *plan) {
    const int size = plan->grid_fft.size;
    for (const Tile *tile = plan->tiles; tile < plan->tiles + plan->tile_count; tile++)
        if (tile->across < -WINDOW || tile->across > size || tile->down < -size || tile->down > size) return false;
    return true;
}

static void drop_plan(PyObject *capsule) {
    Py_DecRef(PyCapsule_GetContext(capsule));
    free(PyCapsule_GetPointer(capsule, PLAN));
}

/* The plan keeps its arguments. The tables are bytes objects, so nothing can change them after the checks. */
static PyObject *new_plan(PyObject *module, PyObject *arguments) {
    int columns, slice_columns;
    double origin;
    PyObject *rays, *tiles, *line_twiddles, *grid_twiddles, *kernel, *unblur;
    if (!PyArg_ParseTuple(arguments, "iidSSSSSS", &columns, &slice_columns, &origin, &rays, &tiles, &line_twiddles,
                          &grid_twiddles, &kernel, &unblur))
        return NULL;
    Plan draft = {
        .columns = columns,
        .slice_columns = slice_columns,
        .angles = items_in(rays, sizeof(Ray)),
        .tile_count = items_in(tiles, sizeof(Tile)),
        .line_fft = fft_of(line_twiddles),
        .grid_fft = fft_of(grid_twiddles),
        .rays = (const Ray *)PyBytes_AsString(rays),
        .tiles = (const Tile *)PyBytes_AsString(tiles),
        .kernel = (const float *)PyBytes_AsString(kernel),
        .unblur = (const float *)PyBytes_AsString(unblur),
    };
    const int line_size = draft.line_fft.size, grid_size = draft.grid_fft.size;
    if (!require(columns >= 2 && columns <= slice_columns && slice_columns <= MAX_COLUMNS,
                 "The number of columns is out of range") ||
        !require(origin >= -WINDOW && origin <= 0, "The rays must start within a window of the axis") ||
        !require(draft.angles >= 1 && steps_fit(&draft), "Each angle needs a ray with short steps") ||
        !require(suits_fft(line_size, slice_columns), "The line's table does not fit the columns") ||
        !require(suits_fft(grid_size, slice_columns) && cells_across(&draft) <= (size_t)grid_size + WINDOW &&
                     draft.tile_count >= 1 && tiles_fit(&draft) &&
                     items_in(kernel, 2 * WINDOW * sizeof(float)) == OFFSET_CELLS * PHASES + 1 &&
                     items_in(unblur, sizeof(float)) == slice_columns / 2 + 2,
                 "The grid's tables do not fit the columns"))
        return NULL;
    draft.samples = (int)round_up(line_size, BUNCH);
    draft.ray_origin = (int64_t)(origin * (1ll << FRACTION_BITS));

    Plan *plan = malloc(sizeof *plan + (line_size + grid_size) * sizeof(int));
    if (!plan) return PyErr_NoMemory();
    *plan = draft;
    list_places(&plan->line_fft, (int *)(plan + 1));
    list_places(&plan->grid_fft, (int *)(plan + 1) + line_size);
    PyObject *capsule = PyCapsule_New(plan, PLAN, drop_plan);
    if (capsule)
        PyCapsule_SetContext(capsule, Py_NewRef(arguments));
    else
        free(plan);
    return capsule;
}

static PyObject *workspace_floats(PyObject *module, PyObject *capsule) {
    Plan *plan;
    return to_plan(capsule, &plan) ? PyLong_FromSize_t(invert_workspace_bytes(plan) / sizeof(float)) : NULL;
}

bool describe_frames(PyObject *array, Py_buffer *pixels, const Py_buffer *dark, const Py_buffer *gain,
                     const Py_buffer *ceiling, Frames *frames) {
    if (PyObject_GetBuffer(array, pixels, PyBUF_RECORDS_RO)) return false;
    static const char formats[] = {[UINT8] = 'B', [UINT16] = 'H', [UINT32] = 'I', [FLOAT32] = 'f', 0};
    const char *format = strlen(pixels->format) == 1 ? strchr(formats, pixels->format[0]) : NULL;
    const Py_ssize_t *shape = pixels->shape, *strides = pixels->strides;
    if (!require(format, "Frames must be aligned uint8, uint16, uint32 or float32") ||
        !require(pixels->ndim == 3 && strides && shape[0] >= 1 && shape[0] <= 1 << 20 && shape[1] >= 1 &&
                     shape[1] <= 1 << 20 && shape[2] >= 2 && shape[2] <= MAX_COLUMNS && strides[2] == pixels->itemsize,
                 "Frames must be (frame, row, column) with contiguous rows") ||
        !require(holds_floats(dark, shape[1] * shape[2]) && holds_floats(gain, shape[1] * shape[2]) &&
                     holds_floats(ceiling, shape[1]),
                 "The dark, the gain and the ceiling must fit the frames"))
        return false;
    *frames = (Frames){
        .angles = (int)shape[0],
        .rows = (int)shape[1],
        .columns = (int)shape[2],
        .pixels = pixels->buf,
        .frame_stride = strides[0],
        .row_stride = strides[1],
        .pixel_type = (PixelType)(format - formats),
        .dark = dark->buf,
        .gain = gain->buf,
        .ceiling = ceiling->buf,
    };
    return true;
}

static PyObject *correct(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    Frames frames;
    PyObject *array;
    Py_buffer pixels = {0}, dark, gain, ceiling, lines, readings = {0};
    if (!PyArg_ParseTuple(arguments, "O&Oy*y*y*w*|w*", to_kernels, &kernels, &array, &dark, &gain, &ceiling, &lines, &readings))
        return NULL;
    bool fits = describe_frames(array, &pixels, &dark, &gain, &ceiling, &frames) &&
                require(holds_floats(&lines, (size_t)frames.angles * frames.rows * frames.columns) &&
                            (!readings.obj || holds(&readings, (size_t)frames.angles * frames.rows, sizeof(Reading))),
                        "The lines must fit the frames");
    if (fits) {
        PyThreadState *state = PyEval_SaveThread();
        float *line = lines.buf;
        for (int angle = 0; angle < frames.angles; angle++)
            for (int row = 0; row < frames.rows; row++, line += frames.columns) {
                const Reading reading = kernels->correct(&frames, angle, row, line);
                if (readings.obj) ((Reading *)readings.buf)[(size_t)angle * frames.rows + row] = reading;
            }
        PyEval_RestoreThread(state);
    }
    release((Py_buffer *[]){&pixels, &dark, &gain, &ceiling, &lines, &readings, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

static bool weights_fit(const Py_buffer *counts, const Py_buffer *weights, int size) {
    if (!holds(counts, size / 2 + 1, sizeof(int32_t))) return false;
    const int32_t *count = counts->buf;
    size_t total = 0;
    for (int k = 0; k <= size / 2; total += count[k++])
        if (count[k] < 1 || count[k] > count[0] || count[k] > MAX_COLUMNS) return false;
    return holds_floats(weights, total);
}

/* Returns false if there is no memory for the scratch. */
static bool retrieve_all(const Kernels *kernels, Retrieval task) {
    const size_t rows = round_up(task.frames.rows, MAX_LANES), side = round_up(task.counts[0], MAX_LANES) + MAX_LANES;
    const size_t spectra = 2 * (rows + round_up(task.rows, MAX_LANES)) * (task.fft.size + 1);
    const size_t padded = MAX_LANES * padded_floats(&task), across = rows + 2 * side, series = 4 * SERIES_AHEAD + 1;
    task.spectra = new_workspace((spectra + padded + series * across + round_up(task.fft.size, MAX_LANES)) * 4);
    if (!task.spectra) return false;
    task.padded = task.spectra + spectra;
    task.counted = (float *)memset(task.padded + padded, 0, series * across * sizeof(float)) + side;
    task.series = task.counted + across, task.across = across;
    list_places(&task.fft, (int *)(task.padded + padded + series * across));
    for (int angle = 0; angle < task.frames.angles; angle++) kernels->retrieve(&task, angle);
    free_workspace(task.spectra);
    return true;
}

static PyObject *retrieve(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    Retrieval task = {0};
    PyObject *array, *twiddles;
    Py_buffer pixels = {0}, dark, gain, ceiling, counts, weights, readings, lines;
    if (!PyArg_ParseTuple(arguments, "O&Oy*y*y*Sy*y*iw*w*", to_kernels, &kernels, &array, &dark, &gain, &ceiling,
                          &twiddles, &counts, &weights, &task.first_row, &readings, &lines))
        return NULL;
    task.fft = fft_of(twiddles);
    bool done = describe_frames(array, &pixels, &dark, &gain, &ceiling, &task.frames);
    const size_t angles = task.frames.angles, rows = done ? readings.len / sizeof(Reading) / angles : 0;
    done = done &&
           require(suits_fft(task.fft.size, (task.frames.columns + 1) / 2) &&
                       weights_fit(&counts, &weights, task.fft.size),
                   "The filter's tables do not fit the columns") &&
           require(rows >= 1 && task.first_row >= 0 && task.first_row + rows <= (size_t)task.frames.rows &&
                       holds(&readings, angles * rows, sizeof(Reading)) &&
                       holds_floats(&lines, angles * rows * task.frames.columns),
                   "The readings and the lines must be of some of the frames' rows");
    if (done) {
        task.rows = (int)rows, task.counts = counts.buf, task.weights = weights.buf;
        task.readings = readings.buf, task.lines = lines.buf;
        PyThreadState *state = PyEval_SaveThread();
        done = retrieve_all(kernels, task);
        PyEval_RestoreThread(state);
        if (!done) PyErr_NoMemory();
    }
    release((Py_buffer *[]){&pixels, &dark, &gain, &ceiling, &counts, &weights, &readings, &lines, NULL});
    return done ? Py_NewRef(Py_None) : NULL;
}

static bool add_at_once(Team *team, const Kernels *kernels, Chunk chunk) {
    PyThreadState *state = PyEval_SaveThread();
    const bool done = team_add(team, kernels, chunk);
    PyEval_RestoreThread(state);
    return done || PyErr_NoMemory();
}

static PyObject *add(PyObject *module, PyObject *arguments) {
    Team *team;
    const Kernels *kernels;
    const Plan *plan;
    int first_angle, measured = false, bundled = false;
    Frames frames;
    PyObject *array, *bundle = NULL;
    Py_buffer pixels = {0}, dark, gain, ceiling, response, shares, weights, histories, readings, sums;
    if (!PyArg_ParseTuple(arguments, "O&O&O&iOy*y*y*y*y*y*w*w*w*|ppO!", to_team, &team, to_kernels, &kernels, to_plan, &plan,
                          &first_angle, &array, &dark, &gain, &ceiling, &response, &shares, &weights, &histories,
                          &readings, &sums, &measured, &bundled, &PyTuple_Type, &bundle))
        return NULL;
    const size_t centers = shares.len / sizeof(float) / plan->columns;
    bool done =
        describe_frames(array, &pixels, &dark, &gain, &ceiling, &frames) &&
        require(frames.columns == plan->columns && first_angle >= 0 && frames.angles <= plan->angles - first_angle,
                "The frames must have the plan's width, and be among its angles") &&
        require((centers == 1 || centers == (size_t)frames.rows) && holds_floats(&shares, centers * plan->columns) &&
                    holds_floats(&response, centers * plan->line_fft.size * 4),
                "There must be a response and shares for all rows, or for each") &&
        require(bundled ? is_bundle(frames.rows) : !bundle, "These rows are no bundle") &&
        require(holds_floats(&sums, bundle ? sums.len / sizeof(float)
                                           : frames.rows * (bundled ? (size_t)frames.angles * 2 * plan->samples : sum_floats(plan))) &&
                    (!weights.len || holds_floats(&weights, (size_t)frames.angles * frames.rows)) &&
                    (!histories.len || holds(&histories, frames.rows, sizeof(History))) &&
                    holds(&readings, (size_t)frames.angles * frames.rows, sizeof(Reading)),
                "The weights, histories, readings and sums must fit the frames");
    if (done) {
        Chunk chunk = {plan, first_angle, frames, centers > 1, response.buf, shares.buf,
                       weights.len ? weights.buf : NULL, histories.len ? histories.buf : NULL, readings.buf,
                       bundled ? sums.buf : NULL, bundled ? NULL : sums.buf, measured};
        done = bundle ? add_in_passes(team, kernels, chunk, sums.len, bundle) : add_at_once(team, kernels, chunk);
    }
    release((Py_buffer *[]){&pixels, &dark, &gain, &ceiling, &response, &shares, &weights, &histories, &readings,
                            &sums, NULL});
    return done ? Py_NewRef(Py_None) : NULL;
}

static PyObject *judge_first_lines(PyObject *module, PyObject *arguments) {
    Py_buffer readings, histories;
    if (!PyArg_ParseTuple(arguments, "w*w*", &readings, &histories)) return NULL;
    const size_t rows = histories.len / sizeof(History), angles = rows ? readings.len / sizeof(Reading) / rows : 0;
    bool fits = require(angles >= 1 && angles <= 1 << 20 && rows <= 1 << 20 && holds(&histories, rows, sizeof(History)) &&
                            holds(&readings, angles * rows, sizeof(Reading)),
                        "The readings must fit the histories");
    if (fits) judge_opening(readings.buf, (int)angles, (int)rows, histories.buf);
    release((Py_buffer *[]){&readings, &histories, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyObject *shift_readings(PyObject *module, PyObject *arguments) {
    Py_buffer readings, means;
    if (!PyArg_ParseTuple(arguments, "w*y*", &readings, &means)) return NULL;
    const size_t rows = means.len / sizeof(float) / PARTS, count = readings.len / sizeof(Reading);
    const bool fits = require(rows >= 1 && holds_floats(&means, rows * PARTS) && holds(&readings, count, sizeof(Reading)),
                              "These are not readings and means");
    PyThreadState *state = PyEval_SaveThread();
    for (size_t at = 0; fits && at < count; at++) {
        Reading *line = (Reading *)readings.buf + at;
        for (int part = 0; part < PARTS; part++) line->means[part] += ((const float *)means.buf)[at % rows * PARTS + part];
        summarise(line);
    }
    PyEval_RestoreThread(state);
    release((Py_buffer *[]){&readings, &means, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyObject *invert(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    Plan *plan;
    float scale;
    Py_buffer sum, slice, workspace;
    if (!PyArg_ParseTuple(arguments, "O&O&y*fw*w*", to_kernels, &kernels, to_plan, &plan, &sum, &scale, &slice,
                          &workspace))
        return NULL;
    bool fits = require(holds_floats(&sum, sum_floats(plan)) &&
                            holds_floats(&slice, plan->slice_columns * plan->slice_columns) &&
                            (size_t)workspace.len == invert_workspace_bytes(plan) &&
                            (uintptr_t)workspace.buf % CACHE_LINE == 0,
                        "The sum, the slice and the aligned workspace must fit the plan");
    if (fits) {
        PyThreadState *state = PyEval_SaveThread();
        kernels->invert(plan, sum.buf, scale, slice.buf, workspace.buf);
        PyEval_RestoreThread(state);
    }
    release((Py_buffer *[]){&sum, &slice, &workspace, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyObject *squares(PyObject *module, PyObject *arguments) {
    Py_buffer values;
    if (!PyArg_ParseTuple(arguments, "y*", &values)) return NULL;
    const size_t count = values.len / sizeof(float);
    const bool fits = require(holds_floats(&values, count), "These are not floats");
    PyThreadState *state = PyEval_SaveThread();
    const double sum = fits ? sum_of_squares(values.buf, count) : 0;
    PyEval_RestoreThread(state);
    PyBuffer_Release(&values);
    return fits ? PyFloat_FromDouble(sum) : NULL;
}

static PyObject *round_values(PyObject *module, PyObject *arguments) {
    Py_buffer values, rounded;
    float step;
    if (!PyArg_ParseTuple(arguments, "y*fw*", &values, &step, &rounded)) return NULL;
    const size_t count = values.len / sizeof(float);
    const bool fits = require(holds_floats(&values, count) && holds_floats(&rounded, count), "The sizes must agree");
    PyThreadState *state = PyEval_SaveThread();
    const Change change = round_to_step(values.buf, fits ? count : 0, step, rounded.buf);
    PyEval_RestoreThread(state);
    release((Py_buffer *[]){&values, &rounded, NULL});
    return fits ? Py_BuildValue("dff", change.squares, change.most, change.most_steps) : NULL;
}

static PyMethodDef functions[] = {
    {"instruction_sets", instruction_sets, METH_NOARGS, NULL},
    {"new_team", new_team, METH_VARARGS, NULL},
    {"new_plan", new_plan, METH_VARARGS, NULL},
    {"workspace_floats", workspace_floats, METH_O, NULL},
    {"correct", correct, METH_VARARGS, NULL},
    {"retrieve", retrieve, METH_VARARGS, NULL},
    {"add", add, METH_VARARGS, NULL},
    {"judge_opening", judge_first_lines, METH_VARARGS, NULL},
    {"invert", invert, METH_VARARGS, NULL},
    {"sum_of_squares", squares, METH_VARARGS, NULL},
    {"round_to_step", round_values, METH_VARARGS, NULL},
    {"shift_readings", shift_readings, METH_VARARGS, NULL},
    {"total_lines", total_lines, METH_VARARGS, NULL},
    {"match_parts", match_parts, METH_VARARGS, NULL},
    {"running_medians", running_medians, METH_VARARGS, NULL},
    {"spread_sheet", spread_sheet, METH_VARARGS, NULL},
    {"flatten_sheet", flatten_sheet, METH_VARARGS, NULL},
    {"encode_cells", encode_cells, METH_VARARGS, NULL},
    {"decode_sectors", decode_sectors, METH_VARARGS, NULL},
    {"tabulate_rings", tabulate_rings, METH_VARARGS, NULL},
    {"visit_squares", visit_squares, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.engine._native", .m_methods = functions};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
