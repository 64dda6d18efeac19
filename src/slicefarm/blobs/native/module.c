/* The Python face of the codecs, typed in _native.pyi. Whatever could move a pointer is checked here. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#include "lz4.h"
#include "rows.h"
#include "strips.h"

/* Less than this is done sooner than the GIL comes back. */
enum { LONG_WORK_BYTES = 1 << 18 };
enum { SMALL_BLOB_BYTES = 1 << 19 };

static PyThreadState *leave_python(size_t bytes) { return bytes >= LONG_WORK_BYTES ? PyEval_SaveThread() : NULL; }

static void enter_python(PyThreadState *state) {
    if (state) PyEval_RestoreThread(state);
}

static bool require(bool condition, const char *complaint) {
    if (!condition) PyErr_SetString(PyExc_ValueError, complaint);
    return condition;
}

static int to_shape(PyObject *pair, void *result) {
    int columns, pixel_bytes;
    if (!PyArg_Parse(pair, "(ii)", &columns, &pixel_bytes)) return 0;
    *(Shape *)result = (Shape){columns, pixel_bytes};
    const bool known = pixel_bytes == 1 || pixel_bytes == 2 || pixel_bytes == 4;
    return require(known && columns >= 1 && columns <= MOST_COLUMNS, "No row has that shape");
}

static int to_seed(PyObject *name, void *seed) {
    Py_ssize_t size;
    const char *text = PyUnicode_AsUTF8AndSize(name, &size);
    if (text) *(uint32_t *)seed = crc32c(0, text, size);
    return !!text;
}

static PyObject *use(PyObject *module, PyObject *name) {
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    return text ? PyBool_FromLong(use_kernels(text)) : NULL;
}

static PyObject *room(PyObject *module, PyObject *pair) {
    Shape shape;
    return to_shape(pair, &shape) ? PyLong_FromSize_t(row_room(shape)) : NULL;
}

static uint32_t pack_rows(Shape shape, uint32_t seed, uint32_t first, size_t rows, const uint8_t *pixels, uint8_t *ends,
                          uint8_t *packed) {
    uint32_t end = 0;
    for (size_t row = 0; row < rows; row++, pixels += shape.columns * shape.pixel_bytes) {
        end += pack_row(shape, seed, first + row, pixels, packed + end);
        memcpy(ends + row * sizeof end, &end, sizeof end);
    }
    return end;
}

static PyObject *pack(PyObject *module, PyObject *arguments) {
    uint32_t seed, first, end = 0;
    Shape shape;
    Py_buffer pixels, ends, packed;
    if (!PyArg_ParseTuple(arguments, "O&O&Iy*w*w*", to_seed, &seed, to_shape, &shape, &first, &pixels, &ends, &packed))
        return NULL;
    const size_t row_bytes = shape.columns * shape.pixel_bytes, rows = ends.len / sizeof end;
    const bool fits = require((size_t)pixels.len == rows * row_bytes, "The pixels are not whole rows") &&
                      require((size_t)packed.len >= rows * row_room(shape) && packed.len <= UINT32_MAX, "Wrong room");
    PyThreadState *state = leave_python(pixels.len);
    if (fits) end = pack_rows(shape, seed, first, rows, pixels.buf, ends.buf, packed.buf);
    enter_python(state);
    PyBuffer_Release(&pixels), PyBuffer_Release(&ends), PyBuffer_Release(&packed);
    return fits ? PyLong_FromUnsignedLong(end) : NULL;
}

static PyObject *pack_frames(PyObject *module, PyObject *arguments) {
    Shape shape;
    PyObject *list;
    uint32_t rows;
    Py_buffer blobs;
    if (!PyArg_ParseTuple(arguments, "O&O!Iw*", to_shape, &shape, &PyList_Type, &list, &rows, &blobs)) return NULL;
    const size_t count = PyList_Size(list), index_bytes = HEADER_BYTES + END_BYTES * (size_t)rows + INDEX_CHECKSUM_BYTES;
    struct {
        uint32_t seed;
        Py_buffer pixels;
    } *frames = PyMem_Calloc(count, sizeof *frames), *held = frames;
    bool fine = (frames || PyErr_NoMemory()) &&
                require(rows <= MOST_ROWS && (size_t)blobs.len >= count * (index_bytes + rows * row_room(shape)), "Wrong room");
    while (fine && held < frames + count &&
           (fine = PyArg_Parse(PyList_GetItem(list, held - frames), "(O&y*)", to_seed, &held->seed, &held->pixels)))
        fine = require((size_t)held++->pixels.len == rows * shape.columns * shape.pixel_bytes, "The pixels are not whole rows");
    PyThreadState *state = leave_python(blobs.len);
    uint8_t *blob = blobs.buf;
    for (size_t i = 0; fine && i < count; i++, blob += index_bytes)
        blob += pack_rows(shape, frames[i].seed, 0, rows, frames[i].pixels.buf, blob + HEADER_BYTES, blob + index_bytes);
    enter_python(state);
    while (held > frames) PyBuffer_Release(&(--held)->pixels);
    PyMem_Free(frames);
    PyBuffer_Release(&blobs);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static PyObject *is_sound(PyObject *module, PyObject *arguments) {
    uint32_t seed, first, count;
    Shape shape;
    Py_buffer band;
    if (!PyArg_ParseTuple(arguments, "O&O&IIy*", to_seed, &seed, to_shape, &shape, &first, &count, &band)) return NULL;
    PyThreadState *state = leave_python(band.len / 8); /* It is so much quicker than packing. */
    const bool sound = rows_are_sound(shape, seed, first, count, band.buf, band.len);
    enter_python(state);
    PyBuffer_Release(&band);
    return PyBool_FromLong(sound);
}

static PyObject *size_of_rows(PyObject *module, PyObject *arguments) {
    Shape shape;
    uint32_t rows;
    Py_buffer band;
    if (!PyArg_ParseTuple(arguments, "O&Iy*", to_shape, &shape, &rows, &band)) return NULL;
    size_t end = 0;
    while (rows--) end += row_size(shape, (const uint8_t *)band.buf + end, band.len - end);
    PyBuffer_Release(&band);
    return PyLong_FromSize_t(end);
}

/* It skips rows in several bands by turns, since each row's size is a miss of the cache. */
static bool unpack_bands(Shape shape, const Py_buffer *bands, size_t count, size_t skipped, size_t rows, uint8_t *pixels) {
    enum { AT_ONCE = 16 };
    for (size_t some; (some = count < AT_ONCE ? count : AT_ONCE); count -= some, bands += some) {
        size_t at[AT_ONCE] = {0}, size;
        for (size_t row = 0; row < skipped; row++)
            for (size_t i = 0; i < some; i++) {
                const uint8_t *packed = (const uint8_t *)bands[i].buf + at[i];
                if (!(size = row_size(shape, packed, bands[i].len - at[i]))) return false;
                __builtin_prefetch(packed + size);
                at[i] += size;
            }
        for (size_t i = 0; i < some; i++) {
            const uint8_t *packed = (const uint8_t *)bands[i].buf + at[i], *end = packed + (bands[i].len - at[i]);
            for (size_t row = 0; row < rows; row++, packed += size, pixels += shape.columns * shape.pixel_bytes) {
                if (!(size = row_size(shape, packed, end - packed))) return false;
                unpack_row(shape, packed, end, pixels);
            }
        }
    }
    return true;
}

static PyObject *unpack(PyObject *module, PyObject *arguments) {
    Shape shape;
    PyObject *list;
    uint32_t skipped, rows;
    Py_buffer pixels;
    if (!PyArg_ParseTuple(arguments, "O&O!IIw*", to_shape, &shape, &PyList_Type, &list, &skipped, &rows, &pixels))
        return NULL;
    const size_t count = PyList_Size(list), band_bytes = rows * shape.columns * shape.pixel_bytes;
    Py_buffer *bands = PyMem_Calloc(count, sizeof *bands);
    bool fine = bands ? require(band_bytes && pixels.len / band_bytes == count, "Wrong room") : !!PyErr_NoMemory();
    size_t held = 0;
    while (fine && held < count) {
        PyObject *band = PyList_GetItem(list, held);
        held += fine = band && !PyObject_GetBuffer(band, &bands[held], PyBUF_SIMPLE);
    }
    if (fine) {
        PyThreadState *state = leave_python(pixels.len);
        fine = unpack_bands(shape, bands, count, skipped, rows, pixels.buf);
        enter_python(state);
        require(fine, "A band lacks those rows");
    }
    while (held) PyBuffer_Release(&bands[--held]);
    PyMem_Free(bands);
    PyBuffer_Release(&pixels);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static PyObject *unpack_checked(PyObject *module, PyObject *arguments) {
    uint32_t seed, first;
    Shape shape;
    Py_buffer ends, packed, pixels;
    if (!PyArg_ParseTuple(arguments, "O&O&Iy*y*w*", to_seed, &seed, to_shape, &shape, &first, &ends, &packed, &pixels))
        return NULL;
    const size_t row_bytes = shape.columns * shape.pixel_bytes, rows = pixels.len / row_bytes;
    const uint8_t *bytes = packed.buf;
    uint32_t start = 0, stop;
    bool sound = (first + rows) * sizeof stop <= (size_t)ends.len;
    PyThreadState *state = leave_python(pixels.len);
    if (sound && first) memcpy(&start, (uint8_t *)ends.buf + (first - 1) * sizeof start, sizeof start);
    for (size_t i = 0; sound && i < rows; i++, start = stop) {
        memcpy(&stop, (uint8_t *)ends.buf + (first + i) * sizeof stop, sizeof stop);
        sound = start < stop && stop <= (size_t)packed.len &&
                rows_are_sound(shape, seed, first + i, 1, bytes + start, stop - start);
        if (sound) unpack_row(shape, bytes + start, bytes + packed.len, (uint8_t *)pixels.buf + i * row_bytes);
    }
    enter_python(state);
    PyBuffer_Release(&ends), PyBuffer_Release(&packed), PyBuffer_Release(&pixels);
    return PyBool_FromLong(sound);
}

/* If the first or last of them is not in the page cache, small blobs are all asked for at once, and whole. Each thin
 * band would otherwise wait for the disk. */
static void read_ahead(int file, const Place *places, size_t count) {
    struct iovec byte = {&(char){0}, 1};
    if (count && (preadv2(file, &byte, 1, places[0].offset, RWF_NOWAIT) < 0 ||
                  preadv2(file, &byte, 1, places[count - 1].offset, RWF_NOWAIT) < 0) && errno == EAGAIN)
        for (const Place *blob = places; blob < places + count; blob++)
            if (blob->size > 0 && blob->size < SMALL_BLOB_BYTES)
                posix_fadvise(file, blob->offset, blob->size, POSIX_FADV_WILLNEED);
}

static PyObject *read_bands(PyObject *module, PyObject *arguments) {
    const char *path;
    PyObject *list;
    Shape shape;
    uint32_t first, rows;
    Py_buffer sizes, bands;
    if (!PyArg_ParseTuple(arguments, "yO!O&IIw*w*", &path, &PyList_Type, &list, to_shape, &shape, &first, &rows, &sizes,
                          &bands))
        return NULL;
    const size_t count = PyList_Size(list);
    Place *places = PyMem_Calloc(count, sizeof *places);
    bool fine = (places || PyErr_NoMemory()) &&
                require((uint64_t)first + rows <= MOST_ROWS, "No frame has those rows") &&
                require((size_t)sizes.len == 4 * count, "Wrong room") &&
                require((size_t)bands.len >= count * rows * row_room(shape), "Wrong room");
    for (size_t i = 0; fine && i < count; i++) {
        PyObject *item = PyList_GetItem(list, i);
        fine = item && PyArg_Parse(item, "(O&LL)", to_seed, &places[i].seed, &places[i].offset, &places[i].size);
    }
    if (fine) {
        Py_BEGIN_ALLOW_THREADS;
        const int file = open(path, O_RDONLY | O_CLOEXEC);
        if (file >= 0) read_ahead(file, places, count);
        for (size_t i = 0, end = 0; i < count; i++) {
            uint8_t *band = (uint8_t *)bands.buf + end;
            const uint32_t size = file < 0 ? 0 : read_band(file, places[i], shape, first, rows, band);
            memcpy((uint8_t *)sizes.buf + i * sizeof size, &size, sizeof size);
            end += size;
        }
        if (file >= 0) close(file);
        Py_END_ALLOW_THREADS;
    }
    PyMem_Free(places);
    PyBuffer_Release(&sizes), PyBuffer_Release(&bands);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static int to_strip(PyObject *fields, void *result) {
    Strip *strip = result;
    int rows, columns;
    const char *weights;
    Py_ssize_t size;
    if (!PyArg_Parse(fields, "(iifIy#)", &rows, &columns, &strip->step, &strip->weight_bits, &weights, &size)) return 0;
    const bool fits = rows > 0 && columns > 0 && columns <= UINT16_MAX && size == sizeof strip->weights &&
                      strip->weight_bits > 0 && strip->weight_bits < 32;
    if (fits) strip->rows = rows, strip->columns = columns, memcpy(strip->weights, weights, size);
    return require(fits, "No strip has that shape");
}

static bool holds(const Py_buffer *buffer, size_t count, size_t item_bytes) {
    return require((size_t)buffer->len == count * item_bytes && (uintptr_t)buffer->buf % item_bytes == 0, "Wrong room");
}

static void *new_scratch(const Strip *strip) {
    return PyMem_Calloc(1, strip_scratch_bytes(strip->columns)) ?: PyErr_NoMemory();
}

static PyObject *pack_strip(PyObject *module, PyObject *arguments) {
    Strip strip;
    Py_buffer pixels, spans, planes;
    if (!PyArg_ParseTuple(arguments, "O&y*w*w*", to_strip, &strip, &pixels, &spans, &planes)) return NULL;
    size_t count = strip.rows * strip.columns;
    const bool fits = holds(&pixels, count, sizeof(float)) && holds(&spans, 2 * strip.rows, sizeof(uint16_t)) &&
                      holds(&planes, MOST_PLANES * count, 1);
    void *scratch = fits ? new_scratch(&strip) : NULL;
    int used = 0;
    if (scratch) {
        PyThreadState *state = leave_python(pixels.len);
        used = to_residuals(&strip, pixels.buf, spans.buf, planes.buf, &count, scratch);
        enter_python(state);
        require(used, "The pixels are not multiples of the step");
    }
    PyMem_Free(scratch);
    PyBuffer_Release(&pixels), PyBuffer_Release(&spans), PyBuffer_Release(&planes);
    return used ? Py_BuildValue("in", used, (Py_ssize_t)count) : NULL;
}

static PyObject *unpack_strip(PyObject *module, PyObject *arguments) {
    Strip strip;
    Py_buffer packed, pixels;
    int swapped, has_estimate;
    if (!PyArg_ParseTuple(arguments, "O&w*pw*p", to_strip, &strip, &packed, &swapped, &pixels, &has_estimate))
        return NULL;
    strip.on_estimate = has_estimate;
    void *scratch = holds(&pixels, strip.rows * strip.columns, sizeof(float)) ? new_scratch(&strip) : NULL;
    bool fine = false;
    if (scratch) {
        PyThreadState *state = leave_python(pixels.len);
        fine = from_residuals(&strip, packed.buf, packed.len, swapped, pixels.buf, scratch);
        enter_python(state);
        require(fine, "The residuals do not fit their spans");
    }
    PyMem_Free(scratch);
    PyBuffer_Release(&packed), PyBuffer_Release(&pixels);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static PyObject *inflate(PyObject *module, PyObject *arguments) {
    Py_buffer blocks, out;
    uint32_t block_bytes, pixel_bytes;
    unsigned long lz4;
    if (!PyArg_ParseTuple(arguments, "ky*IIw*", &lz4, &blocks, &block_bytes, &pixel_bytes, &out)) return NULL;
    uint8_t *scratch = PyMem_Malloc(block_bytes < out.len ? block_bytes : out.len);
    bool fine = (scratch || PyErr_NoMemory()) &&
                require(pixel_bytes <= 2 || pixel_bytes == 4, "No pixel has that size");
    if (fine) {
        PyThreadState *state = leave_python(out.len);
        fine = inflate_blocks((Lz4)lz4, blocks.buf, blocks.len, block_bytes, pixel_bytes, scratch, out.buf, out.len);
        enter_python(state);
        require(fine, "its blocks are damaged or too few");
    }
    PyMem_Free(scratch);
    PyBuffer_Release(&blocks), PyBuffer_Release(&out);
    return fine ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"use", use, METH_O},
    {"room", room, METH_O},
    {"pack", pack, METH_VARARGS},
    {"pack_frames", pack_frames, METH_VARARGS},
    {"is_sound", is_sound, METH_VARARGS},
    {"size_of_rows", size_of_rows, METH_VARARGS},
    {"unpack", unpack, METH_VARARGS},
    {"unpack_checked", unpack_checked, METH_VARARGS},
    {"read_bands", read_bands, METH_VARARGS},
    {"to_residuals", pack_strip, METH_VARARGS},
    {"from_residuals", unpack_strip, METH_VARARGS},
    {"inflate", inflate, METH_VARARGS},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.blobs._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    prepare_rows();
    return PyModule_Create(&definition);
}
