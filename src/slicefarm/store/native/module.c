/* The Python face of a store's loops, typed in _native.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <string.h>

#include "append.h"

/* As blobs/format.py lays out a blob's start. */
enum { COUNT_AT = 4, HEADER_BYTES = 16, END_BYTES = 4, INDEX_CHECKSUM_BYTES = 8 };
/* Thinner bands are copied sooner than a view is made of each. */
enum { THIN_BYTES = 16384 };

typedef struct {
    PyObject *frame;
    const char *bytes;
    uint32_t start, size;
} Band;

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

static uint64_t number_at(const char *bytes) {
    uint32_t number;
    memcpy(&number, bytes, sizeof number);
    return number;
}

/* Its size is 0 unless the frame has those rows. No number in the frame is trusted to stay inside it. */
static Band cut(PyObject *frame, const char *blob, size_t size, uint64_t first, uint64_t count) {
    if (size < HEADER_BYTES || size > UINT32_MAX || memcmp(blob, "SFR", 3)) return (Band){0};
    const uint64_t rows = number_at(blob + COUNT_AT), rows_at = HEADER_BYTES + END_BYTES * rows + INDEX_CHECKSUM_BYTES;
    if (!count || first + count > rows || rows_at > size) return (Band){0};
    const uint64_t start = first ? number_at(blob + HEADER_BYTES + END_BYTES * (first - 1)) : 0;
    const uint64_t stop = number_at(blob + HEADER_BYTES + END_BYTES * (first + count - 1));
    if (stop <= start || rows_at + stop > size) return (Band){0};
    return (Band){frame, blob + rows_at + start, rows_at + start, stop - start};
}

static PyObject *pieces_of(const Band *bands, size_t count, size_t size) {
    const bool are_thin = size < count * THIN_BYTES;
    PyObject *first = PyBytes_FromStringAndSize(NULL, count * sizeof bands->size + are_thin * size);
    if (!first) return NULL;
    char *sizes = PyBytes_AsString(first), *to = sizes + count * sizeof bands->size;
    PyObject *pieces = Py_BuildValue("[N]", first);
    for (const Band *band = bands; pieces && band < bands + count; band++, sizes += sizeof band->size) {
        memcpy(sizes, &band->size, sizeof band->size);
        if (band->size && are_thin) {
            to = (char *)memcpy(to, band->bytes, band->size) + band->size;
        } else if (band->size) {
            PyObject *view = PySequence_GetSlice(band->frame, band->start, (size_t)band->start + band->size);
            if (!view || PyList_Append(pieces, view)) Py_CLEAR(pieces);
            Py_XDECREF(view);
        }
    }
    return pieces;
}

static PyObject *gather(PyObject *module, PyObject *arguments) {
    PyObject *frames, *names;
    uint32_t first, rows;
    if (!PyArg_ParseTuple(arguments, "O!O!II", &PyDict_Type, &frames, &PyList_Type, &names, &first, &rows)) return NULL;
    size_t count = PyList_Size(names), size = 0;
    Py_ssize_t lacking = 0;
    Band *bands = PyMem_Calloc(count, sizeof *bands);
    if (!bands) return PyErr_NoMemory();
    for (size_t i = 0; i < count && !PyErr_Occurred(); i++) {
        PyObject *frame = PyDict_GetItemWithError(frames, PyList_GetItem(names, i));
        Py_buffer blob;
        if (frame && PyMemoryView_Check(frame) && !PyObject_GetBuffer(frame, &blob, PyBUF_SIMPLE)) {
            bands[i] = cut(frame, blob.buf, blob.len, first, rows); /* The view keeps its bytes in place. */
            PyBuffer_Release(&blob);
        }
        size += bands[i].size, lacking += !bands[i].size;
    }
    PyObject *pieces = PyErr_Occurred() ? NULL : pieces_of(bands, count, size);
    PyMem_Free(bands);
    return pieces ? Py_BuildValue("Nn", pieces, lacking) : NULL;
}

static PyMethodDef methods[] = {
    {"append", append_pieces, METH_VARARGS},
    {"gather", gather, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.store._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
