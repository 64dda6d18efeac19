/* The Python face of the native code, typed in _native.pyi. Whatever could move a pointer is checked here. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

#include "engine.h"

static const char PLAN[] = "slicefarm plan", TEAM[] = "slicefarm team";

/* Fastest first. */
static const char *const INSTRUCTION_SETS[] = {"avx512", "avx2", "portable"};

/* NULL if this CPU cannot run them. */
static const Kernels *kernels_named(const char *name) {
#ifdef __x86_64__
    if (!strcmp(name, "avx512") && __builtin_cpu_supports("avx512f")) return &avx512_kernels;
    if (!strcmp(name, "avx2") && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return &avx2_kernels;
#endif
    return strcmp(name, "portable") ? NULL : &portable_kernels;
}

static bool require(bool condition, const char *complaint) {
    if (!condition) PyErr_SetString(PyExc_ValueError, complaint);
    return condition;
}

static bool holds_floats(const Py_buffer *buffer, size_t count) {
    return (size_t)buffer->len == count * sizeof(float) && (uintptr_t)buffer->buf % sizeof(float) == 0;
}

static int to_plan(PyObject *capsule, void *plan) { return !!(*(Plan **)plan = PyCapsule_GetPointer(capsule, PLAN)); }
static int to_team(PyObject *capsule, void *team) { return !!(*(Team **)team = PyCapsule_GetPointer(capsule, TEAM)); }
static void drop_plan(PyObject *capsule) { plan_free(PyCapsule_GetPointer(capsule, PLAN)); }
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

/* A longer direction would lead positions off the filtered line. */
static bool are_directions(const double *angles, size_t count) {
    for (; count--; angles += 3)
        if (!(angles[0] * angles[0] + angles[1] * angles[1] <= 1 + 1e-9)) return false;
    return true;
}

/* The tables are bytes objects, so nothing can change them between the check and the use. */
static PyObject *new_plan(PyObject *module, PyObject *arguments) {
    int columns;
    double axis;
    PyObject *angles, *twiddles, *response;
    if (!PyArg_ParseTuple(arguments, "idSSS", &columns, &axis, &angles, &twiddles, &response)) return NULL;
    const double *directions = (const double *)PyBytes_AsString(angles);
    size_t angle_count = PyBytes_Size(angles) / (3 * sizeof(double));
    size_t points = PyBytes_Size(response) / (2 * sizeof(Complex));
    if (!require(columns >= 2 && columns <= MAX_COLUMNS, "The number of columns is out of range") ||
        !require(axis >= columns / 2.0 && axis <= columns / 2.0 + 1, "The axis must be in the middle of the line") ||
        !require(angle_count >= 1 && angle_count <= 1 << 20 && are_directions(directions, angle_count),
                 "Each angle needs a cosine, a sine and a weight") ||
        !require(points >= (size_t)columns && points <= MAX_COLUMNS && !(points & (points - 1)) &&
                     (size_t)PyBytes_Size(twiddles) == points / 2 * sizeof(Complex),
                 "The filter's tables do not fit the columns"))
        return NULL;
    Plan *plan = plan_new(columns, axis, directions, (int)angle_count, (const Complex *)PyBytes_AsString(twiddles),
                          (const Complex *)PyBytes_AsString(response), (int)points);
    if (!plan) return PyErr_NoMemory();
    PyObject *capsule = PyCapsule_New(plan, PLAN, drop_plan);
    if (!capsule) plan_free(plan);
    return capsule;
}

static PyObject *floats_per_sum(PyObject *module, PyObject *capsule) {
    Plan *plan;
    return to_plan(capsule, &plan) ? PyLong_FromSize_t(sum_floats(plan)) : NULL;
}

static bool describe_frames(const Py_buffer *frames, Chunk *chunk) {
    static const char formats[] = {[UINT8] = 'B', [UINT16] = 'H', [UINT32] = 'I', [FLOAT32] = 'f', 0};
    const Plan *plan = chunk->plan;
    const char *format = strlen(frames->format) == 1 ? strchr(formats, frames->format[0]) : NULL;
    if (!require(format, "Frames must be aligned uint8, uint16, uint32 or float32") ||
        !require(frames->ndim == 3 && frames->strides && frames->shape[1] >= 1 && frames->shape[1] <= 1 << 20 &&
                     frames->shape[2] == plan->columns && frames->strides[2] == frames->itemsize,
                 "Frames must be (frame, row, column) with contiguous rows of the plan's width") ||
        !require(chunk->first_angle >= 0 && frames->shape[0] >= 1 &&
                     frames->shape[0] <= plan->angles - chunk->first_angle,
                 "The frames must be among the plan's angles"))
        return false;
    chunk->frames = frames->buf;
    chunk->pixel_type = (PixelType)(format - formats);
    chunk->angles = (int)frames->shape[0];
    chunk->rows = (int)frames->shape[1];
    chunk->frame_stride = frames->strides[0];
    chunk->row_stride = frames->strides[1];
    return true;
}

static PyObject *add(PyObject *module, PyObject *arguments) {
    Team *team;
    const char *instruction_set;
    Chunk chunk = {0};
    PyObject *frames_object;
    Py_buffer frames = {0}, dark, gain, sums;
    if (!PyArg_ParseTuple(arguments, "O&sO&iOy*y*w*", to_team, &team, &instruction_set, to_plan, &chunk.plan,
                          &chunk.first_angle, &frames_object, &dark, &gain, &sums))
        return NULL;
    const Kernels *kernels = kernels_named(instruction_set);
    bool done = require(kernels, "This CPU lacks that instruction set") &&
                !PyObject_GetBuffer(frames_object, &frames, PyBUF_RECORDS_RO) && describe_frames(&frames, &chunk) &&
                require(holds_floats(&dark, (size_t)chunk.rows * chunk.plan->columns) &&
                            holds_floats(&gain, (size_t)chunk.rows * chunk.plan->columns) &&
                            holds_floats(&sums, chunk.rows * sum_floats(chunk.plan)),
                        "The dark, the gain and the sums must fit the frames");
    if (done) {
        chunk.dark = dark.buf;
        chunk.gain = gain.buf;
        chunk.sums = sums.buf;
        PyThreadState *state = PyEval_SaveThread();
        done = team_add(team, kernels, chunk);
        PyEval_RestoreThread(state);
        if (!done) PyErr_NoMemory();
    }
    PyBuffer_Release(&frames);
    PyBuffer_Release(&dark);
    PyBuffer_Release(&gain);
    PyBuffer_Release(&sums);
    return done ? Py_NewRef(Py_None) : NULL;
}

static PyObject *unpack(PyObject *module, PyObject *arguments) {
    Plan *plan;
    float scale;
    Py_buffer sum, slice;
    if (!PyArg_ParseTuple(arguments, "O&y*fw*", to_plan, &plan, &sum, &scale, &slice)) return NULL;
    bool fits = require(holds_floats(&sum, sum_floats(plan)) && holds_floats(&slice, plan->columns * plan->columns),
                        "The sum and the slice must fit the plan");
    if (fits) {
        PyThreadState *state = PyEval_SaveThread();
        plan_unpack(plan, sum.buf, scale, slice.buf);
        PyEval_RestoreThread(state);
    }
    PyBuffer_Release(&sum);
    PyBuffer_Release(&slice);
    return fits ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef functions[] = {
    {"instruction_sets", instruction_sets, METH_NOARGS, NULL},
    {"new_team", new_team, METH_VARARGS, NULL},
    {"new_plan", new_plan, METH_VARARGS, NULL},
    {"floats_per_sum", floats_per_sum, METH_O, NULL},
    {"add", add, METH_VARARGS, NULL},
    {"unpack", unpack, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.engine._native", .m_methods = functions};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
