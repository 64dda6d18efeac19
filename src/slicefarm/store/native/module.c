/* The Python face of a store's loops, typed in _native.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <string.h>

#include "append.h"
#include "ring.h"

/* Less than this is copied sooner than the GIL comes back. */
enum { LONG_COPY_BYTES = 1 << 20 };

static PyObject *append_pieces(PyObject *module, PyObject *arguments) {
    const char *pack, *index;
    PyObject *list;
    struct iovec lines;
    long long offset, lines_offset;
    int direct;
    if (!PyArg_ParseTuple(arguments, "yO!Lyy#Lp", &pack, &PyList_Type, &list, &offset, &index, &lines.iov_base,
                          &lines.iov_len, &lines_offset, &direct))
        return NULL;
    const size_t count = PyList_Size(list);
    Py_buffer *views = PyMem_Calloc(count, sizeof *views + sizeof(struct iovec));
    if (!views) return PyErr_NoMemory();
    struct iovec *pieces = (struct iovec *)(views + count);
    size_t held = 0;
    for (; held < count; held++) {
        PyObject *piece = PyList_GetItem(list, held);
        if (PyLong_Check(piece)) pieces[held] = (struct iovec){JUMP, PyLong_AsSize_t(piece)};
        else if (!PyObject_GetBuffer(piece, &views[held], PyBUF_SIMPLE))
            pieces[held] = (struct iovec){views[held].buf, views[held].len};
        if (PyErr_Occurred()) break;
    }
    if (held == count) {
        PyThreadState *state = PyEval_SaveThread();
        const int error = append(pack, pieces, count, offset, index, lines, lines_offset, direct);
        PyEval_RestoreThread(state);
        if ((errno = error)) PyErr_SetFromErrno(PyExc_OSError);
    }
    while (held) PyBuffer_Release(&views[--held]);
    PyMem_Free(views);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* Returns 0 with an exception set if there is none. */
static size_t room_in(Py_buffer *ring) {
    if ((size_t)ring->len > sizeof(Ring)) return ring->len - sizeof(Ring);
    PyErr_SetString(PyExc_ValueError, "The ring has no room");
    return 0;
}

static PyObject *keep_frame(PyObject *module, PyObject *arguments) {
    Py_buffer ring, blob;
    const char *scan, *name;
    double now_s, until_s;
    if (!PyArg_ParseTuple(arguments, "w*ssy*dd", &ring, &scan, &name, &blob, &now_s, &until_s)) return NULL;
    const size_t room = room_in(&ring);
    PyThreadState *state = blob.len >= LONG_COPY_BYTES ? PyEval_SaveThread() : NULL;
    const uint64_t key = key_of(key_of(0, scan, strlen(scan)), name, strlen(name));
    keep(ring.buf, room, key, blob.buf, blob.len, now_s, until_s);
    if (state) PyEval_RestoreThread(state);
    PyBuffer_Release(&ring), PyBuffer_Release(&blob);
    return room ? Py_NewRef(Py_None) : NULL;
}

static PyObject *joined(const Ring *ring, size_t room, Band *bands, size_t count) {
    size_t size = count * sizeof bands->size, lacking = 0;
    for (size_t i = 0; i < count; i++) size += bands[i].size, lacking += !bands[i].size;
    PyObject *answer = PyBytes_FromStringAndSize(NULL, size);
    if (!answer) return NULL;
    char *sizes = PyBytes_AsString(answer), *to = sizes + count * sizeof bands->size;
    PyThreadState *state = size >= LONG_COPY_BYTES ? PyEval_SaveThread() : NULL;
    for (size_t i = 0; i < count; to += bands[i++].size) {
        memcpy(sizes + i * sizeof bands->size, &bands[i].size, sizeof bands->size);
        if (bands[i].size) memcpy(to, bands[i].bytes, bands[i].size);
    }
    if (state) PyEval_RestoreThread(state);
    bool overwritten = false;
    for (size_t i = 0; i < count; i++)
        if (bands[i].size && !is_intact(ring, room, bands[i].position)) overwritten = true, bands[i].size = 0;
    if (!overwritten) return Py_BuildValue("Nn", answer, (Py_ssize_t)lacking);
    Py_DECREF(answer);
    return joined(ring, room, bands, count);
}

static PyObject *gather(PyObject *module, PyObject *arguments) {
    Py_buffer ring;
    const char *scan;
    PyObject *names;
    uint32_t first, rows;
    double now_s;
    if (!PyArg_ParseTuple(arguments, "w*sO!IId", &ring, &scan, &PyList_Type, &names, &first, &rows, &now_s))
        return NULL;
    const size_t room = room_in(&ring), count = PyList_Size(names);
    const uint64_t seed = key_of(0, scan, strlen(scan));
    Band *bands = PyMem_Calloc(count, sizeof *bands);
    bool fine = room && (bands || PyErr_NoMemory());
    for (size_t i = 0; fine && i < count; i++) {
        Py_ssize_t size;
        const char *name = PyUnicode_AsUTF8AndSize(PyList_GetItem(names, i), &size);
        if ((fine = name)) bands[i] = find_band(ring.buf, room, key_of(seed, name, size), first, rows, now_s);
    }
    PyObject *result = fine ? joined(ring.buf, room, bands, count) : NULL;
    PyMem_Free(bands);
    PyBuffer_Release(&ring);
    return result;
}

static PyMethodDef methods[] = {
    {"append", append_pieces, METH_VARARGS},
    {"keep", keep_frame, METH_VARARGS},
    {"gather", gather, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.store._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntConstant(module, "RING_TABLE_BYTES", sizeof(Ring))) Py_CLEAR(module);
    return module;
}
