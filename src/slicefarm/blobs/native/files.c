#include <string.h>
#include <unistd.h>

#include "rows.h"

/* As blobs/format.py lays out a blob's start. */
enum { COUNT_AT = 4, HEADER_BYTES = 16, END_BYTES = 4, INDEX_CHECKSUM_BYTES = 8 };

static uint32_t number_at(const uint8_t *bytes) {
    uint32_t number;
    memcpy(&number, bytes, sizeof number);
    return number;
}

size_t read_band(int file, Place blob, Shape shape, uint32_t first, uint32_t count, uint8_t *band) {
    uint8_t index[HEADER_BYTES + END_BYTES * MOST_ROWS];
    const ssize_t needed = HEADER_BYTES + END_BYTES * (first + count);
    if (blob.size < needed || pread(file, index, needed, blob.offset) != needed) return 0;
    const int64_t rows_at = HEADER_BYTES + END_BYTES * (int64_t)number_at(index + COUNT_AT) + INDEX_CHECKSUM_BYTES;
    const int64_t start = first ? number_at(index + HEADER_BYTES + END_BYTES * (first - 1)) : 0;
    const int64_t size = number_at(index + needed - END_BYTES) - start;
    if (size <= 0 || (size_t)size > count * row_room(shape) || rows_at + start + size > blob.size) return 0;
    if (pread(file, band, size, blob.offset + rows_at + start) != size) return 0;
    return rows_are_sound(shape, blob.seed, first, count, band, size) ? size : 0;
}
