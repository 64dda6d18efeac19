/* Spreads neighbouring rays together, for a third of the arithmetic. engine/README.md has the idea.
 *
 * The rays of a fan are sampled anew where they cross the same lines of the grid, its ribs. On a rib they need only be
 * spread along it, and their sum is then spread across it once for all.
 *
 * New samples are true only if the spectrum fades in and out smoothly, and is zero before `FAN_FIRST`.
 */
enum { FAN_FIRST = 48, LISTED_WEIGHTS = 4, FAN_BEHIND = FAN_TAPS / 2 - 1 };

/* A ray of a fan. These are its steps from one rib to the next: across the ribs, along them, and in its own samples. */
typedef struct {
    int64_t across, along, samples;
    int first, end; /* The ribs on which it has anything. */
} Spoke;

INLINE const Ray *leader_of(const Plan *plan, int angle) { return plan->rays + angle - angle % FAN; }
INLINE bool is_steep(const Ray *ray) { return llabs(ray->down) > llabs(ray->across); }

/* False if it points too far from its fan's first ray. New samples lie as far apart as they can without wrapping. */
INLINE bool spoke_of(const Plan *plan, int angle, Spoke *spoke) {
    const Ray *leader = leader_of(plan, angle), *own = plan->rays + angle;
    const bool steep = is_steep(leader);
    const int64_t across = (steep ? leader->down : leader->across) / 16 * 25, along = steep ? own->across : own->down;
    const double samples = (double)across / (double)(steep ? own->down : own->across), one = 1ll << FRACTION_BITS;
    if (!(samples > 1.4 && samples < 1.68) || llabs(across) > one || llabs(along - (steep ? leader->across : leader->down)) > llabs(across) / 4)
        return false;
    *spoke = (Spoke){across, (int64_t)(samples * (double)along), (int64_t)(samples * one), (int)(FAN_FIRST / samples),
                     (int)((plan->samples - FAN_TAPS / 2 - 1) / samples) + 1};
    return true;
}

/* `DO` is given a type of vector, of which a cell has `COUNT`. */
#define FOR_CELLS(rows, DO)                   \
    if (2 * rows >= LANES) CELLS_OF(LANES, DO) \
    else if (rows == 4) CELLS_OF(8, DO)       \
    else if (rows == 2) CELLS_OF(4, DO)       \
    else CELLS_OF(2, DO)
#define CELLS_OF(lanes, DO) \
    { typedef float Type __attribute__((vector_size(lanes * sizeof(float)), aligned(sizeof(float)), may_alias)); DO }
#define COUNT (int)(2 * rows * sizeof(float) / sizeof(Type))

INLINE void interpolate(const float *samples, const float *weights, float *restrict to, const int rows) {
    FOR_CELLS(rows, UNROLLED for (int v = 0; v < COUNT; v++) {
        const Type *from = (const Type *)samples + v;
        Type sums[2];
        UNROLLED for (int tap = 0; tap < 2; tap++) sums[tap] = from[tap * COUNT] * weights[tap];
        UNROLLED for (int tap = 2; tap < FAN_TAPS; tap++) sums[tap % 2] += from[tap * COUNT] * weights[tap];
        ((Type *)to)[v] = sums[0] + sums[1];
    })
}

INLINE void resample_rows(const Resampling *task, size_t index, float *shares, const int rows) {
    const int samples = task->plan->samples, floats = 2 * rows;
    const float *from = task->spectra + index * samples * floats;
    float *to = task->to + index * samples * floats, weights[LISTED_WEIGHTS][MAX_LANES];
    Spoke spoke;
    if (!spoke_of(task->plan, task->first_angle + (int)index, &spoke)) return (void)memcpy(to, from, samples * floats * sizeof *to);
    const float spacing = (float)spoke.samples * 0x1p-32f;
    for (int k = 0; k < samples + MAX_LANES; k++) shares[k] = k < samples ? task->factors[k].re * spacing : 0;
    for (int64_t rib = spoke.first, behind = rib - LISTED_WEIGHTS / 2; behind < spoke.end; rib++, behind++) { /* Weights go ahead. */
        if (rib < spoke.end) {
            const int64_t at = rib * spoke.samples, phase = (uint32_t)at * (int64_t)FAN_PHASES;
            const float *before = task->taps + (phase >> FRACTION_BITS) * MAX_LANES, fraction = (float)(uint32_t)phase * 0x1p-32f;
            UNROLLED for (int tap = 0; tap < FAN_TAPS; tap += LANES)
                store(weights[rib % LISTED_WEIGHTS] + tap, (load(before + tap) + fraction * (load(before + MAX_LANES + tap) - load(before + tap))) *
                                                       load(shares + (at >> FRACTION_BITS) - FAN_BEHIND + tap));
        }
        if (behind < spoke.first) continue;
        UNROLLED for (int at = 0; at < floats; at += MAX_LANES) __builtin_prefetch(to + (behind + 16) * floats + at, 1);
        interpolate(from + ((behind * spoke.samples >> FRACTION_BITS) - FAN_BEHIND) * floats, weights[behind % LISTED_WEIGHTS], to + behind * floats, rows);
    }
}

#define FOR_ROWS(rows, DO) \
    switch (rows) { case 1: DO(1); break; case 2: DO(2); break; case 4: DO(4); break; case 8: DO(8); break; default: DO(BUNDLE); }

/* A ray of a fan gets a sample for each rib. Any other is copied. */
TARGET static void resample(const void *resampling, size_t index, void *workspace) {
    const Resampling *task = resampling;
#define RESAMPLE(rows) resample_rows(task, index, workspace, rows)
    FOR_ROWS(task->rows, RESAMPLE)
}

INLINE void add_along(float *restrict cells, const float *restrict sample, const Weights *weights, const int rows) {
    FOR_CELLS(rows, UNROLLED for (int step = 0; step < WINDOW; step++) UNROLLED for (int v = 0; v < COUNT; v++)
        ((Type *)cells)[step * COUNT + v] += ((const Type *)sample)[v] * ((const float *)weights)[2 * step];)
}

/* Moves one cell of each of two ribs into the tile. */
INLINE void add_across(float *restrict cells, int stride, float *first, float *second, float weights[BUNCH][WINDOW + 1], const int rows) {
    FOR_CELLS(rows, UNROLLED for (int v = 0; v < COUNT; v++) {
        const Type one = ((Type *)first)[v];
        const Type other = ((Type *)second)[v];
        ((Type *)first)[v] = ((Type *)second)[v] = (Type){0};
        UNROLLED for (int step = 0; step <= WINDOW; step++)
            ((Type *)(cells + step * stride))[v] += one * weights[0][step] + other * weights[1][step];
    })
}

/* These of the task's rays belong to one fan. */
INLINE void spread_fan(const Spreading *task, int first_angle, int end_angle, Tile tile, float *cells, const int rows) {
    const Plan *plan = task->sheet.plan, own = {.kernel = task->sheet.kernel};
    const bool steep = is_steep(leader_of(plan, task->first_angle + first_angle));
    const int64_t one = 1ll << FRACTION_BITS, floats = 2 * rows;
    const int corner_across = steep ? tile.down : tile.across, corner_along = steep ? tile.across : tile.down;
    const int stride_across = (steep ? SIDE : 1) * floats, stride_along = (steep ? 1 : SIDE) * floats;
    Spoke spokes[FAN];
    const float *samples[FAN];
    int count = 0, first_pair = INT32_MAX, end_pair = 0;
    for (int angle = first_angle; angle < end_angle; angle++) {
        if (side_of(plan->rays + task->first_angle + angle) == -task->sheet.side || !spoke_of(plan, task->first_angle + angle, spokes + count)) continue;
        int first = spokes[count].first / BUNCH, end = (spokes[count].end + 1) / BUNCH;
        clip(spokes[count].across, corner_across, &first, &end);
        clip(spokes[count].along, corner_along, &first, &end);
        if (first == end) continue;
        first_pair = smaller(first_pair, first), end_pair = larger(end_pair, end);
        samples[count++] = task->spectra + (size_t)angle * task->samples * floats;
    }
    _Alignas(CACHE_LINE) float ribs[BUNCH * SIDE * 2 * BUNDLE];
    if (count) memset(ribs, 0, BUNCH * SIDE * floats * sizeof *ribs);
    for (int pair = first_pair; pair < end_pair; pair++) {
        float weights[BUNCH][WINDOW + 1] = {0};
        int64_t places[BUNCH];
        int left = TILE, top = TILE, bottom = -WINDOW;
        UNROLLED for (int n = 0; n < BUNCH; n++) {
            places[n] = task->sheet.ray_origin + (BUNCH * pair + n) * spokes->across - corner_across * one;
            if (places[n] >= 0) left = smaller(left, (int)(places[n] >> FRACTION_BITS));
        }
        for (int n = 0, rib = BUNCH * pair; n < BUNCH; n++, rib++) {
            if (places[n] < 0 || places[n] >= TILE * one) continue;
            Weights along[FAN], across = weights_at(&own, (uint32_t)places[n]);
            int starts[FAN];
            UNROLLED for (int step = 0; step < WINDOW; step++)
                weights[n][(places[n] >> FRACTION_BITS) - left + step] = ((const float *)&across)[2 * step];
            for (int k = 0; k < count; k++) {
                const int64_t place = task->sheet.ray_origin + rib * spokes[k].along - corner_along * one;
                starts[k] = rib < spokes[k].first || rib >= spokes[k].end || place >= TILE * one ? -1 : (int)(place >> FRACTION_BITS);
                along[k] = weights_at(&own, (uint32_t)place);
            }
            for (int k = 0; k < count; k++) {
                if (starts[k] < 0) continue;
                UNROLLED for (int at = 0; at < floats; at += MAX_LANES) __builtin_prefetch(samples[k] + (rib + 3) * floats + at);
                add_along(ribs + (n * SIDE + starts[k]) * floats, samples[k] + rib * floats, along + k, rows);
                top = smaller(top, starts[k]), bottom = larger(bottom, starts[k]);
            }
        }
        const int ahead = spokes->across > 0 ? WINDOW + 2 : -3; /* The next pairs' cells. */
        for (int at = top; at < bottom + WINDOW; at++) {
            float *to = cells + left * stride_across + at * stride_along;
            UNROLLED for (int k = 0; k < 2 * floats; k += MAX_LANES)
                __builtin_prefetch(to + (ahead + k / floats) * stride_across + k % floats, 1, 2);
            add_across(to, stride_across, ribs + at * floats, ribs + (SIDE + at) * floats, weights, rows);
        }
    }
}
