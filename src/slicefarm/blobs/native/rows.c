#include "rows.h"

#include <string.h>
#include <unistd.h>

#define INLINE static inline __attribute__((always_inline))

/* Bits are moved eight bytes at a time, so up to OVERRUN bytes past a group's end are touched. */
enum { GROUP = 32, EIGHTS = GROUP / 8, OVERRUN = 8, PLANE_HEADER_BYTES = 3 };

typedef uint16_t U16 __attribute__((vector_size(16)));
typedef uint32_t U32 __attribute__((vector_size(16)));
typedef uint64_t U64 __attribute__((vector_size(16)));
typedef int16_t I16 __attribute__((vector_size(16)));

#ifdef __clang__
#define SHUFFLE(eight, ...) __builtin_shufflevector(eight, eight, __VA_ARGS__)
#else
#define SHUFFLE(eight, ...) __builtin_shuffle(eight, (U16){__VA_ARGS__})
#endif

INLINE uint64_t load(const uint8_t *from) {
    uint64_t word;
    memcpy(&word, from, sizeof word);
    return word;
}

INLINE void store(uint8_t *to, uint64_t word) { memcpy(to, &word, sizeof word); }
INLINE size_t groups_in(size_t columns) { return (columns + GROUP - 1) / GROUP; }
INLINE size_t planes_in(Shape shape) { return shape.pixel_bytes == 4 ? 2 : 1; }

static uint32_t crc_table[256];

static uint32_t crc_by_table(uint32_t crc, const uint8_t *data, size_t size) {
    while (size--) crc = crc >> 8 ^ crc_table[(crc ^ *data++) & 255];
    return crc;
}

#ifdef __x86_64__
__attribute__((target("sse4.2"))) static uint32_t crc_by_instruction(uint32_t crc, const uint8_t *data, size_t size) {
    uint64_t wide = crc;
    for (size_t at = 0; at < size; at += 8) wide = __builtin_ia32_crc32di(wide, load(data + at));
    return wide;
}
#define CRC_BY_WORDS (__builtin_cpu_supports("sse4.2") ? crc_by_instruction : crc_by_table)
#else
#define CRC_BY_WORDS crc_by_table
#endif

void prepare_checksums(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0x82F63B78u;
        crc_table[byte] = crc;
    }
}

uint32_t crc32c(uint32_t crc, const void *data, size_t size) {
    const size_t whole = size / 8 * 8;
    return ~crc_by_table(CRC_BY_WORDS(~crc, data, whole), (const uint8_t *)data + whole, size - whole);
}

static uint32_t checksum(uint32_t seed, uint32_t row, const uint8_t *packed, size_t size) {
    return crc32c(seed + row, packed + CHECKSUM_BYTES, size - CHECKSUM_BYTES);
}

INLINE U16 eight_at(const uint16_t *values) {
    U16 eight;
    memcpy(&eight, values, sizeof eight);
    return eight;
}

INLINE uint16_t value_at(const uint8_t *pixels, size_t column, size_t pixel_bytes) {
    uint16_t value;
    if (pixel_bytes == 1) return pixels[column];
    memcpy(&value, pixels + column * pixel_bytes, sizeof value);
    return value;
}

/* It reads the value before the group too. */
INLINE uint8_t *pack_group(const uint16_t *values, size_t eights, uint8_t *width_at, uint8_t *bits) {
    U16 numbers[EIGHTS], all = {0};
    for (size_t i = 0; i < EIGHTS; i++) {
        const U16 differences = eight_at(values + 8 * i) - eight_at(values + 8 * i - 1);
        all |= numbers[i] = differences << 1 ^ (U16)((I16)differences >> 15);
    }
    uint64_t used = ((U64)all)[0] | ((U64)all)[1];
    used |= used >> 32;
    const int width = *width_at = 31 - __builtin_clz((uint16_t)(used | used >> 16) << 1 | 1);
    for (size_t i = 0; i < eights; i++, bits += width) {
        const U64 pairs = (U64)(((U32)numbers[i] & 0xFFFF) | (U32)numbers[i] >> 16 << width);
        const U64 fours = (pairs & 0xFFFFFFFF) | pairs >> 32 << 2 * width;
        store(bits, fours[0]);
        store(bits + width / 2, fours[1] << width % 2 * 4 | fours[0] >> width / 2 * 4 >> width / 2 * 4);
    }
    return bits;
}

INLINE uint8_t *pack_plane(const uint8_t *pixels, size_t columns, size_t pixel_bytes, uint8_t *packed) {
    const size_t groups = groups_in(columns), whole = columns / GROUP;
    uint16_t padded[8 + MOST_COLUMNS + GROUP], *values = padded + 8, used = 0x8000;
    for (size_t column = 0; column < columns; column++) used |= values[column] = value_at(pixels, column, pixel_bytes);
    /* Some cameras leave their lowest bits at zero, and so do whole numbers in floats. */
    const int shift = *packed = __builtin_ctz(used);
    for (size_t column = 0; shift && column < columns; column++) values[column] >>= shift;
    values[-1] = value_at(pixels, 0, pixel_bytes) >> shift;
    for (size_t column = columns; column < groups * GROUP; column++) values[column] = values[columns - 1];
    memcpy(packed + 1, values, sizeof *values);
    uint8_t *widths = packed + PLANE_HEADER_BYTES, *bits = widths + groups;
    for (size_t g = 0; g < whole; g++) bits = pack_group(values + g * GROUP, EIGHTS, widths + g, bits);
    return whole < groups ? pack_group(values + whole * GROUP, (columns % GROUP + 7) / 8, widths + whole, bits) : bits;
}

size_t row_room(Shape shape) {
    const size_t plane_bytes = PLANE_HEADER_BYTES + groups_in(shape.columns) * (1 + 2 * GROUP);
    return CHECKSUM_BYTES + planes_in(shape) * plane_bytes + OVERRUN;
}

size_t pack_row(Shape shape, uint32_t seed, uint32_t row, const uint8_t *pixels, uint8_t *packed) {
    uint8_t *end = packed + CHECKSUM_BYTES;
    if (shape.pixel_bytes == 1)
        end = pack_plane(pixels, shape.columns, 1, end);
    else if (shape.pixel_bytes == 2)
        end = pack_plane(pixels, shape.columns, 2, end);
    else
        end = pack_plane(pixels + 2, shape.columns, 4, pack_plane(pixels, shape.columns, 4, end));
    const uint32_t crc = checksum(seed, row, packed, end - packed);
    memcpy(packed, &crc, sizeof crc);
    return end - packed;
}

size_t row_size(Shape shape, const uint8_t *packed, size_t available) {
    const size_t groups = groups_in(shape.columns), absent_eights = groups * EIGHTS - (shape.columns + 7) / 8;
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
        size += PLANE_HEADER_BYTES + groups + total * EIGHTS - widths[groups - 1] * absent_eights;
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

/* `last` has the value before the group in every lane, and is moved on. */
INLINE const uint8_t *unpack_group(const uint8_t *bits, const uint8_t *end, int width, size_t eights, U16 *last,
                                   uint16_t *values) {
    const size_t size = eights * width;
    uint8_t padded[2 * GROUP + OVERRUN];
    const uint8_t *from = bits;
    if ((size_t)(end - bits) < size + OVERRUN) from = memcpy(memset(padded, 0, sizeof padded), bits, size);
    const uint64_t two_numbers = (1ull << 2 * width) - 1;
    const uint32_t one_number = (1u << width) - 1;
    for (size_t i = 0; i < eights; i++, from += width) {
        const U64 fours = {load(from), load(from + width / 2) >> width % 2 * 4};
        const U32 pairs = (U32)((fours & two_numbers) | (fours >> 2 * width & two_numbers) << 32);
        const U16 numbers = (U16)((pairs & one_number) | pairs >> width << 16);
        U16 sums = numbers >> 1 ^ -(numbers & 1);
        sums += (U16)((U64)sums << 16);
        sums += (U16)((U64)sums << 32);
        const U16 totals = SHUFFLE(sums, 3, 3, 3, 3, 7, 7, 7, 7);
        const U16 eight = *last + sums + (U16)(U64){0, ((U64)totals)[0]};
        memcpy(values + 8 * i, &eight, sizeof eight);
        *last += totals + SHUFFLE(totals, 4, 5, 6, 7, 0, 1, 2, 3);
    }
    return bits + size;
}

INLINE const uint8_t *unpack_plane(const uint8_t *packed, const uint8_t *end, size_t columns, size_t pixel_bytes,
                                   uint8_t *pixels) {
    const size_t groups = groups_in(columns), whole = columns / GROUP;
    const uint8_t *widths = packed + PLANE_HEADER_BYTES, *bits = widths + groups;
    const int shift = *packed;
    uint16_t values[MOST_COLUMNS];
    U16 last = (U16){0} + value_at(packed + 1, 0, 2);
    for (size_t g = 0; g < whole; g++) bits = unpack_group(bits, end, widths[g], EIGHTS, &last, values + g * GROUP);
    if (whole < groups)
        bits = unpack_group(bits, end, widths[whole], (columns % GROUP + 7) / 8, &last, values + whole * GROUP);
    for (size_t column = 0; column < columns; column++) {
        const uint16_t pixel = values[column] << shift;
        memcpy(pixels + column * pixel_bytes, &pixel, pixel_bytes == 1 ? 1 : 2);
    }
    return bits;
}

void unpack_row(Shape shape, const uint8_t *packed, const uint8_t *end, uint8_t *pixels) {
    packed += CHECKSUM_BYTES;
    if (shape.pixel_bytes == 1)
        unpack_plane(packed, end, shape.columns, 1, pixels);
    else if (shape.pixel_bytes == 2)
        unpack_plane(packed, end, shape.columns, 2, pixels);
    else
        unpack_plane(unpack_plane(packed, end, shape.columns, 4, pixels), end, shape.columns, 4, pixels + 2);
}

/* As blobs/format.py lays out a blob's start. */
enum { COUNT_AT = 4, HEADER_BYTES = 16, END_BYTES = 4, INDEX_CHECKSUM_BYTES = 8 };

size_t read_band(int file, Place blob, Shape shape, uint32_t first, uint32_t count, uint8_t *band) {
    uint8_t index[HEADER_BYTES + END_BYTES * MOST_ROWS + OVERRUN];
    const ssize_t needed = HEADER_BYTES + END_BYTES * (first + count);
    if (blob.size < needed || pread(file, index, needed, blob.offset) != needed) return 0;
    const int64_t rows_at = HEADER_BYTES + END_BYTES * (int64_t)(uint32_t)load(index + COUNT_AT) + INDEX_CHECKSUM_BYTES;
    const int64_t start = first ? (uint32_t)load(index + HEADER_BYTES + END_BYTES * (first - 1)) : 0;
    const int64_t size = (uint32_t)load(index + needed - END_BYTES) - start;
    if (size <= 0 || (size_t)size > count * row_room(shape) || rows_at + start + size > blob.size) return 0;
    if (pread(file, band, size, blob.offset + rows_at + start) != size) return 0;
    return rows_are_sound(shape, blob.seed, first, count, band, size) ? size : 0;
}
