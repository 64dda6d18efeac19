/* A row's planes, for any instruction set. The including file defines TARGET, a vector type Values, and:
 *
 *     int pack_group(const uint16_t *values, uint8_t *bits)       It reads values[-1] too, and returns the width.
 *     void unpack_group(const uint8_t *bits, int width, Values *last, uint16_t *values)
 *
 * Both may touch GROUP_BYTES of the bits. `last` has the value before the group in every lane, and is moved on.
 */

INLINE uint16_t value_at(const uint8_t *pixels, size_t column, size_t pixel_bytes) {
    uint16_t value;
    if (pixel_bytes == 1) return pixels[column];
    memcpy(&value, pixels + column * pixel_bytes, sizeof value);
    return value;
}

INLINE uint8_t *pack_plane(const uint8_t *pixels, size_t columns, size_t pixel_bytes, uint8_t *packed) {
    const size_t groups = groups_in(columns);
    _Alignas(GROUP_BYTES) uint16_t padded[GROUP + MOST_COLUMNS];
    uint16_t *values = padded + GROUP, used = 0x8000;
    for (size_t column = 0; column < columns; column++) used |= values[column] = value_at(pixels, column, pixel_bytes);
    /* Some cameras leave their lowest bits at zero, and so do whole numbers in floats. */
    const int shift = *packed = __builtin_ctz(used) & 15;
    for (size_t column = 0; shift && column < columns; column++) values[column] >>= shift;
    values[-1] = value_at(pixels, 0, pixel_bytes) >> shift;
    for (size_t column = columns; column < groups * GROUP; column++) values[column] = values[columns - 1];
    memcpy(packed + 1, values - 1, sizeof *values);
    uint8_t *widths = packed + PLANE_HEADER_BYTES, *bits = widths + groups;
    for (size_t g = 0; g < groups; g++) {
        __builtin_prefetch(pixels + (columns + g * GROUP) * pixel_bytes); /* The next row. */
        bits += EIGHTS * (widths[g] = pack_group(values + g * GROUP, bits));
    }
    return bits - widths[groups - 1] * absent_eights(columns);
}

INLINE const uint8_t *unpack_plane(const uint8_t *packed, const uint8_t *end, size_t columns, size_t pixel_bytes,
                                   uint8_t *pixels) {
    const size_t groups = groups_in(columns);
    const uint8_t *widths = packed + PLANE_HEADER_BYTES, *bits = widths + groups;
    const int shift = *packed & 15;
    /* So many columns need no second pass, and are unpacked into their places. */
    const size_t direct = pixel_bytes == 2 && !shift && (uintptr_t)pixels % 2 == 0 ? columns / GROUP * GROUP : 0;
    _Alignas(GROUP_BYTES) uint16_t values[MOST_COLUMNS];
    uint8_t padded[GROUP_BYTES] = {0};
    Values last = (Values){0} + value_at(packed + 1, 0, 2);
    for (size_t g = 0; g < groups; g++) {
        const int width = widths[g];
        const uint8_t *from = __builtin_expect(end - bits < GROUP_BYTES, 0) ? memcpy(padded, bits, end - bits) : bits;
        unpack_group(from, width, &last, (g * GROUP < direct ? (uint16_t *)pixels : values) + g * GROUP);
        bits += EIGHTS * width;
    }
    for (size_t column = direct; column < columns; column++) {
        const uint16_t pixel = values[column] << shift;
        memcpy(pixels + column * pixel_bytes, &pixel, pixel_bytes == 1 ? 1 : 2);
    }
    return bits - widths[groups - 1] * absent_eights(columns);
}

TARGET static uint8_t *pack_planes(Shape shape, const uint8_t *pixels, uint8_t *planes) {
    if (shape.pixel_bytes == 1) return pack_plane(pixels, shape.columns, 1, planes);
    if (shape.pixel_bytes == 2) return pack_plane(pixels, shape.columns, 2, planes);
    return pack_plane(pixels + 2, shape.columns, 4, pack_plane(pixels, shape.columns, 4, planes));
}

TARGET static void unpack_planes(Shape shape, const uint8_t *planes, const uint8_t *end, uint8_t *pixels) {
    if (shape.pixel_bytes == 1)
        unpack_plane(planes, end, shape.columns, 1, pixels);
    else if (shape.pixel_bytes == 2)
        unpack_plane(planes, end, shape.columns, 2, pixels);
    else
        unpack_plane(unpack_plane(planes, end, shape.columns, 4, pixels), end, shape.columns, 4, pixels + 2);
}
