/* Ring removal by sorting, before and after numpy's sort. A key has a value above, and its projection below. */

enum { MOST_REACH = 32, RANKS_AT_ONCE = 128 };

/* Maps a float's bits to a signed number of the same order, and back. */
INLINE int32_t in_order(uint32_t bits) { return (int32_t)(bits ^ ((uint32_t)((int32_t)bits >> 31) >> 1)); }

static const uint32_t SIGN = 1u << 31;

/* Writes (column, projection) for the first `count` columns. */
HOT void rank_keys(const uint32_t *sinogram, ptrdiff_t ranks, ptrdiff_t columns, ptrdiff_t count, uint64_t *keys) {
    for (ptrdiff_t start = 0; start < ranks; start += 8)
        for (ptrdiff_t column = 0; column < count; column++)
            for (ptrdiff_t k = start; k < start + 8 && k < ranks; k++)
                keys[column * ranks + k] = (uint64_t)(in_order(sinogram[k * columns + column]) ^ SIGN) << 32 | k;
}

/* The sorted keys are those of `count` columns from `first` on. Columns from `start` to `stop` are written, as
   (column, projection). In a sinogram's own order, a column's values would all fall into a few sets of the cache. */
typedef struct {
    const uint64_t *keys;
    const uint8_t *network;
    uint32_t *out;
    ptrdiff_t pairs, ranks, count;
    int first, reach, start, stop;
} Medians;

HOT void put_medians(const Medians it) {
    int32_t window[2 * MOST_REACH + 1][RANKS_AT_ONCE] = {0};
    for (ptrdiff_t own = it.start - it.first; own < it.stop - it.first; own++)
        for (ptrdiff_t rank = 0; rank < it.ranks; rank += RANKS_AT_ONCE) {
            const ptrdiff_t some = it.ranks - rank < RANKS_AT_ONCE ? it.ranks - rank : RANKS_AT_ONCE;
            for (int place = 0; place <= 2 * it.reach; place++) {
                const ptrdiff_t wanted = own + place - it.reach;
                const ptrdiff_t column = wanted < 0 ? 0 : wanted < it.count ? wanted : it.count - 1;
                for (ptrdiff_t k = 0; k < some; k++) window[place][k] = (it.keys[column * it.ranks + rank + k] >> 32) ^ SIGN;
            }
            for (const uint8_t *pair = it.network; pair < it.network + 2 * it.pairs; pair += 2) {
                int32_t *restrict low = window[pair[0]], *restrict high = window[pair[1]];
                for (int k = 0; k < RANKS_AT_ONCE; k++) {
                    const int32_t one = low[k], other = high[k];
                    low[k] = one < other ? one : other, high[k] = one < other ? other : one;
                }
            }
            for (ptrdiff_t k = 0; k < some; k++) {
                const ptrdiff_t projection = (uint32_t)it.keys[own * it.ranks + rank + k];
                it.out[(it.first + own - it.start) * it.ranks + projection] = in_order(window[it.reach][k]);
            }
        }
}
