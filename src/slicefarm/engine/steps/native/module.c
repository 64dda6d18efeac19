/* The loops of the steps that numpy would make slow, or different on each CPU. All arrays are contiguous. */
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

/* Nothing is fused or reordered, so each clone gives the same bytes. */
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#pragma GCC optimize("no-trapping-math,no-math-errno,fp-contract=off,no-wrapv")
#define HOT __attribute__((target_clones("avx2", "default"))) static
#else
#define HOT static
#endif

#define INLINE static inline __attribute__((always_inline))

#include "move.h"
#include "sorting.h"
#include "transmit.h"

static PyObject *released(Py_buffer *one, Py_buffer *other, bool fits) {
    PyBuffer_Release(one), PyBuffer_Release(other);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "The arrays do not fit each other");
}

#define WITHOUT_LOCK(fits, work) \
    if (fits) { Py_BEGIN_ALLOW_THREADS work; Py_END_ALLOW_THREADS }

static PyObject *py_transmit(PyObject *self, PyObject *arguments) {
    Py_buffer lines, out;
    if (!PyArg_ParseTuple(arguments, "y*w*", &lines, &out)) return NULL;
    const bool fits = lines.len == out.len;
    WITHOUT_LOCK(fits, transmit(lines.buf, out.len / sizeof(float), out.buf))
    return released(&lines, &out, fits);
}

static PyObject *py_rank_keys(PyObject *self, PyObject *arguments) {
    Py_buffer sinogram, keys;
    int columns, first;
    if (!PyArg_ParseTuple(arguments, "y*iiw*", &sinogram, &columns, &first, &keys)) return NULL;
    const ptrdiff_t ranks = columns > 0 ? sinogram.len / 4 / columns : 0, count = ranks ? keys.len / 8 / ranks : 0;
    const bool fits = first >= 0 && first + count <= columns;
    WITHOUT_LOCK(fits, rank_keys((uint32_t *)sinogram.buf + first, ranks, columns, count, keys.buf))
    return released(&sinogram, &keys, fits);
}

static PyObject *py_put_medians(PyObject *self, PyObject *arguments) {
    Py_buffer keys, network, out;
    Medians it;
    if (!PyArg_ParseTuple(arguments, "y*iy*iiiw*", &keys, &it.first, &network, &it.reach, &it.start, &it.stop, &out))
        return NULL;
    it.keys = keys.buf, it.network = network.buf, it.pairs = network.len / 2, it.out = out.buf;
    it.ranks = it.stop > it.start ? out.len / 4 / (it.stop - it.start) : 0;
    it.count = it.ranks ? keys.len / 8 / it.ranks : 0;
    const bool fits = 0 <= it.reach && it.reach <= MOST_REACH && 0 <= it.first && it.first <= it.start &&
                      it.stop <= it.first + it.count;
    WITHOUT_LOCK(fits, put_medians(it))
    PyBuffer_Release(&network);
    return released(&keys, &out, fits);
}

static bool move_frames(Map map, const float *shifts, ptrdiff_t frames, int first_line, int lines, float *out) {
    for (ptrdiff_t frame = 0; frame < frames; frame++, map.band += (ptrdiff_t)map.count * map.columns)
        for (int line = 0; line < lines; line++, out += map.columns)
            if (!move_line(&map, first_line + line, shifts[2 * frame], shifts[2 * frame + 1], out)) return false;
    return true;
}

static PyObject *py_move(PyObject *self, PyObject *arguments) {
    Py_buffer band, shifts, factors, out;
    Map map;
    int first_line;
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*iiiifff", &band, &shifts, &factors, &out, &map.first, &map.rows,
                          &map.columns, &first_line, &map.slope, &map.xcenter, &map.ycenter))
        return NULL;
    const ptrdiff_t frames = shifts.len / 8, row_bytes = 4 * frames * map.columns;
    bool fits = row_bytes > 0 && map.rows > 0 && factors.len <= (ptrdiff_t)sizeof map.factors;
    if (fits) {
        map.band = band.buf, map.count = band.len / row_bytes, map.powers = factors.len / 4;
        memcpy(map.factors, factors.buf, factors.len);
    }
    WITHOUT_LOCK(fits, fits = move_frames(map, shifts.buf, frames, first_line, out.len / row_bytes, out.buf))
    PyBuffer_Release(&shifts), PyBuffer_Release(&factors);
    return released(&band, &out, fits);
}

static PyMethodDef methods[] = {
    {"transmit", py_transmit, METH_VARARGS},
    {"move", py_move, METH_VARARGS},
    {"rank_keys", py_rank_keys, METH_VARARGS},
    {"put_medians", py_put_medians, METH_VARARGS},
    {0},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&module); }
