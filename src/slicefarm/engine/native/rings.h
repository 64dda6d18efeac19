/* The cells of a sinogram that is made of two fixed lines, written by the slice theorem with no spreading.
 *
 * Stored slices depend on every bit of this.
 */
#define OWN(lane) lane

/* Of the cells from `across` on. */
INLINE Floats radii(int across, int down) {
    const Floats places = (Floats){EACH_LANE(OWN)} + (float)across;
    Floats squares = places * places + (float)down * (float)down;
    float roots[LANES];
    for (int lane = 0; lane < LANES; lane++) roots[lane] = sqrtf(squares[lane]);
    return load(roots);
}

INLINE Floats half_angle(Floats turns) { return (turns - nearest_whole(turns)) * 3.14159265f; }

/* exp(2 i x), from the series of x. */
INLINE Point doubled(Floats x) {
    const Floats z = x * x;
    const Floats odd = 1.f / 120 - z * (1.f / 5040 - z * (1.f / 362880 - z * (1.f / 39916800)));
    const Floats even = 1.f / 24 - z * (1.f / 720 - z * (1.f / 40320 - z * (1.f / 3628800)));
    const Floats sin = x * (1 - z * (1.f / 6 - z * odd)), cos = 1 - z * (.5f - z * even);
    return (Point){cos * cos - sin * sin, 2 * sin * cos};
}

/* exp(2 pi i turns) */
INLINE Point turned(Floats turns) { return doubled(half_angle(turns)); }

INLINE Point product(Point a, Point b) { return (Point){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }

/* The spectra of two lines of differences about a centre, divided by i. Each lane has its own fraction of a cell. */
TARGET static void tabulate(const Fft *fft, const float *lines, int columns, float center, const float *gains,
                            float *table, void *workspace) {
    const int size = fft->size;
    Point *points = workspace;
    for (int line = 0; line < 2; line++)
        for (int first = 0; first < FINE; first += LANES) {
            const Floats fractions = ((Floats){EACH_LANE(OWN)} + (float)first) / (float)FINE;
            for (int at = 0; at < columns; at++)
                points[at] = scaled(turned(fractions * ((center - (float)at) / (float)size)), lines[line * columns + at]);
            memset(points + columns, 0, (size - columns) * sizeof *points);
            transform(fft, points);
            for (int k = 0; k <= size / 2; k++) {
                const float *knot = gains + k / KNOT_CELLS;
                const Floats gain = knot[0] + (knot[1] - knot[0]) * ((fractions + (float)(k % KNOT_CELLS)) / (float)KNOT_CELLS);
                const Point value = product(points[fft->place[k]], turned((Floats){0} + center / (float)size * (float)k));
                const Floats re = value.im * gain, im = -value.re * gain;
                float *to = table + 4 * (k * FINE + first) + 2 * line;
                for (int lane = 0; lane < LANES; lane++) to[4 * lane] = re[lane], to[4 * lane + 1] = im[lane];
            }
        }
}

/* The polynomials are Hastings's arctangents. Streaks need the finer one. */
INLINE Floats tilt_of(Floats radius, int across, int down, bool finely) {
    const Floats x = within((float)down / (radius + ((Floats){EACH_LANE(OWN)} + (float)across) + 1e-9f), -1, 1), z = x * x;
    const Floats last = .1065626393f + z * (-.07528964f + z * (.0429096138f + z * (-.0161657367f + z * .0028662257f)));
    if (finely) return .63661977f * x * (1 + z * (-.3333314528f + z * (.1999355085f + z * (-.1420889944f + z * last))));
    return .63661977f * x * (.999866f + z * (-.3302995f + z * (.180141f + z * (-.085133f + z * .0208351f))));
}

/* What LANES cells of one line have in common with their mirror images across the `down` axis' zero. */
typedef struct {
    Floats length, tilt; /* Of the half circle through them, and from its middle as a share of that. */
    Point re, im;        /* Each has the two lines. */
} Radial;

/* For `PATCH + 1` lines. None has a negative `across`. */
TARGET static void look_up(const Rings *rings, const Streaks *streaks, int size, int across, int down, Radial lines[PATCH + 1]) {
    typedef float Entry __attribute__((vector_size(4 * sizeof(float)), aligned(4), may_alias));
    const Entry *table = (const Entry *)(streaks ? streaks->table : rings->table);
    Floats fractions[PATCH + 1], entries[PATCH + 1][4];
    Ints places[PATCH + 1];
    for (int at = 0; at <= PATCH; at++) {
        const Floats radius = radii(across, down + at), place = within(radius * (float)FINE, 0, (float)(size / 2 * FINE));
        places[at] = __builtin_convertvector(place, Ints);
        fractions[at] = place - __builtin_convertvector(places[at], Floats);
        lines[at].length = radius * 3.14159265f, lines[at].tilt = tilt_of(radius, across, down + at, streaks);
    }
    _Pragma("GCC unroll 4") for (size_t at = 0; at < (PATCH + 1) * LANES; at++) {
        const Entry *entry = table + ((const int32_t *)places)[at];
        ((Entry *)entries)[at] = entry[0] + ((const float *)fractions)[at] * (entry[1] - entry[0]);
    }
    for (int at = 0; at <= PATCH; at++) {
        const Point left = unzip(entries[at][0], entries[at][1]), right = unzip(entries[at][2], entries[at][3]);
        lines[at].re = unzip(left.re, right.re), lines[at].im = unzip(left.im, right.im);
    }
}

/* The cells of a line, or with a `sign` of -1 their mirror images. */
INLINE Point predicted(const Rings *rings, const Streaks *streaks, const Radial *line, float sign) {
    const Floats direction = .5f + sign * line->tilt, length = line->length;
    const Point re = line->re, im = line->im;
    Point sum = {0};
    for (const Arc *arc = rings->arcs; arc < rings->end; arc++) {
        const Floats along = direction - arc->from;
        Floats cover = within(along * length, -.5f, .5f) - within((direction - arc->to) * length, -.5f, .5f);
        if (streaks) cover *= turned(along * streaks->rays).re;
        const Floats steady = cover * arc->steady, changing = cover * (arc->changing + along * arc->slope);
        sum.re += re.re * steady + re.im * changing;
        sum.im += (im.re * steady + im.im * changing) * arc->side;
    }
    return sum;
}

/* If any reach the patch whose corner that is. */
INLINE const Streaks *streaks_in(const Rings *rings, int size, int across, int down) {
    const Streaks *streaks = (const Streaks *)(rings->table + table_floats(size));
    const float x = across + PATCH, y = abs(down) + PATCH;
    return rings->floats > table_floats(size) && x * x + y * y > streaks->radius * streaks->radius ? streaks : NULL;
}

INLINE void subtract_term(const Rings *rings, const Streaks *streaks, int size, int across, int down, float *patch) {
    for (int left = 0; left < PATCH && across >= 0; left += LANES) {
        Radial lines[PATCH + 1];
        look_up(rings, streaks, size, across + left, down, lines);
        for (int at = 0; at < PATCH; at++) {
            float *re = patch + at * 2 * PATCH + left, *im = re + PATCH;
            const Point cells = predicted(rings, streaks, lines + at, 1);
            store(re, load(re) - cells.re), store(im, load(im) - cells.im);
        }
    }
}

TARGET static void subtract_rings(const Rings *rings, int size, int across, int down, float *patch) {
    const Streaks *streaks = streaks_in(rings, size, across, down);
    subtract_term(rings, NULL, size, across, down, patch);
    if (streaks) subtract_term(rings, streaks, size, across, down, patch);
}

/* To a patch of a strip, and to its mirror image. The strip has `size` points for each LANES of its columns. */
INLINE void add_term(const Rings *rings, const Streaks *streaks, int size, int across, int down, Point *strip) {
    for (int group = 0; group < PATCH / LANES; group++) {
        Radial lines[PATCH + 1];
        look_up(rings, streaks, size, across + group * LANES, down, lines);
        Point *below = strip + group * size + down, *above = strip + (group + 1) * size - down - 1;
        for (int at = 0; at < PATCH; at++, below++, above--) {
            const Point own = predicted(rings, streaks, lines + at, 1), other = predicted(rings, streaks, lines + at + 1, -1);
            below->re += own.re, below->im += own.im, above->re += other.re, above->im += other.im;
        }
    }
}
