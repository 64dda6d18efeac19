/* The Python face of stripes.h, typed in _native.pyi. Whatever could move a pointer is checked here. */
#include <math.h>

#include "module.h"

PyObject *total_lines(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    Frames frames;
    PyObject *array;
    Py_buffer pixels = {0}, dark, gain, ceiling, good, totals;
    if (!PyArg_ParseTuple(arguments, "O&Oy*y*y*y*w*", to_kernels, &kernels, &array, &dark, &gain, &ceiling, &good, &totals))
        return NULL;
    const bool fits = describe_frames(array, &pixels, &dark, &gain, &ceiling, &frames) &&
                      require(good.len == (ptrdiff_t)frames.angles * frames.rows && (uintptr_t)totals.buf % sizeof(double) == 0 &&
                                  holds(&totals, (size_t)frames.rows * frames.columns, sizeof(double)),
                              "The marks and the totals must fit the frames");
    PyThreadState *state = PyEval_SaveThread();
    for (int row = 0; fits && row < frames.rows; row++)
        kernels->stripes.total(&frames, row, good.buf, (double *)totals.buf + (size_t)row * frames.columns);
    PyEval_RestoreThread(state);
    release((Py_buffer *[]){&pixels, &dark, &gain, &ceiling, &good, &totals, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

PyObject *match_parts(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    Matching task;
    Py_buffer shapes, least, most, shifts, lags, matches;
    if (!PyArg_ParseTuple(arguments, "O&(ii)y*y*y*y*y*w*", to_kernels, &kernels, &task.parts, &task.columns, &shapes, &least,
                          &most, &shifts, &lags, &matches))
        return NULL;
    task.shapes = shapes.buf, task.least = least.buf, task.most = most.buf, task.shifts = shifts.buf, task.matches = matches.buf;
    const size_t all = (size_t)task.parts * task.columns, count = task.shift_count = (uint8_t)(shifts.len / sizeof(float));
    task.most_parts = holds_floats(&most, count * all) ? task.parts : 1;
    bool fits = task.parts >= 1 && task.parts <= UINT8_MAX && task.columns >= 1 && task.columns <= MAX_COLUMNS &&
                holds_floats(&shapes, task.parts * padded_width(task.columns)) && holds_floats(&least, all) &&
                holds_floats(&shifts, count) && holds_floats(&most, count * task.most_parts * task.columns) &&
                (size_t)matches.len == 2 * all;
    for (size_t k = 0; fits && k < count; k++) fits = fabsf(task.shifts[k]) < SPARE;
    require(fits, "The lines must fit the parts, and the shifts their spare columns");
    PyThreadState *state = PyEval_SaveThread();
    for (const uint8_t *lag = lags.buf, *end = lag + lags.len; fits && lag < end; lag++)
        for (int part = *lag; part < task.parts; part++)
            kernels->stripes.match(&task, part, part - *lag), kernels->stripes.match(&task, part - *lag, part);
    PyEval_RestoreThread(state);
    release((Py_buffer *[]){&shapes, &least, &most, &shifts, &lags, &matches, NULL});
    return fits ? Py_NewRef(Py_None) : NULL;
}

PyObject *running_medians(PyObject *module, PyObject *arguments) {
    const Kernels *kernels;
    int columns, reach;
    Py_buffer padded, medians;
    if (!PyArg_ParseTuple(arguments, "O&y*iiw*", to_kernels, &kernels, &padded, &columns, &reach, &medians)) return NULL;
    const size_t lines = medians.len / sizeof(float) / larger(columns, 1), width = columns + 2l * reach;
    int32_t *keys = NULL;
    const bool done = require(columns >= 1 && columns <= 1 << 30 && reach >= 0 && reach <= MAX_MEDIAN_REACH &&
                                  holds_floats(&medians, lines * columns) && holds_floats(&padded, lines * width),
                              "The lines must have the medians' columns, and their reach on both sides") &&
                      ((keys = calloc(width + MAX_LANES, sizeof *keys)) || PyErr_NoMemory());
    PyThreadState *state = PyEval_SaveThread();
    for (size_t line = 0; done && line < lines; line++)
        kernels->stripes.median((const float *)padded.buf + line * width, columns, reach, keys, (float *)medians.buf + line * columns);
    PyEval_RestoreThread(state);
    free(keys);
    release((Py_buffer *[]){&padded, &medians, NULL});
    return done ? Py_NewRef(Py_None) : NULL;
}
