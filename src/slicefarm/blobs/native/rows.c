#include <string.h>
#include <unistd.h>

#include "kernels.h"

static const RowKernels *kernels = &portable_rows;

bool use_kernels(const char *name) {
    const RowKernels *found = strcmp(name, "portable") ? NULL : &portable_rows;
#ifdef __x86_64__
    if (!strcmp(name, "avx2") && __builtin_cpu_supports("avx2")) found = &avx2_rows;
    if (!strcmp(name, "avx512") && __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("vpclmulqdq"))
        found = &avx512_rows;
#endif
    if (found) kernels = found;
    return found;
}

void prepare_rows(void) {
    prepare_crc_table();
#ifdef __x86_64__
    prepare_avx512_rows();
#endif
    if (!use_kernels("avx512")) use_kernels("avx2");
}

static size_t planes_in(Shape shape) { return shape.pixel_bytes == 4 ? 2 : 1; }

static uint32_t number_at(const uint8_t *bytes) {
    uint32_t number;
    memcpy(&number, bytes, sizeof number);
    return number;
}

uint32_t crc32c(uint32_t crc, const void *data, size_t size) { return ~kernels->crc(~crc, data, size); }

static uint32_t checksum(uint32_t seed, uint32_t row, const uint8_t *packed, size_t size) {
    return crc32c(seed + row, packed + CHECKSUM_BYTES, size - CHECKSUM_BYTES);
}

size_t row_room(Shape shape) {
    const size_t plane_bytes = PLANE_HEADER_BYTES + groups_in(shape.columns) * (1 + GROUP_BYTES);
    return CHECKSUM_BYTES + planes_in(shape) * plane_bytes;
}

size_t pack_row(Shape shape, uint32_t seed, uint32_t row, const uint8_t *pixels, uint8_t *packed) {
    const uint8_t *end = kernels->pack(shape, pixels, packed + CHECKSUM_BYTES);
    const uint32_t crc = checksum(seed, row, packed, end - packed);
    memcpy(packed, &crc, sizeof crc);
    return end - packed;
}

size_t row_size(Shape shape, const uint8_t *packed, size_t available) {
    const size_t groups = groups_in(shape.columns);
    size_t size = CHECKSUM_BYTES;
    for (size_t plane = 0; plane < planes_in(shape); plane++) {
        if (size + PLANE_HEADER_BYTES + groups > available || packed[size] > 15) return 0;
        const uint8_t *widths = packed + size + PLANE_HEADER_BYTES;
        uint32_t total = 0;
        uint8_t widest = 0;
        for (size_t g = 0; g < groups; g++) {
            total += widths[g];
            widest = widths[g] > widest ? widths[g] : widest;
        }
        if (widest > 16) return 0;
        size += PLANE_HEADER_BYTES + groups + total * EIGHTS - widths[groups - 1] * absent_eights(shape.columns);
    }
    return size <= available ? size : 0;
}

bool rows_are_sound(Shape shape, uint32_t seed, uint32_t first, uint32_t count, const uint8_t *packed, size_t left) {
    for (uint32_t row = first; row - first < count; row++) {
        const size_t size = row_size(shape, packed, left);
        if (!size) return false;
        const uint32_t crc = checksum(seed, row, packed, size);
        if (memcmp(packed, &crc, sizeof crc)) return false;
        packed += size, left -= size;
    }
    return !left;
}

void unpack_row(Shape shape, const uint8_t *packed, const uint8_t *end, uint8_t *pixels) {
    kernels->unpack(shape, packed + CHECKSUM_BYTES, end, pixels);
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
