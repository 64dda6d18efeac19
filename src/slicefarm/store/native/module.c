/* The Python face of a store's loops, typed in _native.pyi. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>

#include "append.h"

static PyObject *append_pieces(PyObject *module, PyObject *arguments) {
    const char *pack, *index;
    PyObject *list;
    struct iovec lines;
    long long offset, lines_offset;
    if (!PyArg_ParseTuple(arguments, "yO!Lyy#L", &pack, &PyList_Type, &list, &offset, &index, &lines.iov_base,
                          &lines.iov_len, &lines_offset))
        return NULL;
    const size_t count = PyList_Size(list);
    Py_buffer *views = PyMem_Calloc(count, sizeof *views + sizeof(struct iovec));
    if (!views) return PyErr_NoMemory();
    struct iovec *pieces = (struct iovec *)(views + count);
    size_t held = 0;
    for (; held < count && !PyObject_GetBuffer(PyList_GetItem(list, held), &views[held], PyBUF_SIMPLE); held++)
        pieces[held] = (struct iovec){views[held].buf, views[held].len};
    if (held == count) {
        PyThreadState *state = PyEval_SaveThread();
        const int error = append(pack, pieces, count, offset, index, lines, lines_offset);
        PyEval_RestoreThread(state);
        if ((errno = error)) PyErr_SetFromErrno(PyExc_OSError);
    }
    while (held) PyBuffer_Release(&views[--held]);
    PyMem_Free(views);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"append", append_pieces, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.store._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
