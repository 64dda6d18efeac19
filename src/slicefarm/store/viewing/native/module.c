/* The Python face of the loops over planes, typed in _native.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "../../../blobs/native/widest.h"

#define INLINE static inline __attribute__((always_inline))

/* Fewer pixels are read sooner than the GIL comes back. */
enum { MAX_SIDE = 1 << 15, MANY_PIXELS = 1 << 17 };
enum { MOST_STEPS = 1 << 22, RUN = 512, SAMPLED_SHARE = 61, SKETCH_BIN = 8, LINES_AHEAD = 12, CACHE_LINE = 64 };

typedef struct {
    Py_buffer values;
    Py_ssize_t side;
    float step;
    int base;
    Py_ssize_t at; /* Its place in what is cut. */
    bool sound;
} Plane;

typedef struct {
    Py_ssize_t y, x, height, width, bin;
} Window;

INLINE bool is_sketch(const Plane *plane) { return !plane->step && plane->base == 1; }
INLINE uint32_t bits_of(float value) { return (union { float value; uint32_t bits; }){value}.bits; }
INLINE float float_of(uint32_t bits) { return (union { uint32_t bits; float value; }){bits}.value; }
INLINE int32_t nearest(float value) { return bits_of(value + 0x1.8p23f) - bits_of(0x1.8p23f); }

#define TARGET
#define NAMED(name) name##_portable
#include "planes.h"

#ifdef __x86_64__
#define TARGET __attribute__((target("avx2")))
#define NAMED(name) name##_avx2
#include "planes.h"
#define TARGET __attribute__((target("avx512bw")))
#define NAMED(name) name##_avx512
#include "planes.h"
#endif

static PyObject *pack(PyObject *module, PyObject *arguments) {
    Py_buffer pixels, plane;
    float step;
    int32_t base = 0;
    bool fits = false;
    if (!PyArg_ParseTuple(arguments, "y*fw*", &pixels, &step, &plane)) return NULL;
    if (step > 0 && plane.len >= pixels.len / 2) {
        Py_BEGIN_ALLOW_THREADS
        fits = WIDEST(pack)(pixels.buf, pixels.len / sizeof(float), step, plane.buf, &base);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&pixels), PyBuffer_Release(&plane);
    return fits ? PyLong_FromLong(base) : Py_NewRef(Py_None);
}

static bool is_within(Py_ssize_t first, Py_ssize_t count, Py_ssize_t bin, Py_ssize_t side) {
    return 0 <= first && first <= side && 0 <= count && 0 <= bin && count <= (side - first) / (bin ? bin : 1);
}

static bool describe(PyObject *item, const Window *w, Py_ssize_t places, Plane *p) {
    if (!PyArg_Parse(item, "((y*nfi)n)", &p->values, &p->side, &p->step, &p->base, &p->at)) return false;
    if (p->side <= MAX_SIDE && is_within(w->y, w->height, w->bin, p->side) && is_within(w->x, w->width, w->bin, p->side) &&
        p->values.len >= p->side * p->side * (is_sketch(p) ? 8 : p->step ? 2 : 4) && 0 <= p->at && p->at < places)
        return true;
    PyErr_SetString(PyExc_ValueError, "The window does not fit");
    return false;
}

static PyObject *take(PyObject *module, PyObject *arguments) {
    PyObject *items, *result = NULL;
    Py_buffer out;
    Window w;
    if (!PyArg_ParseTuple(arguments, "O!(nnnnn)w*", &PyList_Type, &items, &w.y, &w.x, &w.height, &w.width, &w.bin, &out))
        return NULL;
    const bool is_sane = is_within(0, w.height, w.bin, MAX_SIDE) && is_within(0, w.width, w.bin, MAX_SIDE);
    const Py_ssize_t count = PyList_Size(items), area = is_sane ? w.height * w.width : 0, size = area * (w.bin ? 8 : 4);
    Plane *planes = calloc(count + 1, sizeof *planes);
    bool fits = planes || PyErr_NoMemory();
    for (Py_ssize_t k = 0; fits && k < count; k++)
        fits = describe(PyList_GetItem(items, k), &w, size ? out.len / size : 1, planes + k);
    if (fits) {
        PyThreadState *state = count * area * (w.bin ? w.bin * w.bin : 1) >= MANY_PIXELS ? PyEval_SaveThread() : NULL;
        for (Plane *p = planes; p < planes + count; p++) p->sound = WIDEST(take)(p, &w, (char *)out.buf + p->at * size);
        if (state) PyEval_RestoreThread(state);
        result = PyList_New(count);
    }
    for (Py_ssize_t k = 0; planes && k < count; k++) {
        if (result) PyList_SetItem(result, k, PyBool_FromLong(planes[k].sound));
        PyBuffer_Release(&planes[k].values);
    }
    PyBuffer_Release(&out), free(planes);
    return result;
}

static PyMethodDef methods[] = {{"pack", pack, METH_VARARGS}, {"take", take, METH_VARARGS}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.store.viewing._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
