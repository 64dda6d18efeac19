/* Summing with a bundle's rows side by side in each cell.
 *
 * Each row gets the very same operations, so the size of its bundle changes no bit. With many rows, no store
 * straddles a cache line, and all share one calculation of the weights.
 */
enum { LISTED = 4, AT_ONCE = LANES == 16 ? 8 : 4 };

typedef struct {
    Weights across[BUNCH], down[BUNCH];
    float made[BUNCH][2 * BUNDLE]; /* Samples that are not simply those of the spectra. */
    const float *samples[BUNCH];
    float *cells;
    const float *new_row, *new_column; /* The edges that the bunch before it may not have had. */
} Bunch;

INLINE void add_bunch(const Bunch *bunch, const Bunch *later, const int rows, const int window) {
    const int vectors = (2 * window * rows + LANES - 1) / LANES;
    const int some = vectors <= AT_ONCE ? vectors : vectors % AT_ONCE ? AT_ONCE * NARROW_WINDOW / WINDOW : AT_ONCE;
    float *cells = bunch->cells;
    const float *row = later->new_row, *column = later->new_column;
    UNROLLED for (int first = 0; first < vectors; first += some) {
        Floats spread_across[BUNCH][AT_ONCE];
        UNROLLED for (int n = 0; n < BUNCH; n++) UNROLLED for (int v = 0; v < some; v++) {
            const unsigned at = (first + v) * LANES;
            const float *sample = bunch->samples[n], *weights = (const float *)(bunch->across + n) + at / rows;
            spread_across[n][v] = 2 * rows >= LANES ? load(sample + at % (2 * rows)) * *weights
                                                    : cycled(load(sample), 2 * rows) * stretched(load(weights), rows);
        }
        UNROLLED for (int step = 0; step < window; step++) {
            const float upper = ((const float *)bunch->down)[2 * step], lower = ((const float *)(bunch->down + 1))[2 * step];
            const int turn = first / some, turns = vectors / some; /* Asking for all at once would stall. */
            UNROLLED for (int k = turn; k < rows / 4; k += turns)
                __builtin_prefetch((k % 2 ? row + step * 2 * rows : column + step * 2 * SIDE * rows) + k / 2 * rows);
            float *to = cells + step * 2 * SIDE * rows + first * LANES;
            UNROLLED for (int v = 0; v < some; v++, to += LANES)
                store(to, load(to) + (spread_across[0][v] * upper + spread_across[1][v] * lower));
        }
    }
}

/* For as many of a sample's rows at once as there are `lanes`. */
#define MAKE_SAMPLE(lanes)                                                                                 \
    typedef float Type __attribute__((vector_size(lanes * sizeof(float)), aligned(sizeof(float)), may_alias)); \
    UNROLLED for (size_t re = 0, count = rows * sizeof(float) / sizeof(Type), im = count; re < count; re++, im++) { \
        Type x = {0}, y = {0};                                                                             \
        if (own) x = ((const Type *)own)[re], y = ((const Type *)own)[im];                                 \
        if (source->steady) {                                                                              \
            const Type *a = (const Type *)(source->steady + at), *b = (const Type *)(source->changing + at); \
            const Type *mix = (const Type *)source->mix;                                                   \
            x += a[re] * mix[re] + b[re] * mix[im], y += source->side * (a[im] * mix[re] + b[im] * mix[im]); \
        }                                                                                                  \
        ((Type *)to)[re] = x, ((Type *)to)[im] = y;                                                        \
        if (is_whole) continue;                                                                            \
        ((Type *)to)[re] = x * factor.re - y * factor.im;                                                  \
        ((Type *)to)[im] = x * factor.im - y * -factor.re;                                                 \
    }

/* What one ray's samples are made of. */
typedef struct {
    const float *spectrum, *steady, *changing, *mix;
    const Complex *factors;
    size_t floats;
    float side;
} Source;

INLINE Source source_of(const Spreading *task, size_t angle, int side, const int rows) {
    Source source = {.factors = task->factors, .floats = (size_t)task->samples * 2 * rows, .side = side};
    if (task->spectra) source.spectrum = task->spectra + angle * source.floats;
    if (!task->lines) return source;
    source.steady = task->lines + groups_before(task, angle) * source.floats;
    source.changing = task->lines + groups_in(task) * source.floats, source.mix = task->mix + angle * 2 * rows;
    return source;
}

/* Returns where the sample is. A whole vector can be read there. */
INLINE const float *take_sample(const Source *source, size_t sample, float *restrict to, const int rows) {
    const size_t at = sample * 2 * rows;
    const float *own = source->spectrum ? source->spectrum + at : NULL;
    Complex factor = source->factors ? source->factors[sample] : (Complex){1, 0};
    const bool is_whole = !memcmp(&factor, &(Complex){1, 0}, sizeof factor);
    if (own) {
        UNROLLED for (int next = 0; next < 2 * rows; next += MAX_LANES)
            __builtin_prefetch(own + next), __builtin_prefetch(own + source->floats + next, 0, 2);
        if (is_whole && !source->steady && (2 * rows >= LANES || at + LANES <= source->floats)) return own;
    }
    factor.im *= source->side;
    if (rows >= LANES) {
        MAKE_SAMPLE(LANES)
    } else if (rows == 8) {
        MAKE_SAMPLE(8)
    } else if (rows == 4) {
        MAKE_SAMPLE(4)
    } else {
        MAKE_SAMPLE(1)
    }
    return to;
}

/* Each bunch is listed a little before it is added, so that its cells and samples are on their way meanwhile. */
INLINE void spread_rows(const Spreading *task, int first_angle, int end_angle, Tile tile, float *cells, const int rows, const int window) {
    const Plan *plan = task->sheet.plan, own = {.ray_origin = task->sheet.ray_origin, .kernel = task->sheet.kernel};
    Bunch list[LISTED];
    size_t listed = 0, added = 0;
    for (int angle = first_angle; angle < end_angle; angle++) {
        const Ray ray = plan->rays[task->first_angle + angle];
        const int side = side_of(&ray);
        int first = task->first_bunch, end = side == -task->sheet.side ? first : task->samples / BUNCH;
        if (task->lengths) end = larger(first, smaller(end, task->lengths[task->first_angle + angle] / BUNCH));
        clip(ray.across, tile.across, &first, &end);
        clip(ray.down, tile.down, &first, &end);
        if (first == end || (task->in_fans && spoke_of(plan, task->first_angle + angle, &(Spoke){0}))) continue;
        const Source source = source_of(task, angle, side, rows);
        const bool inwards = (task->first_angle + angle) % 2; /* So each ray begins with cells that are still cached. */
        const int new_row = (ray.down < 0) == inwards ? 2 * rows * (window - 1) * SIDE : 0;
        const int new_column = inwards ? 0 : 2 * rows * (window - 1), onwards = inwards ? -BUNCH : BUNCH;
        for (int sample = (inwards ? end - 1 : first) * BUNCH, left = end - first; left > 0; left--, sample += onwards) {
            Bunch *next = list + listed % LISTED;
            const int cell = place_window(&own, &ray, tile, sample, next->across, next->down);
            if (cell < 0) continue;
            next->cells = cells + 2 * rows * cell;
            next->new_row = next->cells + new_row, next->new_column = next->cells + new_column;
            UNROLLED for (int n = 0; n < BUNCH; n++) next->samples[n] = take_sample(&source, sample + n, next->made[n], rows);
            if (++listed - added == LISTED) add_bunch(list + added++ % LISTED, next, rows, window);
        }
    }
    for (; added < listed; added++) add_bunch(list + added % LISTED, list + (listed - 1) % LISTED, rows, window);
}

TARGET static void spread_tile(const void *spreading, size_t index, void *workspace) {
    const Spreading *task = spreading;
    const Sheet sheet = task->sheet;
    if (sheet.slots[index] < 0) return;
    const int count = tiles_down(sheet.plan);
    const Tile tile = {(int)index / count * TILE - WINDOW, (int)index % count * TILE + first_tile_down(sheet.plan)};
    float *cells = sheet.pool + (size_t)sheet.slots[index] * TILE_FLOATS * sheet.rows;
    /* Fan by fan, so that each cell takes its samples in one order however many fans come at once. */
    for (int first = 0, end; first < task->angles; first = end) {
        end = task->in_fans ? smaller(task->angles, first + FAN - (task->first_angle + first) % FAN) : task->angles;
#define SPREAD(rows)                                                                                 \
    if (sheet.window == NARROW_WINDOW) spread_rows(task, first, end, tile, cells, rows, NARROW_WINDOW); \
    else spread_rows(task, first, end, tile, cells, rows, WINDOW);                                   \
    if (task->in_fans) spread_fan(task, first, end, tile, cells, rows)
        FOR_ROWS(sheet.rows, SPREAD)
    }
}

INLINE void merge_rows(const Merging *task, int first, const int rows) {
    const Spreading *rays = &task->rays;
    const int count = smaller(MERGED_AT_ONCE, rays->samples - first), floats = 2 * rows;
    for (int angle = 0, ray = rays->first_angle; angle < rays->angles; angle++, ray++) {
        _Alignas(CACHE_LINE) float made[MERGED_AT_ONCE * 2 * BUNDLE];
        const Source source = source_of(rays, angle, side_of(rays->sheet.plan->rays + ray), rows);
        for (int n = 0; n < count; n++) {
            const float *sample = take_sample(&source, first + n, made + n * floats, rows);
            if (sample != made + n * floats) memcpy(made + n * floats, sample, floats * sizeof *made);
        }
        float *to = task->merged + ((size_t)task->firsts[ray] * rays->samples + first) * floats;
        for (int tap = 0; tap < MERGING_TAPS; tap++, to += rays->samples * floats) {
            const float share = task->shares[ray * MERGING_TAPS + tap];
            int at = 0;
            _Pragma("GCC unroll 4") for (; at + LANES <= count * floats; at += LANES) store(to + at, load(to + at) + load(made + at) * share);
            for (; at < count * floats; at++) to[at] += made[at] * share;
        }
    }
}

/* A piece has a few samples of every ray, so that what it adds to stays in the first cache. */
TARGET static void merge(const void *merging, size_t piece, void *workspace) {
    const Merging *task = merging;
#define MERGE(rows) merge_rows(task, (int)piece * MERGED_AT_ONCE, rows)
    FOR_ROWS(task->rays.sheet.rows, MERGE)
}
