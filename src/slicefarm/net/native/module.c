/* Moves whole bodies between a socket and OpenSSL, which takes one record of 16 kB a call. It is typed in _native.pyi.
 *
 * All of TLS is OpenSSL's. Python gives the addresses of its functions, so that building needs no headers.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <stdbool.h>
#include <string.h>
#include <sys/socket.h>

enum { SSL_ERROR_WANT_READ = 2, SSL_ERROR_ZERO_RETURN = 6 };
/* Records pass through OpenSSL one by one, so that its buffers stay small and in the cache. */
enum { RECORD_BYTES = 1 << 14, SEALED_RECORD_BYTES = RECORD_BYTES + 2048 + 5 };
/* Less than this is done sooner than the GIL comes back. */
enum { LONG_WORK_BYTES = 1 << 17 };
/* After so much, the event loop's other connections have a turn. */
enum { TURN_BYTES = 2 << 20 };
typedef enum { DRY, FULL, ENDED } Outcome;

/* The fields are those of `Session.addresses` in openssl.py. */
typedef struct {
    void *ssl, *incoming, *outgoing;
    int (*ssl_read)(void *ssl, void *bytes, int size);
    int (*ssl_write)(void *ssl, void *bytes, int size);
    int (*ssl_get_error)(void *ssl, int result);
    int (*bio_read)(void *bio, void *bytes, int size);
    int (*bio_write)(void *bio, void *bytes, int size);
    void (*clear_errors)(void);
} Session;

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

static int to_session(PyObject *addresses, void *session) {
    if (PyBytes_Check(addresses) && PyBytes_Size(addresses) == sizeof(Session))
        return !!memcpy(session, PyBytes_AsString(addresses), sizeof(Session));
    PyErr_SetString(PyExc_ValueError, "These are not the addresses of a session");
    return 0;
}

/* Returns 0 or an errno. What has left the socket and does not fit waits in the session. */
static int fill(const Session *tls, int socket, Py_buffer *scratch, Py_buffer *room, size_t *filled, Outcome *outcome) {
    char *sealed = scratch->buf;
    size_t waiting = 0;
    for (bool is_drained = false; *filled < (size_t)room->len;) {
        const int count = tls->ssl_read(tls->ssl, (char *)room->buf + *filled, least(room->len - *filled, RECORD_BYTES));
        if (count > 0) {
            *filled += count;
            continue;
        }
        const int reason = tls->ssl_get_error(tls->ssl, count);
        if (reason == SSL_ERROR_ZERO_RETURN) return *outcome = ENDED, 0;
        if (reason != SSL_ERROR_WANT_READ) return EPROTO;
        if (!waiting) {
            if (is_drained || *filled >= TURN_BYTES) return *outcome = DRY, 0;
            const size_t wanted = least(scratch->len, room->len - *filled + SEALED_RECORD_BYTES);
            const ssize_t received = recv(socket, sealed = scratch->buf, wanted, MSG_DONTWAIT);
            if (received < 0 && errno != EAGAIN && errno != EINTR) return errno;
            if (received <= 0) return *outcome = received ? DRY : ENDED, 0;
            waiting = received, is_drained = waiting < wanted;
        }
        const int fed = tls->bio_write(tls->incoming, sealed, least(waiting, 2 * SEALED_RECORD_BYTES));
        if (fed <= 0) return ENOMEM;
        sealed += fed, waiting -= fed;
    }
    *outcome = FULL;
    return waiting && tls->bio_write(tls->incoming, sealed, waiting) <= 0 ? ENOMEM : 0;
}

static PyObject *failure(const Session *tls, int error) {
    tls->clear_errors();
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *receive(PyObject *module, PyObject *arguments) {
    Session tls;
    int socket;
    Py_buffer scratch, room;
    if (!PyArg_ParseTuple(arguments, "O&iw*w*", to_session, &tls, &socket, &scratch, &room)) return NULL;
    size_t filled = 0;
    Outcome outcome = ENDED;
    PyThreadState *state = room.len >= LONG_WORK_BYTES ? PyEval_SaveThread() : NULL;
    tls.clear_errors(); /* Another connection's would pass for this one's. */
    const int error = fill(&tls, socket, &scratch, &room, &filled, &outcome);
    if (error) tls.clear_errors();
    if (state) PyEval_RestoreThread(state);
    PyBuffer_Release(&scratch), PyBuffer_Release(&room);
    /* What came before an error may be a whole answer. */
    return error && !filled ? failure(&tls, error) : Py_BuildValue("ni", (Py_ssize_t)filled, outcome);
}

/* Returns 0 or an errno. It stops when the socket is full, and `unsent` is then what is sealed and has yet to go. */
static int pour(const Session *tls, int socket, Py_buffer *scratch, Py_buffer *bytes, size_t *taken, struct iovec *unsent) {
    char *sealed = scratch->buf;
    while (*taken < (size_t)bytes->len && !unsent->iov_len) {
        size_t size = 0;
        do {
            const int count = tls->ssl_write(tls->ssl, (char *)bytes->buf + *taken, least(bytes->len - *taken, RECORD_BYTES));
            const int drawn = count > 0 ? tls->bio_read(tls->outgoing, sealed + size, scratch->len - size) : 0;
            if (drawn <= 0) return EPROTO;
            *taken += count, size += drawn;
        } while (*taken < (size_t)bytes->len && size + 2 * SEALED_RECORD_BYTES <= (size_t)scratch->len);
        ssize_t sent = send(socket, sealed, size, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0 && errno != EAGAIN && errno != EINTR) return errno;
        if (sent < 0) sent = 0;
        *unsent = (struct iovec){sealed + sent, size - sent};
    }
    return 0;
}

static PyObject *send_bytes(PyObject *module, PyObject *arguments) {
    Session tls;
    int socket;
    Py_buffer scratch, bytes;
    if (!PyArg_ParseTuple(arguments, "O&iw*y*", to_session, &tls, &socket, &scratch, &bytes)) return NULL;
    size_t taken = 0;
    struct iovec unsent = {scratch.buf, 0};
    PyThreadState *state = bytes.len >= LONG_WORK_BYTES ? PyEval_SaveThread() : NULL;
    const int error = pour(&tls, socket, &scratch, &bytes, &taken, &unsent);
    if (state) PyEval_RestoreThread(state);
    PyObject *result = error ? failure(&tls, error)
                             : Py_BuildValue("ny#", (Py_ssize_t)taken, unsent.iov_base, (Py_ssize_t)unsent.iov_len);
    PyBuffer_Release(&scratch), PyBuffer_Release(&bytes);
    return result;
}

static PyMethodDef methods[] = {{"receive", receive, METH_VARARGS}, {"send", send_bytes, METH_VARARGS}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.net._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, FULL) || PyModule_AddIntMacro(module, ENDED))) Py_CLEAR(module);
    return module;
}
