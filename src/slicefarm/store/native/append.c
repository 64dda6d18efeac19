#define _GNU_SOURCE
#include "append.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { PAGE = 4096, TMPFS_MAGIC = 0x01021994 };
/* A huge blob goes to the disk in such steps, or other writes would queue behind all of it. */
enum { WRITE_BYTES = 16 << 20 };

/* The whole pages of a piece that can go to the disk from where they are, if the piece is written at `position`. */
static struct iovec in_place(struct iovec piece, size_t position) {
    const size_t head = -position % PAGE;
    if (((uintptr_t)piece.iov_base - position) % PAGE || piece.iov_len < head + PAGE) return (struct iovec){0};
    return (struct iovec){(char *)piece.iov_base + head, (piece.iov_len - head) / PAGE * PAGE};
}

/* Direct writes need whole pages, so all else is copied to `spare`. Returns how many runs of pages there are. */
static size_t to_pages(const struct iovec *pieces, size_t count, char *spare, struct iovec *runs) {
    size_t used = 0, position = 0;
    char *run = spare;
    for (size_t i = 0; i < count; position += pieces[i++].iov_len) {
        char *from = pieces[i].iov_base, *end = from + pieces[i].iov_len;
        const struct iovec pages = in_place(pieces[i], position);
        if (pages.iov_len) {
            spare = mempcpy(spare, from, (char *)pages.iov_base - from);
            runs[used++] = (struct iovec){run, spare - run};
            runs[used++] = pages;
            run = spare, from = (char *)pages.iov_base + pages.iov_len;
        }
        spare = mempcpy(spare, from, end - from);
    }
    memset(spare, 0, -position % PAGE);
    runs[used++] = (struct iovec){run, spare - run + -position % PAGE};
    return used;
}

static int write_all(int file, struct iovec *runs, size_t count, off_t offset) {
    while (count) {
        size_t taken = 1, size = runs->iov_len;
        while (taken < count && taken < IOV_MAX && (size += runs[taken].iov_len) <= WRITE_BYTES) taken++;
        ssize_t written = runs->iov_len > WRITE_BYTES ? pwrite(file, runs->iov_base, WRITE_BYTES, offset)
                                                      : pwritev(file, runs, taken, offset);
        if (written < 0) return errno;
        offset += written;
        for (; count && (size_t)written >= runs->iov_len; count--) written -= runs++->iov_len;
        if (count) runs->iov_base = (char *)runs->iov_base + written, runs->iov_len -= written;
    }
    return 0;
}

/* The page cache takes pieces as they are. */
static int write_pieces(int pack, const struct iovec *pieces, size_t count, off_t offset) {
    static const char zeros[PAGE];
    struct iovec *runs = malloc((count + 1) * sizeof *runs);
    if (!runs) return ENOMEM;
    size_t size = 0;
    for (size_t i = 0; i < count; i++) size += (runs[i] = pieces[i]).iov_len;
    runs[count] = (struct iovec){(void *)zeros, -size % PAGE};
    const int error = write_all(pack, runs, count + 1, offset);
    free(runs);
    return error;
}

static int write_pages(int pack, const struct iovec *pieces, size_t count, off_t offset) {
    size_t position = 0, copied = 0;
    for (size_t i = 0; i < count; position += pieces[i++].iov_len)
        copied += pieces[i].iov_len - in_place(pieces[i], position).iov_len;
    const size_t runs_bytes = (2 * count + 1) * sizeof(struct iovec);
    struct iovec *runs = malloc(runs_bytes + copied + 2 * PAGE);
    if (!runs) return ENOMEM;
    char *spare = (char *)runs + runs_bytes;
    const int error = write_all(pack, runs, to_pages(pieces, count, spare + -(uintptr_t)spare % PAGE, runs), offset);
    free(runs);
    return error;
}

static int write_and_sync(int pack, const struct iovec *pieces, size_t count, off_t offset, bool direct) {
    for (size_t first = 0, i = 0; i <= count; i++) {
        if (i < count && pieces[i].iov_base != JUMP) continue;
        const int error = i > first ? (direct ? write_pages : write_pieces)(pack, pieces + first, i - first, offset) : 0;
        if (error) return error;
        if (i < count) first = i + 1, offset = pieces[i].iov_len;
    }
    struct stat status;
    if (fdatasync(pack) || fstat(pack, &status)) return errno;
    return status.st_nlink ? 0 : ENOENT;
}

int append(const char *pack_path, const struct iovec *pieces, size_t count, off_t offset, const char *index_path,
           struct iovec lines, off_t lines_offset, bool direct) {
    /* A descriptor of its own makes sure that this append hears of every error that could concern it. */
    const int pack = open(pack_path, O_WRONLY | O_CLOEXEC);
    if (pack < 0) return errno;
    /* A file system that refuses this uses the page cache. One in memory agrees, and copies all the same. */
    struct statfs system;
    direct = direct && !fstatfs(pack, &system) && system.f_type != TMPFS_MAGIC && !fcntl(pack, F_SETFL, O_DIRECT);
    const int index = open(index_path, O_WRONLY | O_CLOEXEC);
    int error = index < 0 ? errno : write_and_sync(pack, pieces, count, offset, direct);
    /* Sectors may be larger than a page. That shows only now. */
    if (error == EINVAL && direct && !fcntl(pack, F_SETFL, 0)) error = write_and_sync(pack, pieces, count, offset, false);
    if (!error) error = write_all(index, &lines, 1, lines_offset);
    if (index >= 0) close(index);
    close(pack);
    return error;
}
