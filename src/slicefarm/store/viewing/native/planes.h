/* The loops over a plane, compiled once for each instruction set.
 *
 * With a step, a plane has a uint16 for each pixel, which is (base + that) x step. Without, it has each pixel's bits,
 * inverted. So no value in it is 0, and a page that the kernel has taken back shows wherever it is read. */

TARGET static bool NAMED(pack)(const float *restrict pixels, size_t count, float step, uint16_t *restrict plane, int32_t *base) {
    const float inverse = 1 / step;
    int32_t low = INT32_MAX, high = INT32_MIN;
    for (size_t at = 0; at < count; at++) {
        const int32_t steps = nearest(pixels[at] * inverse);
        low = steps < low ? steps : low, high = steps > high ? steps : high;
    }
    if (low == INT32_MIN || (int64_t)high - low >= UINT16_MAX) return false;
    uint32_t change = 0;
    for (size_t at = 0; at < count; at++) {
        const int32_t steps = nearest(pixels[at] * inverse);
        change |= bits_of((float)steps * step) ^ bits_of(pixels[at]);
        plane[at] = steps - (low - 1);
    }
    *base = low - 1;
    return !change;
}

TARGET INLINE bool NAMED(line)(const Plane *plane, size_t start, size_t count, float *restrict out) {
    const float step = plane->step;
    const int32_t base = plane->base;
    uint32_t lost = 0;
    if (step) {
        const uint16_t *restrict values = (const uint16_t *)plane->values + start;
        for (size_t at = 0; at < count; at++) {
            const int32_t value = values[at];
            lost |= !value, out[at] = (float)(base + value) * step;
        }
    } else {
        const uint32_t *restrict values = (const uint32_t *)plane->values + start;
        for (size_t at = 0; at < count; at++) {
            const uint32_t value = values[at];
            lost |= !value, out[at] = float_of(~value);
        }
    }
    return !lost;
}

TARGET static bool NAMED(take)(const Plane *plane, const Window *window, void *out) {
    const size_t bin = window->bin, width = window->width, side = plane->side, count = width * bin;
    size_t start = window->y * side + window->x;
    bool sound = true;
    float line[MAX_SIDE];
    double columns[MAX_SIDE];
    for (Py_ssize_t y = 0; y < window->height; y++) {
        if (!bin) {
            sound &= NAMED(line)(plane, start + y * side, width, (float *)out + y * width);
            continue;
        }
        memset(columns, 0, count * sizeof *columns);
        for (size_t each = 0; each < bin; each++, start += side) {
            sound &= NAMED(line)(plane, start, count, line);
            for (size_t at = 0; at < count; at++) columns[at] += line[at];
        }
        double *restrict sums = (double *)out + y * width;
        for (size_t x = 0; x < width; x++) {
            double sum = 0;
            for (size_t each = 0; each < bin; each++) sum += columns[x * bin + each];
            sums[x] += sum;
        }
    }
    return sound;
}

#undef TARGET
#undef NAMED
