/* Moves whole bodies to and from a socket, perhaps through OpenSSL, which takes one record of 16 kB a call.
 *
 * It is typed in _native.pyi. All of TLS is OpenSSL's. Python gives the addresses of its functions, so that building
 * needs no headers.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <limits.h>
#include <poll.h>
#include <stdbool.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { SSL_ERROR_WANT_READ = 2, SSL_ERROR_ZERO_RETURN = 6 };
/* Records pass through OpenSSL one by one, so that its buffers stay small and in the cache. */
enum { RECORD_BYTES = 1 << 14, SEALED_RECORD_BYTES = RECORD_BYTES + 2048 + 5 };
/* So much crosses in one system call, and still stays in a core's own cache. */
enum { SCRATCH_BYTES = 288 << 10 };
/* Less than this is done sooner than the GIL comes back. */
enum { LONG_WORK_BYTES = 1 << 17 };
/* After so much, the event loop's other connections have a turn. */
enum { TURN_BYTES = 6 << 20 };
/* A receiver sleeps until so much has come. Waking for each packet costs more than its bytes do. */
enum { WAKING_BYTES = 1 << 20 };
typedef enum { DRY, FULL, ENDED } Outcome;

/* The fields are those of `Session.addresses` in openssl.py. Without TLS they are all NULL. */
typedef struct {
    void *ssl, *incoming, *outgoing;
    int (*ssl_read)(void *ssl, void *bytes, int size);
    int (*ssl_write)(void *ssl, void *bytes, int size);
    int (*ssl_get_error)(void *ssl, int result);
    int (*bio_read)(void *bio, void *bytes, int size);
    int (*bio_write)(void *bio, void *bytes, int size);
    void (*clear_errors)(void);
} Session;

/* One call's work. The functions that take it return 0 or an errno. */
typedef struct {
    Session tls;
    int socket, wait_ms;
    int64_t until_ms;
    size_t moved;
} Move;

typedef struct {
    struct iovec *next, *end;
} Pieces;

static _Thread_local char scratch[SCRATCH_BYTES];

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

static int64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static PyThreadState *begin(Move *move, size_t size) {
    if (move->wait_ms) move->until_ms = now_ms() + move->wait_ms;
    return move->wait_ms || size >= LONG_WORK_BYTES ? PyEval_SaveThread() : NULL;
}

static void end(const Move *move, PyThreadState *state, int error) {
    if (error && move->tls.ssl) move->tls.clear_errors();
    if (state) PyEval_RestoreThread(state);
    errno = error;
}

static bool is_over(const Move *move) { return move->wait_ms ? now_ms() >= move->until_ms : move->moved >= TURN_BYTES; }

/* False if there is no time left for it. */
static bool wait_for(const Move *move, short event) {
    const int left_ms = move->wait_ms ? move->until_ms - now_ms() : 0;
    if (left_ms > 0) poll(&(struct pollfd){move->socket, event}, 1, left_ms);
    return left_ms > 0;
}

/* The end of a body may have left the kernel already, and wait in the session for the rest of its record. */
static int waking_for(size_t lacking) { return lacking > RECORD_BYTES ? least(lacking - RECORD_BYTES, WAKING_BYTES) : 1; }

static bool wait_for_bytes(const Move *move, size_t lacking) {
    const int wanted = move->wait_ms ? waking_for(lacking) : 1, usual = 1;
    if (wanted > usual) setsockopt(move->socket, SOL_SOCKET, SO_RCVLOWAT, &wanted, sizeof wanted);
    const bool has_waited = wait_for(move, POLLIN);
    if (wanted > usual) setsockopt(move->socket, SOL_SOCKET, SO_RCVLOWAT, &usual, sizeof usual);
    return has_waited;
}

static bool has_failed(ssize_t result) { return result < 0 && errno != EAGAIN && errno != EINTR; }

/* Decrypts what the session holds, and then these bytes. What does not fit waits in the session. */
static int unseal(Move *move, char *sealed, size_t size, struct iovec room, Outcome *outcome) {
    const Session *tls = &move->tls;
    while (move->moved < room.iov_len) {
        char *to = (char *)room.iov_base + move->moved;
        const int count = tls->ssl_read(tls->ssl, to, least(room.iov_len - move->moved, RECORD_BYTES));
        if (count > 0) {
            move->moved += count;
            continue;
        }
        const int reason = tls->ssl_get_error(tls->ssl, count);
        if (reason == SSL_ERROR_ZERO_RETURN) return *outcome = ENDED, 0;
        if (reason != SSL_ERROR_WANT_READ) return EPROTO;
        if (!size) return 0;
        const int fed = tls->bio_write(tls->incoming, sealed, least(size, 2 * SEALED_RECORD_BYTES));
        if (fed <= 0) return ENOMEM;
        sealed += fed, size -= fed;
    }
    return size && tls->bio_write(tls->incoming, sealed, size) <= 0 ? ENOMEM : 0;
}

static int fill(Move *move, struct iovec room, Outcome *outcome) {
    const bool is_secure = move->tls.ssl;
    if (is_secure) move->tls.clear_errors(); /* Another connection's would pass for this one's. */
    int error = is_secure ? unseal(move, NULL, 0, room, outcome) : 0;
    for (bool is_drained = false; !error && *outcome == DRY;) {
        const size_t lacking = room.iov_len - move->moved;
        if (!lacking) return *outcome = FULL, 0;
        if (is_drained ? !wait_for_bytes(move, lacking) : move->moved && is_over(move)) break;
        const size_t wanted = is_secure ? least(SCRATCH_BYTES, lacking + SEALED_RECORD_BYTES) : lacking;
        char *to = is_secure ? scratch : (char *)room.iov_base + move->moved;
        const ssize_t received = recv(move->socket, to, wanted, MSG_DONTWAIT);
        is_drained = received < (ssize_t)wanted;
        if (has_failed(received)) error = errno;
        else if (!received) *outcome = ENDED;
        else if (received > 0 && is_secure) error = unseal(move, to, received, room, outcome);
        else if (received > 0) move->moved += received;
    }
    return error;
}

/* It also passes over empty pieces. */
static void skip(Pieces *pieces, size_t size) {
    for (; pieces->next < pieces->end && size >= pieces->next->iov_len; pieces->next++) size -= pieces->next->iov_len;
    if (size) pieces->next->iov_base = (char *)pieces->next->iov_base + size, pieces->next->iov_len -= size;
}

/* It stops early only if the socket stays full. */
static int pour(Move *move, Pieces *pieces, size_t *poured) {
    for (skip(pieces, 0); pieces->next < pieces->end;) {
        const struct msghdr message = {.msg_iov = pieces->next, .msg_iovlen = least(pieces->end - pieces->next, IOV_MAX)};
        const ssize_t sent = sendmsg(move->socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (has_failed(sent)) return errno;
        if (sent > 0) skip(pieces, sent), *poured += sent;
        if (pieces->next < message.msg_iov + message.msg_iovlen && !wait_for(move, POLLOUT)) break;
    }
    return 0;
}

/* Small pieces are joined in `spare`, so that they share a record. */
static struct iovec next_record(Pieces *pieces, char *spare) {
    struct iovec record = {pieces->next->iov_base, least(pieces->next->iov_len, RECORD_BYTES)};
    if (record.iov_len == RECORD_BYTES || pieces->next + 1 == pieces->end) return skip(pieces, record.iov_len), record;
    for (record = (struct iovec){spare}; record.iov_len < RECORD_BYTES && pieces->next < pieces->end;) {
        const size_t size = least(pieces->next->iov_len, RECORD_BYTES - record.iov_len);
        memcpy(spare + record.iov_len, pieces->next->iov_base, size);
        skip(pieces, size), record.iov_len += size;
    }
    return record;
}

/* Both before and after, `sealed` is what has been encrypted and has yet to go. */
static int seal_and_pour(Move *move, Pieces *pieces, struct iovec *sealed) {
    const Session *tls = &move->tls;
    char spare[RECORD_BYTES];
    for (;;) {
        Pieces unsent = {sealed, sealed + 1};
        const int error = pour(move, &unsent, &(size_t){0});
        if (error || unsent.next < unsent.end) return error;
        *sealed = (struct iovec){scratch};
        if (pieces->next == pieces->end || (move->moved && is_over(move))) return 0;
        while (pieces->next < pieces->end && sealed->iov_len + 2 * SEALED_RECORD_BYTES <= SCRATCH_BYTES) {
            const struct iovec record = next_record(pieces, spare);
            if (tls->ssl_write(tls->ssl, record.iov_base, record.iov_len) != (int)record.iov_len) return EPROTO;
            const int drawn = tls->bio_read(tls->outgoing, scratch + sealed->iov_len, SCRATCH_BYTES - sealed->iov_len);
            if (drawn <= 0) return EPROTO;
            move->moved += record.iov_len, sealed->iov_len += drawn;
        }
    }
}

static int to_session(PyObject *addresses, void *session) {
    if (PyBytes_Check(addresses) && (!PyBytes_Size(addresses) || PyBytes_Size(addresses) == sizeof(Session)))
        return !!memcpy(session, PyBytes_AsString(addresses), PyBytes_Size(addresses));
    PyErr_SetString(PyExc_ValueError, "These are not the addresses of a session");
    return 0;
}

static PyObject *receive(PyObject *module, PyObject *arguments) {
    Move move = {0};
    Py_buffer room;
    if (!PyArg_ParseTuple(arguments, "O&iw*i", to_session, &move.tls, &move.socket, &room, &move.wait_ms)) return NULL;
    Outcome outcome = DRY;
    PyThreadState *state = begin(&move, room.len);
    const int error = fill(&move, (struct iovec){room.buf, room.len}, &outcome);
    end(&move, state, error);
    /* What came before an error may be a whole answer. */
    PyObject *result = error && !move.moved ? PyErr_SetFromErrno(PyExc_OSError)
                                            : Py_BuildValue("ni", (Py_ssize_t)move.moved, error ? ENDED : outcome);
    PyBuffer_Release(&room);
    return result;
}

static PyObject *send_pieces(PyObject *module, PyObject *arguments) {
    Move move = {0};
    struct iovec sealed;
    PyObject *list, *result = NULL;
    Py_ssize_t last, size = 0, held = 0;
    if (!PyArg_ParseTuple(arguments, "O&iy#O!ni", to_session, &move.tls, &move.socket, &sealed.iov_base, &sealed.iov_len,
                          &PyList_Type, &list, &last, &move.wait_ms))
        return NULL;
    const Py_ssize_t count = PyList_Size(list);
    Py_buffer *views = PyMem_Calloc(count, sizeof *views + sizeof(struct iovec));
    if (!views) return PyErr_NoMemory();
    Pieces pieces = {(struct iovec *)(views + count), (struct iovec *)(views + count)};
    for (; held < count && !PyObject_GetBuffer(PyList_GetItem(list, held), &views[held], PyBUF_SIMPLE); held++)
        *pieces.end++ = (struct iovec){views[held].buf, views[held].len}, size += views[held].len;
    if (held == count && (last < 0 || last > size)) {
        PyErr_SetString(PyExc_ValueError, "The pieces have fewer bytes");
    } else if (held == count) {
        skip(&pieces, size - last);
        PyThreadState *state = begin(&move, last);
        const int error = move.tls.ssl ? seal_and_pour(&move, &pieces, &sealed) : pour(&move, &pieces, &move.moved);
        end(&move, state, error);
        result = error ? PyErr_SetFromErrno(PyExc_OSError)
                       : Py_BuildValue("ny#", (Py_ssize_t)move.moved, sealed.iov_base, (Py_ssize_t)sealed.iov_len);
    }
    while (held) PyBuffer_Release(&views[--held]);
    PyMem_Free(views);
    return result;
}

static PyObject *size_of(PyObject *module, PyObject *list) {
    Py_ssize_t size = 0, count = PyList_Size(list);
    if (count < 0) return NULL;
    for (Py_buffer view; count--; PyBuffer_Release(&view)) {
        if (PyObject_GetBuffer(PyList_GetItem(list, count), &view, PyBUF_SIMPLE)) return NULL;
        size += view.len;
    }
    return PyLong_FromSsize_t(size);
}

static PyObject *waking_bytes(PyObject *module, PyObject *number) {
    const size_t lacking = PyLong_AsSize_t(number);
    return PyErr_Occurred() ? NULL : PyLong_FromLong(waking_for(lacking));
}

static PyMethodDef methods[] = {
    {"receive", receive, METH_VARARGS},
    {"send", send_pieces, METH_VARARGS},
    {"size_of", size_of, METH_O},
    {"waking_bytes", waking_bytes, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "slicefarm.net._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, FULL) || PyModule_AddIntMacro(module, ENDED))) Py_CLEAR(module);
    return module;
}
