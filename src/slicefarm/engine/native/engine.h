/* What the native files share. docs/engine.md has the geometry, and engine/README.md the formulas.
 *
 * A row's sum is half of its slice's spectrum, on a grid of complex cells. A cell's `across` is the frequency that
 * belongs to the slice's first index, and its `down` belongs to the second: the way back transposes once.
 */
#pragma once

#include <float.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if defined(__FAST_MATH__) || (FLT_EVAL_METHOD != 0 && FLT_EVAL_METHOD != 16)
#error "Every float operation must round as IEEE 754 says. Build without -ffast-math and x87 arithmetic."
#endif

#define UNROLLED _Pragma("GCC unroll 16")

/* grid.py has these too. */
enum {
    WINDOW = 8,       /* A sample is spread over a square of cells of this side. */
    BUNCH = 2,        /* Neighbouring samples that share one window. */
    TILE = 64,        /* A tile takes the windows whose first cell is in a square of this side. */
    PHASES = 64,      /* The kernel is tabulated at this many offsets a cell, */
    OFFSET_CELLS = 2, /* up to this many cells. */
};

enum {
    SIDE = TILE + WINDOW, /* A tile has room for the whole of its windows, so no two threads write the same cell. */
    TILE_FLOATS = 2 * SIDE * SIDE,
    FRACTION_BITS = 32, /* Positions on the grid are fixed-point numbers. */
    GROUP_ROWS = 8, /* Rows that share one calculation of the weights. */
    PARTS = 16,     /* Narrower lines are not judged. */
    MAX_LANES = 16,
    MAX_COLUMNS = 16384,
    CACHE_LINE = 64,
};

typedef struct {
    float re, im;
} Complex;

typedef struct {
    int size;                /* Has no prime factor above 5. */
    const Complex *twiddles; /* exp(-2 pi i k / size) */
    int *place;              /* Where the transform leaves each frequency. */
} Fft;

/* The grid coordinates of a tile's first cell. */
typedef struct {
    int32_t across, down;
} Tile;

/* One projection's spectrum lies along a ray from the grid's origin. */
typedef struct {
    int64_t across, down;       /* From one sample to the next. */
    float re_weight, im_weight; /* Opposite if the ray was mirrored into the half that is kept. */
    double unpaired;            /* From 0 to 1: how far the columns' shares give way to equal ones. */
} Ray;

/* Everything that follows from a scan's width and angles. plan.py makes the tables, and they never change. */
typedef struct {
    int columns, angles, tile_count;
    int slice_columns;  /* More than the detector's for a half acquisition. */
    int samples;        /* On a ray: a whole number of bunches. */
    int64_t ray_origin; /* On both axes. Rounding a sample's position down then gives the first cell that it reaches. */
    Fft line_fft, grid_fft;
    const Ray *rays;
    const Tile *tiles;   /* Those that touch the half disc of frequencies. */
    const float *kernel; /* (offset, cell, 2): each weight twice, for a real and an imaginary part. */
    const float *unblur; /* Undoes the kernel, by distance from the axis. */
} Plan;

enum { SUMMED_SIDE = 8 }; /* Of the blocks of pixels that decoding can add up, for coarse views. */

typedef enum { UINT8, UINT16, UINT32, FLOAT32 } PixelType;

/* Raw projections, and what corrects them. A line is one row of one projection. */
typedef struct {
    int angles, rows, columns;
    const char *pixels;
    ptrdiff_t frame_stride, row_stride; /* In bytes. */
    PixelType pixel_type;
    const float *dark, *gain; /* (row, column). A bad pixel's gain is NaN. */
    const float *ceiling;     /* For each row, the count at which its pixels clip. With NaN, they hold line integrals. */
} Frames;

/* FIRST_LIGHT is good, and makes every earlier line of its row bad. verdicts.py has these three types too. */
typedef enum { GOOD, FILL, NO_BEAM, NO_SAMPLE, FIRST_LIGHT } Verdict;

/* In p = -ln T. It leaves 13.5% of the light. */
static const float DARKER = 2;

/* What one line shows, from the means of p = -ln T over `PARTS` parts of its width. */
typedef struct {
    float level, clearest;          /* Their mean, and the least. */
    float contrast, inner_contrast; /* Their standard deviation, and that without the two at the ends. */
    int32_t mended;                 /* Counts that were clamped or filled. */
    int32_t blank;                  /* FILL or NO_BEAM if it measures nothing. Only its row's history tells why. */
    int32_t verdict;
    float means[PARTS];
} Reading;

/* What the good lines of one row have shown. */
typedef struct {
    float level, clearest, step; /* Running means. A step is a level's distance from that mean. */
    float best_clearest, least_contrast;
    int32_t lit;    /* Whether any was not blank. */
    int32_t anchor; /* The opening's most typical line, from which the others are judged. */
    float last[PARTS];   /* The means of the last good line. */
    float pace;          /* The most that a part has changed from one line to the next, slowly forgotten. */
    float hidden;        /* How much the level rose where the view was blocked. */
    int32_t run, cause;  /* The lines since the last good one, and their verdict if a jump gave it. */
    int32_t longest_run; /* So many lines may be left out for a jump. After that, the new picture is the sample. */
} History;

/* Consecutive projections on their way into the sums of consecutive rows. */
typedef struct {
    const Plan *plan;
    int first_angle;
    Frames frames;
    bool sweep;              /* Each row has a centre, and so the next two tables, of its own. */
    const Complex *response; /* Two factors a sample: for its frequency in the line's FFT, and for the mirrored one. */
    const float *shares;     /* A factor for each column. */
    const float *weights;    /* A further factor for each line, or NULL. */
    History *histories;      /* One for each row, or NULL to take every line as good. */
    Reading *readings;       /* One for each line. */
    Complex *spectra;        /* (line / lanes, sample, line % lanes), with line = angle * rows + row */
    float *sums;             /* (row, tile, down, across, 2). If NULL, the spectra are laid out for a sheet. */
    bool measured;           /* The readings are given, and are those of the lines before phase retrieval. */
    float *logarithms;       /* Room for `line_floats` for each line, if their ln T is still needed. Or NULL. */
} Chunk;

/* Frames on their way through Paganin's filter. Only `rows` of their rows come out, from `first_row` on. */
typedef struct {
    Frames frames;
    int first_row, rows;
    Fft fft;               /* For half a row and its padding. */
    const int32_t *counts; /* For each frequency up to the highest: how many weights it has. The first has most. */
    const float *weights;  /* (frequency, distance in rows) */
    Reading *readings;
    float *lines;
    float *spectra, *padded;  /* Scratch: the frame's rows and then those that come out, and a line for each lane. */
    float *series, *counted;  /* Scratch: four series for each of a few frequencies, and one more. */
    size_t across;            /* A series has a value for each row, and room for the widest sum on both sides. */
} Retrieval;
enum { SERIES_AHEAD = 4 };

static inline int smaller(int a, int b) { return a < b ? a : b; }
static inline int larger(int a, int b) { return a > b ? a : b; }
static inline size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }
static inline int wrap(int index, int size) { return (index % size + size) % size; }

#include "sectors.h"

/* moving.py and medians.py have these too. */
enum { POWER_REACH = 4, SPARE = 5, FAR = 2, BETTER = 3, MAX_MEDIAN_REACH = 63 };

/* The parts of a scan, as one row saw them, on their way to being matched with shifted other parts. */
typedef struct {
    int parts, columns, shift_count, most_parts;
    const float *shapes; /* (part, padded column) */
    const float *least;  /* (part, column): the change from another part that is worth explaining. */
    const float *most;   /* (shift, most_parts, column): the misfit that a shift may leave. */
    const float *shifts;
    uint8_t *matches; /* (2, part, column): with how many others a part matches at all, and best at a far shift. */
} Matching;

static inline size_t padded_width(int columns) { return columns + 2 * (POWER_REACH + SPARE); }

/* A chunk that has kept its logarithms, on their way into the totals of the scan's parts. */
typedef struct {
    const Chunk *chunk;
    const uint8_t *parts; /* One for each projection. */
    double *totals;       /* (part, row, column), from the chunk's first row on. */
    size_t part_stride;
} Totalling;

typedef struct {
    void (*total_kept)(const void *totalling, size_t row, void *workspace);
    void (*total)(const Frames *frames, int row, const bool *good, double *totals);
    void (*match)(const Matching *task, int now, int then);
    void (*median)(const float *padded, int columns, int reach, int32_t *keys, float *medians);
} StripeKernels;

/* The same arithmetic, compiled for one instruction set. Workspaces are aligned to cache lines. */
typedef struct {
    int lanes;
    Reading (*correct)(const Frames *frames, ptrdiff_t angle, ptrdiff_t row, float *line);
    void (*transform_lines)(const Chunk *chunk, size_t first_line, int lines, void *workspace);
    void (*spread)(const Chunk *chunk, int tile, int first_row, int rows);
    void (*invert)(const Plan *plan, const float *sum, float scale, float *slice, void *workspace);
    void (*retrieve)(const Retrieval *task, int angle);
    SectorKernels sectors;
    StripeKernels stripes;
} Kernels;

extern const Kernels portable_kernels, avx2_kernels, avx512_kernels;

/* The FFT's passes. Ending on 4 rather than 2 halves the number of the shortest loops. */
static inline int radix_of(int size) { return size % 5 == 0 ? 5 : size % 3 == 0 ? 3 : size == 8 || size == 2 ? 2 : 4; }

static inline size_t sum_floats(const Plan *plan) { return (size_t)plan->tile_count * TILE_FLOATS; }

/* A corrected line with room on both sides. An odd number of cache lines spreads lines over the cache's sets. */
static inline size_t line_floats(const Plan *plan) { return (round_up(plan->columns, MAX_LANES) + 2 * MAX_LANES) | 16; }

static inline size_t padded_floats(const Retrieval *task) {
    return (round_up(task->fft.size + task->frames.columns / 2, MAX_LANES) + 2 * MAX_LANES) | 16;
}

/* The FFT's points, then the corrected lines. */
static inline size_t lines_workspace_bytes(const Plan *plan) {
    return MAX_LANES * (plan->line_fft.size * sizeof(Complex) + line_floats(plan) * sizeof(float));
}

/* The cells from the first tile's `across` to beyond the highest frequency's window. */
static inline size_t cells_across(const Plan *plan) {
    return round_up(plan->grid_fft.size / 2 + 2 * WINDOW, MAX_LANES);
}

/* The FFT's points, then the grid after its first transform. */
static inline size_t invert_workspace_bytes(const Plan *plan) {
    return sizeof(Complex) *
           (MAX_LANES * plan->grid_fft.size + cells_across(plan) * round_up(plan->slice_columns, 2 * MAX_LANES));
}

/* judge.c */
void summarise(Reading *line);
void judge(Reading *line, History *past);
void judge_opening(Reading *lines, int angles, int rows, History *histories);

/* team.c */
typedef struct Team Team;
Team *team_new(int threads);
void team_free(Team *team);
bool team_add(Team *team, const Kernels *kernels, Chunk chunk);
typedef void (*Piece)(const void *task, size_t index, void *workspace);
bool team_each(Team *team, Piece work, const void *task, size_t count, size_t workspace_bytes);

/* What rounding did, in steps: the sum of the squared changes, the largest change, and the largest value. */
typedef struct {
    double squares;
    float most, most_steps;
} Change;

double sum_of_squares(const float *values, size_t count);
Change round_to_step(const float *values, size_t count, float step, float *rounded);
