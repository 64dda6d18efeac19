/* What the two back-projections in image space share. */
#pragma once

#include <float.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if defined(__FAST_MATH__) || (FLT_EVAL_METHOD != 0 && FLT_EVAL_METHOD != 16)
#error "Every float operation must round as IEEE 754 says. Build without -ffast-math and x87 arithmetic."
#endif

#define UNROLLED _Pragma("GCC unroll 16")

enum {
    MAX_COLUMNS = 8192,
    TILE = 8, /* Sums are kept in square tiles of this side. */
    TILE_PIXELS = TILE * TILE,
    MARGIN = 16,        /* Filtered samples before the circle's first. A tile on the rim reaches 10 beyond it. */
    FRACTION_BITS = 23, /* Detector positions are fixed-point numbers. Their fraction fills a float's mantissa. */
    LANES = 16,         /* Lines that are filtered side by side. A line is one row of one projection. */
    GROUP_ROWS = 4,     /* Rows that share one calculation of the geometry. */
    CACHE_LINE = 64,
};

/* A tile holds its four quarters one after another, so that a vector of any width covers a compact patch. */
static inline int pixel_right(int pixel) { return (pixel >> 2 & 4) | (pixel & 3); }
static inline int pixel_down(int pixel) { return (pixel >> 3 & 4) | (pixel >> 2 & 3); }

/* The slice coordinates of a tile's top left pixel. */
typedef struct {
    int16_t top, left;
} Tile;

/* One angle's geometry, as fixed-point positions along a filtered line. */
typedef struct {
    int64_t origin;      /* Of the slice's top left pixel. */
    int32_t right, down; /* The change from one pixel to the next. */
    int32_t backward;    /* The sum of those two steps that are negative. */
    float weight;
} View;

/* The pixels' positions relative to the first in their tile. */
typedef struct {
    _Alignas(CACHE_LINE) int32_t of[TILE_PIXELS];
} Offsets;

typedef struct {
    float re, im;
} Complex;

/* Everything that follows from a scan's settings. It never changes once it is built. */
typedef struct {
    int columns, angles, tile_count;
    int points;      /* Of the complex FFT: a power of two, at least `columns`. */
    int line_floats; /* From one filtered line to the next. */
    Tile *tiles;     /* Those that touch the circle, neighbours close together. */
    int *tile_at;    /* Their places in that list, by (top, left) / TILE. -1 outside the circle. */
    View *views;
    Offsets *offsets;
    Complex *twiddles; /* exp(-2 pi i k / points) for k below points / 2. */
    Complex *response; /* Two factors a frequency, in bit-reversed order: for itself, and for its mirror image. */
} Plan;

typedef enum { UINT8, UINT16, UINT32, FLOAT32 } PixelType;

/* What the package's correct.h reads. */
typedef struct {
    const char *pixels;
    ptrdiff_t frame_stride, row_stride; /* In bytes. */
    PixelType pixel_type;
    const float *dark, *gain; /* (row, column) */
    int columns;
    const float *ceiling;     /* For each row. */
} Frames;

/* One FFT point of LANES lines. */
typedef struct {
    _Alignas(CACHE_LINE) float re[LANES];
    float im[LANES];
} Point;

/* Consecutive projections on their way into the sums of consecutive rows. */
typedef struct {
    const Plan *plan;
    int first_angle, angles, rows;
    Frames frames;
    float *filtered; /* (row, angle, line_floats) */
    float *sums;     /* (row, tile, pixel). All zero if `first_angle` is 0. */
} Chunk;

/* The same arithmetic, compiled for one instruction set. */
typedef struct {
    void (*filter)(const Chunk *chunk, size_t first_line, int lines, Point *workspace);
    void (*backproject)(const Chunk *chunk, int first_row, int rows, int first_tile, int tiles);
} Kernels;

extern const Kernels avx2_kernels, avx512_kernels;

static inline size_t sum_floats(const Plan *plan) { return (size_t)plan->tile_count * TILE_PIXELS; }

/* Enough for `points` of the FFT, followed by LANES corrected lines. */
static inline size_t workspace_points(const Plan *plan) { return 2 * (size_t)plan->points; }

/* plan.c. `angles` holds a cosine, a sine and a weight each. `axis` is the axis's position past MARGIN. */
Plan *plan_new(int columns, double axis, const double *angles, int angle_count, const Complex *twiddles,
               const Complex *response, int points);
void plan_free(Plan *plan);
void plan_unpack(const Plan *plan, const float *sum, float scale, float *slice);
