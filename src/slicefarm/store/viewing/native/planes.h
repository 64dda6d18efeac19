/* The loops over a plane, compiled once for each instruction set.
 *
 * With a step, a plane has a uint16 for each pixel, which is (base + that) x step. Without, it has each pixel's bits,
 * which a base of -1 inverts. Then no value in it is 0, so a page that the kernel has taken back shows wherever it is read.
 * With neither, it is a plain image. A base of 1 marks a sketch, which has a double for each block. */

TARGET INLINE bool NAMED(pack_from)(const float *restrict pixels, size_t count, float step, int32_t base,
                                    uint16_t *restrict plane) {
    const float inverse = 1 / step;
    uint32_t misfit = 0;
    for (size_t at = 0; at < count; at++) {
        const int32_t steps = nearest(pixels[at] * inverse);
        const uint32_t value = (uint32_t)steps - (uint32_t)base;
        misfit |= (bits_of((float)steps * step) ^ bits_of(pixels[at])) | (value | (value - 1)) >> 16;
        plane[at] = value;
    }
    return !misfit;
}

/* A sample of the pixels usually tells a base that suits them all, which spares a pass. */
TARGET static bool NAMED(pack)(const float *pixels, size_t count, float step, uint16_t *plane, int32_t *base) {
    const float inverse = 1 / step;
    for (size_t stride = SAMPLED_SHARE * RUN; stride >= RUN; stride /= SAMPLED_SHARE) {
        int32_t low = INT32_MAX, high = INT32_MIN;
        for (size_t run = 0; run < count; run += stride)
            for (size_t at = run, end = run + RUN < count ? run + RUN : count; at < end; at++) {
                const int32_t steps = nearest(pixels[at] * inverse);
                low = steps < low ? steps : low, high = steps > high ? steps : high;
            }
        if (low < -MOST_STEPS || high > MOST_STEPS || (int64_t)high - low >= UINT16_MAX) return false;
        *base = ((int64_t)low + high - UINT16_MAX) >> 1;
        if (NAMED(pack_from)(pixels, count, step, *base, plane)) return true;
    }
    return false;
}

TARGET INLINE bool NAMED(line)(const Plane *plane, size_t start, size_t count, float *restrict out) {
    const float step = plane->step;
    const int32_t base = plane->base;
    uint32_t lost = 0;
    if (step) {
        const uint16_t *restrict values = (const uint16_t *)plane->values.buf + start;
        for (size_t at = 0; at < count; at++) {
            const int32_t value = values[at];
            lost |= !value, out[at] = (float)(base + value) * step;
        }
    } else {
        const uint32_t *restrict values = (const uint32_t *)plane->values.buf + start;
        for (size_t at = 0; at < count; at++) {
            const uint32_t value = values[at];
            lost |= (value == 0) & base, out[at] = float_of(value ^ base);
        }
    }
    return !lost;
}

TARGET static bool NAMED(copy)(const Plane *plane, const Window *window, float *out) {
    const size_t width = window->width, side = plane->side, size = plane->step ? 2 : 4;
    const size_t start = window->y * side + window->x, early = width * size < RUN ? width * size : 0;
    bool sound = true;
    for (Py_ssize_t y = -LINES_AHEAD; y < window->height; y++) {
        if (early && y + LINES_AHEAD < window->height) { /* The processor does not foresee such long strides. */
            const char *later = (const char *)plane->values.buf + (start + (y + LINES_AHEAD) * side) * size;
            for (size_t at = 0; at < early; at += CACHE_LINE) __builtin_prefetch(later + at, 0, 2);
            __builtin_prefetch(later + early - 1, 0, 2);
        }
        if (y >= 0) sound &= NAMED(line)(plane, start + y * side, width, out + y * width);
    }
    return sound;
}

/* Each bin's columns are summed downwards, and then those sums from the left. */
TARGET INLINE bool NAMED(add_bins)(const Plane *plane, const Window *window, const size_t bin, double *restrict sums) {
    const size_t width = window->width, side = plane->side, count = width * bin;
    size_t start = window->y * side + window->x;
    bool sound = true;
    float line[MAX_SIDE];
    double columns[MAX_SIDE];
    for (Py_ssize_t y = 0; y < window->height; y++, start += bin * side, sums += width) {
        if (bin == SKETCH_BIN && !plane->step && !plane->base) {
            const float *pixels = (const float *)plane->values.buf + start;
            for (size_t at = 0; at < count; at++) {
                double sum = 0;
                for (size_t each = 0; each < SKETCH_BIN; each++) sum += pixels[each * side + at];
                columns[at] = sum;
            }
        } else if (is_sketch(plane)) {
            const double *blocks = (const double *)plane->values.buf + start;
            memcpy(columns, blocks, count * sizeof *columns);
            for (size_t each = 1; each < bin; each++)
                for (size_t at = 0; at < count; at++) columns[at] += blocks[each * side + at];
        } else {
            memset(columns, 0, count * sizeof *columns);
            for (size_t each = 0; each < bin; each++) {
                sound &= NAMED(line)(plane, start + each * side, count, line);
                for (size_t at = 0; at < count; at++) columns[at] += line[at];
            }
        }
        for (size_t x = 0; x < width; x++) {
            double sum = 0;
            for (size_t each = 0; each < bin; each++) sum += columns[x * bin + each];
            sums[x] += sum;
        }
    }
    return sound;
}

TARGET static bool NAMED(take)(const Plane *plane, const Window *window, void *out) {
    if (!window->bin) return NAMED(copy)(plane, window, out);
    if (window->bin == 1) return NAMED(add_bins)(plane, window, 1, out);
    if (window->bin == 2) return NAMED(add_bins)(plane, window, 2, out);
    if (window->bin == SKETCH_BIN) return NAMED(add_bins)(plane, window, SKETCH_BIN, out);
    return NAMED(add_bins)(plane, window, window->bin, out);
}

#undef TARGET
#undef NAMED
