/* Resampling a projection's line integrals along each slice's line, by the map of model/geometry.py. */

enum { MOST_FACTORS = 10, COLUMNS_AT_ONCE = 256 };

typedef struct {
    const float *band; /* Has `count` of the detector's `rows`, from `first` on. */
    int first, count, rows, columns;
    float slope, xcenter, ycenter, factors[MOST_FACTORS];
    int powers; /* 0 without a lens. */
} Map;

INLINE int between(int place, int least, int most) { return place < least ? least : place > most ? most : place; }

/* Keys's cubic, between the two middle values. It gives `b` exactly at 0. */
INLINE float cubic(float a, float b, float c, float d, float x) {
    return b + .5f * x * (c - a + x * (2 * a - 5 * b + 4 * c - d + x * (3 * (b - c) + d - a)));
}

/* Splits each place into its pixel, and how far beyond that it is. */
INLINE void split(float *restrict places, int *restrict pixels, int count, int size) {
    const float last = (float)(size - 1);
    for (int k = 0; k < count; k++) {
        const float above = places[k] > 0 ? places[k] : 0, place = above < last ? above : last;
        pixels[k] = (int)place;
        places[k] = place - (float)pixels[k];
    }
}

INLINE void bend(const Map *map, float *restrict across, float *restrict down, int count) {
    float radii[COLUMNS_AT_ONCE], stretch[COLUMNS_AT_ONCE];
    for (int k = 0; k < count; k++) {
        across[k] -= map->xcenter, down[k] -= map->ycenter;
        radii[k] = sqrtf(across[k] * across[k] + down[k] * down[k]), stretch[k] = 0;
    }
    for (int power = map->powers - 1; power >= 0; power--)
        for (int k = 0; k < count; k++) stretch[k] = stretch[k] * radii[k] + map->factors[power];
    for (int k = 0; k < count; k++)
        across[k] = map->xcenter + across[k] * stretch[k], down[k] = map->ycenter + down[k] * stretch[k];
}

#define SAMPLE(AT) cubic(ALONG(0, AT), ALONG(1, AT), ALONG(2, AT), ALONG(3, AT), down[k])
#define ALONG(tap, AT) cubic(rows[tap][AT(-1)], rows[tap][AT(0)], rows[tap][AT(1)], rows[tap][AT(2)], across[k])
#define IN_A_RUN(offset) (k + lead + offset)
#define AT_AN_EDGE(offset) between(columns[k] + offset, 0, map->columns - 1)

/* Returns whether the band had all the rows for it. */
HOT bool move_line(const Map *map, int line, float sideways, float along, float *restrict out) {
    float across[COLUMNS_AT_ONCE], down[COLUMNS_AT_ONCE];
    int columns[COLUMNS_AT_ONCE], sources[COLUMNS_AT_ONCE];
    const float middle = (float)(map->columns - 1) / 2;
    for (int start = 0; start < map->columns; start += COLUMNS_AT_ONCE, out += COLUMNS_AT_ONCE) {
        const int count = between(map->columns - start, 0, COLUMNS_AT_ONCE);
        for (int k = 0; k < count; k++) {
            across[k] = (float)(start + k) + sideways;
            down[k] = (float)line + (middle - (float)(start + k)) * map->slope + along;
        }
        if (map->powers) bend(map, across, down, count);
        split(across, columns, count, map->columns), split(down, sources, count, map->rows);
        /* Most pixels are in long runs that take the same rows, and the next columns. */
        for (int first = 0, stop; first < count; first = stop) {
            const float *rows[4];
            for (int tap = 0; tap < 4; tap++) {
                const int row = between(sources[first] + tap - 1, 0, map->rows - 1) - map->first;
                if (row < 0 || row >= map->count) return false;
                rows[tap] = map->band + (ptrdiff_t)row * map->columns;
            }
            const int lead = columns[first] - first, most = between(map->columns - 2 - lead, 0, count);
            if (columns[first] < 1 || first >= most) {
                const int k = first;
                out[k] = SAMPLE(AT_AN_EDGE), stop = first + 1;
                continue;
            }
            for (stop = first + 1; stop < most && sources[stop] == sources[first] && columns[stop] == stop + lead;) stop++;
            for (int k = first; k < stop; k++) out[k] = SAMPLE(IN_A_RUN);
        }
    }
    return true;
}
