/* What the parts of the Python face share. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdlib.h>
#include <string.h>

#include "engine.h"

/* Aligned to a cache line. glibc's aligned_alloc does not fit a block where one of its size was freed, so the heap grows. */
static inline void *new_workspace(size_t bytes) {
    uint8_t *block = malloc(bytes + CACHE_LINE), gap = CACHE_LINE - (uintptr_t)block % CACHE_LINE;
    if (block) (block += gap)[-1] = gap;
    return block;
}

static inline void free_workspace(void *workspace) {
    if (workspace) free((uint8_t *)workspace - ((uint8_t *)workspace)[-1]);
}

static const char PLAN[] = "slicefarm plan", TEAM[] = "slicefarm team";

/* NULL if this CPU cannot run them. */
static inline const Kernels *kernels_named(const char *name) {
#ifdef __x86_64__
    if (!strcmp(name, "avx512") && __builtin_cpu_supports("avx512f")) return &avx512_kernels;
    if (!strcmp(name, "avx2") && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return &avx2_kernels;
#endif
    return strcmp(name, "portable") ? NULL : &portable_kernels;
}

static inline bool require(bool condition, const char *complaint) {
    if (!condition) PyErr_SetString(PyExc_ValueError, complaint);
    return condition;
}

/* Every item consists of four-byte numbers. */
static inline bool holds(const Py_buffer *buffer, size_t count, size_t item_bytes) {
    return (size_t)buffer->len == count * item_bytes && (uintptr_t)buffer->buf % sizeof(float) == 0;
}

static inline bool holds_floats(const Py_buffer *buffer, size_t count) { return holds(buffer, count, sizeof(float)); }

static inline void *or_null(const Py_buffer *buffer) { return buffer->len ? buffer->buf : NULL; }

static inline int to_kernels(PyObject *name, void *kernels) {
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    return text && require((*(const Kernels **)kernels = kernels_named(text)), "This CPU lacks that instruction set");
}

static inline int to_plan(PyObject *capsule, void *plan) { return !!(*(Plan **)plan = PyCapsule_GetPointer(capsule, PLAN)); }
static inline int to_team(PyObject *capsule, void *team) { return !!(*(Team **)team = PyCapsule_GetPointer(capsule, TEAM)); }

/* The number of items in a table, or -1 if it is not whole or is absurdly long. */
static inline int items_in(PyObject *table, size_t item_bytes) {
    size_t bytes = PyBytes_Size(table);
    return bytes % item_bytes || bytes / item_bytes > 1 << 20 ? -1 : (int)(bytes / item_bytes);
}

static inline bool suits_fft(int size, int columns) {
    if (size < columns || size < 2 * MAX_LANES || size > 2 * MAX_COLUMNS) return false;
    while (size % radix_of(size) == 0) size /= radix_of(size);
    return size == 1;
}

static inline void list_places(Fft *fft, int *place) {
    fft->place = place;
    for (int k = 0; k < fft->size; k++) {
        place[k] = 0;
        for (int size = fft->size, digits = k, radix; size > 1; digits /= radix) {
            size /= radix = radix_of(size);
            place[k] += digits % radix * size;
        }
    }
}

static inline void release(Py_buffer *const buffers[]) {
    while (*buffers) PyBuffer_Release(*buffers++);
}

static inline Fft fft_of(PyObject *twiddles) {
    return (Fft){items_in(twiddles, sizeof(Complex)), (const Complex *)PyBytes_AsString(twiddles), NULL};
}

static inline bool is_bundle(int rows) { return rows >= 1 && BUNDLE % rows == 0; }

/* module.c. The caller releases `pixels`, even if this fails. */
bool describe_frames(PyObject *array, Py_buffer *pixels, const Py_buffer *dark, const Py_buffer *gain,
                     const Py_buffer *ceiling, Frames *frames);

/* stripes_module.c */
PyObject *total_lines(PyObject *module, PyObject *arguments);
PyObject *match_parts(PyObject *module, PyObject *arguments);
PyObject *running_medians(PyObject *module, PyObject *arguments);

/* sectors_module.c */
bool add_in_passes(Team *team, const Kernels *kernels, Chunk chunk, size_t scratch_bytes, PyObject *bundle);
PyObject *spread_sheet(PyObject *module, PyObject *arguments);
PyObject *flatten_sheet(PyObject *module, PyObject *arguments);
PyObject *encode_cells(PyObject *module, PyObject *arguments);
PyObject *decode_sectors(PyObject *module, PyObject *arguments);
PyObject *tabulate_rings(PyObject *module, PyObject *arguments);

/* visits.c */
PyObject *visit_squares(PyObject *module, PyObject *arguments);
