/* A forward FFT in place, with a transform of its own in each lane. Frequency k ends up at `place[k]`. */
enum { CACHED_POINTS = 256 };

INLINE void small_transform(Point x[], const int radix) {
    if (radix == 2) {
        Point sum = plus(x[0], x[1]);
        x[1] = minus(x[0], x[1]), x[0] = sum;
    } else if (radix == 3) {
        Point sum = plus(x[1], x[2]), even = minus(x[0], scaled(sum, .5f)), odd = scaled(minus(x[1], x[2]), .8660254f);
        x[0] = plus(x[0], sum), x[1] = minus_i(even, odd), x[2] = plus_i(even, odd);
    } else if (radix == 4) {
        Point sum0 = plus(x[0], x[2]), gap0 = minus(x[0], x[2]), sum1 = plus(x[1], x[3]), gap1 = minus(x[1], x[3]);
        x[0] = plus(sum0, sum1), x[1] = minus_i(gap0, gap1), x[2] = minus(sum0, sum1), x[3] = plus_i(gap0, gap1);
    } else {
        const float cos1 = .309016994f, cos2 = -.809016994f, sin1 = .951056516f, sin2 = .587785252f;
        Point sum1 = plus(x[1], x[4]), gap1 = minus(x[1], x[4]), sum2 = plus(x[2], x[3]), gap2 = minus(x[2], x[3]);
        Point even1 = plus(x[0], plus(scaled(sum1, cos1), scaled(sum2, cos2)));
        Point even2 = plus(x[0], plus(scaled(sum1, cos2), scaled(sum2, cos1)));
        Point odd1 = plus(scaled(gap1, sin1), scaled(gap2, sin2)), odd2 = minus(scaled(gap1, sin2), scaled(gap2, sin1));
        x[0] = plus(x[0], plus(sum1, sum2));
        x[1] = minus_i(even1, odd1), x[2] = minus_i(even2, odd2);
        x[3] = plus_i(even2, odd2), x[4] = plus_i(even1, odd1);
    }
}

/* Turns each transform of `size` points into `radix` shorter ones. */
INLINE void split(const Fft *fft, Point *points, int count, int size, const int radix) {
    const int part = size / radix, step = fft->size / size;
    const Complex *twiddles = fft->twiddles;
    for (Point *block = points; block < points + count; block += size)
        for (int k = 0; k < part; k++) {
            Point x[5];
            UNROLLED for (int n = 0; n < radix; n++) x[n] = (Point){block[n * part + k].re, block[n * part + k].im};
            small_transform(x, radix);
            if (k) UNROLLED for (int n = 1; n < radix; n++) x[n] = times(x[n], twiddles[n * k * step]);
            UNROLLED for (int n = 0; n < radix; n++) block[n * part + k].re = x[n].re, block[n * part + k].im = x[n].im;
        }
}

/* The last two passes, in registers. */
INLINE void finish(const Fft *fft, Point *points, int count, const int radix) {
    const int step = fft->size / (4 * radix);
    Complex twiddles[10];
    UNROLLED for (int k = 0; k <= 3 * (radix - 1); k++) twiddles[k] = fft->twiddles[k * step];
    for (Point *block = points; block < points + count; block += 4 * radix) {
        Point all[4][4];
        UNROLLED for (int k = 0; k < 4; k++) {
            Point x[5];
            UNROLLED for (int n = 0; n < radix; n++) x[n] = (Point){block[4 * n + k].re, block[4 * n + k].im};
            small_transform(x, radix);
            UNROLLED for (int n = 0; n < radix; n++) put(&all[n][k], n && k ? times(x[n], twiddles[n * k]) : x[n]);
        }
        UNROLLED for (int n = 0; n < radix; n++) {
            small_transform(all[n], 4);
            UNROLLED for (int k = 0; k < 4; k++) put(block + 4 * n + k, all[n][k]);
        }
    }
}

/* Depth first until the points fit in the cache. */
TARGET static void transform_part(const Fft *fft, Point *points, int count) {
    for (int size = count; size > 1;) {
        int radix = radix_of(size);
        if (size == 8) return finish(fft, points, count, 2);
        if (size == 16) return finish(fft, points, count, 4);
        switch (radix) {
            case 2: split(fft, points, count, size, 2); break;
            case 3: split(fft, points, count, size, 3); break;
            case 4: split(fft, points, count, size, 4); break;
            default: split(fft, points, count, size, 5);
        }
        size /= radix;
        if (count > CACHED_POINTS) {
            for (int start = 0; start < count; start += size) transform_part(fft, points + start, size);
            return;
        }
    }
}

INLINE void transform(const Fft *fft, Point *points) { transform_part(fft, points, fft->size); }
