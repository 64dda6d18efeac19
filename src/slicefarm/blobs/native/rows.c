#include "rows.h"

#include <string.h>

#define INLINE static inline __attribute__((always_inline))

/* Bits are moved eight bytes at a time, so up to OVERRUN bytes past a group's end are touched. */
enum { GROUP = 32, EIGHTS = GROUP / 8, OVERRUN = 8 };

typedef uint16_t U16 __attribute__((vector_size(16)));
typedef uint32_t U32 __attribute__((vector_size(16)));
typedef uint64_t U64 __attribute__((vector_size(16)));
typedef union {
    uint16_t value[GROUP];
    U16 eight[EIGHTS];
} Group;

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

static uint32_t (*crc_by_words)(uint32_t, const uint8_t *, size_t) = crc_by_table;

#ifdef __x86_64__
__attribute__((target("sse4.2"))) static uint32_t crc_by_instruction(uint32_t crc, const uint8_t *data, size_t size) {
    uint64_t wide = crc;
    for (size_t at = 0; at < size; at += 8) wide = __builtin_ia32_crc32di(wide, load(data + at));
    return wide;
}
#endif

void prepare_checksums(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0x82F63B78u;
        crc_table[byte] = crc;
    }
#ifdef __x86_64__
    if (__builtin_cpu_supports("sse4.2")) crc_by_words = crc_by_instruction;
#endif
}

uint32_t crc32c(uint32_t crc, const void *data, size_t size) {
    const size_t whole = size / 8 * 8;
    return ~crc_by_table(crc_by_words(~crc, data, whole), (const uint8_t *)data + whole, size - whole);
}

static uint32_t checksum(uint32_t seed, uint32_t row, const uint8_t *packed, size_t size) {
    return crc32c(seed + row, packed + CHECKSUM_BYTES, size - CHECKSUM_BYTES);
}

INLINE uint16_t value_at(const uint8_t *pixels, size_t column, size_t pixel_bytes) {
    uint16_t value;
    if (pixel_bytes == 1) return pixels[column];
    memcpy(&value, pixels + column * pixel_bytes, sizeof value);
    return value;
}

/* A short group is filled up with its first value, which leaves its range as it is. */
INLINE uint8_t *pack_group(const uint8_t *pixels, size_t count, size_t pixel_bytes, int shift, uint8_t *width_at,
                           uint8_t *base_at, uint8_t *bits) {
    Group group;
    for (size_t i = 0; i < GROUP; i++) group.value[i] = value_at(pixels, i < count ? i : 0, pixel_bytes);
    int16_t least = INT16_MAX, most = INT16_MIN; /* Every x86-64 compares signed vectors, but not unsigned ones. */
#pragma GCC unroll 1
    for (size_t i = 0; i < GROUP; i++) {
        const int16_t value = group.value[i] ^ 0x8000;
        least = value < least ? value : least;
        most = value > most ? value : most;
    }
    const uint16_t base = least ^ 0x8000;
    const int width = 31 - __builtin_clz((most - least) >> shift << 1 | 1), spare = width % 2 * 4;
    *width_at = width;
    memcpy(base_at, &base, sizeof base);
    for (size_t i = 0; i < (count + 7) / 8; i++, bits += width) {
        const U32 pairs = (U32)((group.eight[i] - base) >> shift);
        const U64 quads = (U64)((pairs & 0xFFFF) | pairs >> 16 << width);
        const U64 halves = (quads & 0xFFFFFFFF) | quads >> 32 << 2 * width;
        store(bits, halves[0]);
        store(bits + width / 2, halves[1] << spare | halves[0] >> width / 2 * 4 >> width / 2 * 4);
    }
    return bits;
}

INLINE uint8_t *pack_plane(const uint8_t *pixels, size_t columns, size_t pixel_bytes, uint8_t *packed) {
    const size_t groups = groups_in(columns), whole = columns / GROUP;
    uint8_t *widths = packed + 1, *bases = widths + groups, *bits = bases + 2 * groups;
    uint16_t used = 0x8000; /* Some cameras leave their lowest bits at zero, and so do whole numbers in floats. */
    for (size_t column = 0; column < columns && !(used & 1); column++) used |= value_at(pixels, column, pixel_bytes);
    const int shift = *packed = __builtin_ctz(used);
    for (size_t g = 0; g < whole; g++, pixels += GROUP * pixel_bytes)
        bits = pack_group(pixels, GROUP, pixel_bytes, shift, widths + g, bases + 2 * g, bits);
    if (whole < groups) bits = pack_group(pixels, columns % GROUP, pixel_bytes, shift, widths + whole, bases + 2 * whole, bits);
    return bits;
}

size_t row_room(Shape shape) {
    return CHECKSUM_BYTES + planes_in(shape) * (1 + groups_in(shape.columns) * (3 + 2 * GROUP)) + OVERRUN;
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
        if (size + 1 + 3 * groups > available || packed[size] > 15) return 0;
        const uint8_t *widths = packed + size + 1;
        uint32_t total = 0;
        uint8_t widest = 0;
        for (size_t g = 0; g < groups; g++) {
            total += widths[g];
            widest = widths[g] > widest ? widths[g] : widest;
        }
        if (widest > 16) return 0;
        size += 1 + 3 * groups + total * EIGHTS - widths[groups - 1] * absent_eights;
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

INLINE const uint8_t *unpack_group(const uint8_t *bits, const uint8_t *end, int width, const uint8_t *base_at, int shift,
                                   size_t count, size_t pixel_bytes, uint8_t *pixels) {
    const size_t eights = (count + 7) / 8, size = eights * width;
    uint8_t padded[2 * GROUP + OVERRUN];
    const uint8_t *from = bits;
    if ((size_t)(end - bits) < size + OVERRUN) from = memcpy(memset(padded, 0, sizeof padded), bits, size);
    const uint64_t two_values = (1ull << 2 * width) - 1;
    const uint32_t one_value = (1u << width) - 1;
    const uint16_t base = value_at(base_at, 0, 2);
    Group group;
    for (size_t i = 0; i < eights; i++, from += width) {
        const U64 halves = {load(from), load(from + width / 2) >> width % 2 * 4};
        const U32 quads = (U32)((halves & two_values) | (halves >> 2 * width & two_values) << 32);
        group.eight[i] = ((U16)((quads & one_value) | quads >> width << 16) << shift) + base;
    }
    if (pixel_bytes == 2) memcpy(pixels, group.value, 2 * count);
    for (size_t i = 0; i < count && pixel_bytes != 2; i++)
        memcpy(pixels + i * pixel_bytes, &group.value[i], pixel_bytes == 1 ? 1 : 2);
    return bits + size;
}

INLINE const uint8_t *unpack_plane(const uint8_t *packed, const uint8_t *end, size_t columns, size_t pixel_bytes,
                                   uint8_t *pixels) {
    const size_t groups = groups_in(columns), whole = columns / GROUP;
    const uint8_t *widths = packed + 1, *bases = widths + groups, *bits = bases + 2 * groups;
    const int shift = *packed;
    for (size_t g = 0; g < whole; g++, pixels += GROUP * pixel_bytes)
        bits = unpack_group(bits, end, widths[g], bases + 2 * g, shift, GROUP, pixel_bytes, pixels);
    if (whole < groups)
        bits = unpack_group(bits, end, widths[whole], bases + 2 * whole, shift, columns % GROUP, pixel_bytes, pixels);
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
