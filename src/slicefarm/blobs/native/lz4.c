/* LZ4 blocks, as detectors frame them for HDF5. A frame has a thousand, and a library call for each would pass the GIL
 * round as often. The bytes come from clients, so every length is checked. */
#include "lz4.h"

#include <string.h>

enum { MORE = 15, LEAST_MATCH = 4, SHORT = 16 };

/* Returns SIZE_MAX if the input ends first. */
static size_t length_of(size_t length, const uint8_t **from, const uint8_t *end) {
    for (bool more = length == MORE; more; more = *(*from)++ == 255) {
        if (*from == end) return SIZE_MAX;
        length += **from;
    }
    return length;
}

static bool inflate_block(const uint8_t *from, const uint8_t *end, uint8_t *out, size_t size) {
    for (size_t at = 0; from < end;) {
        const uint8_t token = *from++;
        const size_t literals = length_of(token >> 4, &from, end);
        if (literals > (size_t)(end - from) || literals > size - at) return false;
        if (literals <= SHORT && end - from >= SHORT && size - at >= SHORT)
            memcpy(out + at, from, SHORT);
        else
            memcpy(out + at, from, literals);
        from += literals, at += literals;
        if (end - from < 2) return from == end && at == size;
        const size_t distance = from[0] | from[1] << 8;
        from += 2;
        size_t left = length_of(token & MORE, &from, end);
        if (!distance || distance > at || left > size || (left += LEAST_MATCH) > size - at) return false;
        /* A match may overlap itself. What was copied then doubles the stretch that can be copied next. */
        for (const size_t start = at - distance; left;) {
            const size_t step = left < at - start ? left : at - start;
            memcpy(out + at, out + start, step);
            at += step, left -= step;
        }
    }
    return false;
}

bool inflate_blocks(const uint8_t *from, size_t available, size_t block_bytes, bool may_be_plain, uint8_t *out,
                    size_t size) {
    while (size) {
        const size_t wanted = size < block_bytes ? size : block_bytes;
        if (!wanted || available < 4) return false;
        const size_t packed = (uint32_t)from[0] << 24 | from[1] << 16 | from[2] << 8 | from[3];
        from += 4, available -= 4;
        if (packed > available) return false;
        if (may_be_plain && packed == wanted)
            memcpy(out, from, wanted);
        else if (!inflate_block(from, from + packed, out, wanted))
            return false;
        from += packed, available -= packed, out += wanted, size -= wanted;
    }
    return !available;
}
