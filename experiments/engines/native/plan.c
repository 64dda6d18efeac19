/* A scan's tables, and the way from tiled sums back to an image. */
#include <stdlib.h>
#include <string.h>

#include "engine.h"

enum { BAND = 8 * TILE }; /* Tiles are listed down bands of this width, so that any run of them is compact. */

static int smaller(int a, int b) { return a < b ? a : b; }
static int clamp(int value, int low, int high) { return value < low ? low : smaller(value, high); }

static bool in_circle(int columns, int top, int left) {
    int x = left - columns / 2, y = columns / 2 - 1 - top;
    return 4 * (x * x + y * y) <= columns * columns;
}

static bool touches_circle(int columns, int top, int left) {
    return in_circle(columns, clamp(columns / 2 - 1, top, top + TILE - 1), clamp(columns / 2, left, left + TILE - 1));
}

static int tiles_across(int columns) { return (columns + TILE - 1) / TILE; }

static void list_tiles(Plan *plan) {
    int columns = plan->columns;
    for (int band = 0; band < columns; band += BAND)
        for (int top = 0; top < columns; top += TILE)
            for (int left = band; left < smaller(band + BAND, columns); left += TILE) {
                int place = touches_circle(columns, top, left) ? plan->tile_count++ : -1;
                plan->tile_at[top / TILE * tiles_across(columns) + left / TILE] = place;
                if (place >= 0) plan->tiles[place] = (Tile){(int16_t)top, (int16_t)left};
            }
}

static int32_t fixed_point(double value) { return (int32_t)(value * (1 << FRACTION_BITS) + (value < 0 ? -0.5 : 0.5)); }

static View view_from(int columns, double axis, double cosine, double sine, double weight) {
    View view = {.right = fixed_point(cosine), .down = -fixed_point(sine), .weight = (float)weight};
    view.backward = smaller(view.right, 0) + smaller(view.down, 0);
    view.origin = (int64_t)((MARGIN + axis) * (1 << FRACTION_BITS)) - (int64_t)view.right * (columns / 2) -
                  (int64_t)view.down * (columns / 2 - 1);
    return view;
}

Plan *plan_new(int columns, double axis, const double *angles, int angle_count, const Complex *twiddles,
               const Complex *response, int points) {
    Plan *plan = malloc(sizeof *plan);
    if (!plan) return NULL;
    size_t side = tiles_across(columns);
    *plan = (Plan){
        .columns = columns,
        .angles = angle_count,
        .points = points,
        /* Room for the rim and for a whole vector. An odd number of cache lines spreads lines over the cache's sets. */
        .line_floats = ((columns + 3 * MARGIN + 15) / 16 | 1) * 16,
        .tiles = malloc(side * side * sizeof(Tile)),
        .tile_at = malloc(side * side * sizeof(int)),
        .views = malloc(angle_count * sizeof(View)),
        .offsets = aligned_alloc(CACHE_LINE, angle_count * sizeof(Offsets)),
        .twiddles = malloc(points / 2 * sizeof(Complex)),
        .response = malloc(2 * points * sizeof(Complex)),
    };
    if (!plan->tiles || !plan->tile_at || !plan->views || !plan->offsets || !plan->twiddles || !plan->response) {
        plan_free(plan);
        return NULL;
    }
    list_tiles(plan);
    memcpy(plan->twiddles, twiddles, points / 2 * sizeof(Complex));
    memcpy(plan->response, response, 2 * points * sizeof(Complex));
    for (int angle = 0; angle < angle_count; angle++, angles += 3) {
        View view = plan->views[angle] = view_from(columns, axis, angles[0], angles[1], angles[2]);
        for (int pixel = 0; pixel < TILE_PIXELS; pixel++)
            plan->offsets[angle].of[pixel] = pixel_right(pixel) * view.right + pixel_down(pixel) * view.down;
    }
    return plan;
}

void plan_free(Plan *plan) {
    free(plan->tiles);
    free(plan->tile_at);
    free(plan->views);
    free(plan->offsets);
    free(plan->twiddles);
    free(plan->response);
    free(plan);
}

static void unpack_tile(int columns, Tile tile, const float *restrict sum, float scale, float *restrict slice) {
    int top = tile.top, left = tile.left, bottom = top + TILE - 1, right = left + TILE - 1;
    float *corner = slice + (size_t)top * columns + left;
    if (bottom < columns && right < columns && in_circle(columns, top, left) && in_circle(columns, top, right) &&
        in_circle(columns, bottom, left) && in_circle(columns, bottom, right)) {
        UNROLLED for (int pixel = 0; pixel < TILE_PIXELS; pixel += 4) {
            float *four = corner + pixel_down(pixel) * columns + pixel_right(pixel);
            for (int next = 0; next < 4; next++) four[next] = sum[pixel + next] * scale;
        }
        return;
    }
    for (int pixel = 0; pixel < TILE_PIXELS; pixel++) {
        int down = pixel_down(pixel), across = pixel_right(pixel);
        if (top + down < columns && left + across < columns && in_circle(columns, top + down, left + across))
            corner[down * columns + across] = sum[pixel] * scale;
    }
}

/* Writes the pixels inside the circle, and leaves the others as they are. Going in the image's order is faster than
 * going in the sum's. */
void plan_unpack(const Plan *plan, const float *sum, float scale, float *slice) {
    int side = tiles_across(plan->columns);
    for (const int *place = plan->tile_at; place < plan->tile_at + side * side; place++)
        if (*place >= 0) unpack_tile(plan->columns, plan->tiles[*place], sum + *place * TILE_PIXELS, scale, slice);
}
