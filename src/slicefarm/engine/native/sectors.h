/* What the native files share about sectors. engine/sectors/ has the Python side, and engine/README.md the method. */
#pragma once

enum {
    BUNDLE = 16, /* The most rows that lie side by side in each cell. There may also be 1, 2, 4 or 8. */
    PATCH = 16,  /* Cells are finished and coded in squares of this side. A strip is a column of patches. */
    PATCH_FLOATS = 2 * PATCH * PATCH,
    FIRST_ACROSS = -2 * PATCH, /* Of strip 0. */
    MAX_RUN = 16,
    ROUGH_REACH = 8, NARROW_REACH = 24, FINE_REACH = 28, /* Of the filters in flattening.py. */
    NARROW_WINDOW = 6,
    FAN = 16, FAN_TAPS = 12, FAN_PHASES = 128, LEAST_FAN_SAMPLES = 256, /* See fan.h. */
    MERGING_TAPS = 8, MERGED_AT_ONCE = 16,
    PIECE_STRIPS = 4, PIECE_PATCHES = 40,
    DEPTH = 2 * PATCH, /* A patch is coded in `PATCH` columns of so many numbers, which is the bits of a word. */
    NIBBLE = 4,
    NIBBLE_WORDS = NIBBLE * PATCH, MOST_LOW_WORDS = PATCH_FLOATS - NIBBLE_WORDS,
    FINE = 16,      /* Entries of a rings' table to a cell. */
    KNOT_CELLS = 8, /* Between the values of their gain. */
};

/* Patches of one strip, one below the other. `first` is in patches from the origin. */
typedef struct {
    int16_t strip, first, count;
} Run;

/* The open tiles of a bundle's grids. */
typedef struct {
    const Plan *plan;
    int window; /* These three take the place of the plan's. */
    int64_t ray_origin;
    const float *kernel;
    int rows;
    int side;             /* With -1 or 1, it takes only the rays that are mirrored, or only the others. */
    const int32_t *slots; /* (across, down): where each tile is in the pool, or -1. */
    float *pool;          /* (slot, down, across, 2, row) */
} Sheet;

typedef struct {
    Sheet sheet;
    int first_angle, angles, samples;
    const int32_t *lengths; /* For each of the plan's rays, how many of its samples are wanted. Or NULL. */
    int first_bunch;        /* Those before it have factors of zero. */
    const float *spectra;   /* (angle, sample, 2, row), or NULL. */
    const Complex *factors; /* One for each sample, or NULL. */
    const float *lines;     /* More spectra, or NULL: a steady one for each group, and then the changing one. */
    const float *mix;       /* (angle, 2, row): how much of the two each ray gets. */
    int group;              /* The scan's rays share steady lines in groups of so many. */
    bool in_fans;           /* The spectra have been resampled. */
} Spreading;

/* Rays on their way into fewer others. Each is shared out among `MERGING_TAPS` consecutive ones. */
typedef struct {
    Spreading rays;
    const int32_t *firsts; /* These two are for each of the plan's rays. */
    const float *shares;
    float *merged; /* (ray, sample, 2, row) */
} Merging;

typedef struct {
    const Plan *plan;
    int first_angle, rows;
    const float *spectra; /* (angle, sample, 2, row) */
    const Complex *factors; /* Real ones. */
    const float *taps;    /* (phase, MAX_LANES) */
    float *to;
} Resampling;

/* A patch's numbers are split into their top four bits, which are left to zstd, and the rest, which are noise. */
typedef struct {
    uint8_t *widths;   /* In bits, for each patch. */
    uint32_t *nibbles; /* `NIBBLE_WORDS` for each patch that is not all zeros. */
    uint32_t *lows;    /* `PATCH` words for each further bit. The columns' words take turns. */
} Streams;

typedef struct {
    float step, turns; /* Its phase grows by so many turns with each cell from the origin. */
    const Run *runs, *end;
    Streams streams;
} Sector;

/* Directions from one share of the half turn to another, and how much of each of two lines they have. */
typedef struct {
    float from, to, side, steady, changing, slope;
} Arc;

/* The cells of a sinogram that is made of two fixed lines, as if its angles were dense. */
typedef struct {
    const float *table; /* (radius * FINE, line, 2), or NULL. */
    const Arc *arcs, *end;
    size_t floats; /* From one row's table to the next. `Streaks` may lie between them. */
} Rings;

/* What even rays add to that: the same arcs, times a cosine that goes round once from each ray to the next. */
typedef struct {
    float rays, radius; /* In half a turn, and where the table's zeros end. */
    float table[];
} Streaks;

typedef struct {
    Sheet sheet;
    int reach, first_row, rows;
    const float *taps;     /* By distance. */
    const int32_t *places; /* (strip, patch): where each goes among the cells, or -1. */
    size_t patches;
    const float *steps; /* One for each row, or 0 to leave it out. If NULL, the cells are not coded. */
    Rings less;         /* With a table for each row. */
    float *cells;       /* (row, patch, down, 2, across), or for each row the `room_for` its streams. */
    uint8_t *widths;    /* (row, patch) */
    float *squares;     /* (2, patch, row): the sum of its cells' squares, and that of their changes in steps. */
} Flattening;

typedef struct {
    Plan plan; /* Only the slice's width, the grid's FFT and `unblur`. */
    float scale, step;
    Sector *sectors, *end;
    Rings rings;
    float *squares; /* Of the pixels, for each column. */
    double *sums;   /* Of their blocks. If these are wanted, nothing else is. */
} Decoding;

typedef struct {
    void (*spread)(const void *spreading, size_t tile, void *workspace);
    void (*resample)(const void *resampling, size_t angle, void *workspace);
    void (*merge)(const void *merging, size_t piece, void *workspace);
    void (*flatten)(const void *flattening, size_t run, void *workspace);
    float (*encode)(const float *patch, float step, Streams room, size_t place);
    void (*decode)(const Decoding *task, float *slice, void *workspace);
    void (*tabulate)(const Fft *fft, const float *lines, int columns, float center, const float *gains, float *table,
                     void *workspace);
} SectorKernels;

static inline int side_of(const Ray *ray) { return __builtin_signbit(ray->im_weight) ? -1 : 1; }

static inline int groups_before(const Spreading *task, int angle) {
    return (task->first_angle + angle) / task->group - task->first_angle / task->group;
}
static inline int groups_in(const Spreading *task) { return groups_before(task, task->angles - 1) + 1; }

static inline int first_tile_down(const Plan *plan) { return -(plan->grid_fft.size / 2 + 1) - WINDOW; }
static inline int tiles_across(const Plan *plan) { return (TILE - 1 - first_tile_down(plan)) / TILE; }
static inline int tiles_down(const Plan *plan) { return (TILE - 1 - WINDOW - 2 * first_tile_down(plan)) / TILE; }
static inline int strips_of(int size) { return (size / 2 - 2 * FIRST_ACROSS) / PATCH + 1; }
static inline size_t low_words(int width) { return larger(width - NIBBLE, 0) * PATCH; }
static inline size_t table_floats(int size) { return (size / 2 + 1) * FINE * 4; }

/* Each patch has room for its longest code, which is as long as its floats. So they can be coded in any order. */
static inline Streams room_for(size_t patches, uint8_t *widths, void *words) {
    return (Streams){widths, words, (uint32_t *)words + patches * NIBBLE_WORDS};
}

static inline int patches_down(int size) { return 2 * strips_of(size); }
static inline int pieces_across(int size) { return (strips_of(size) - 1) / PIECE_STRIPS + 1; }

/* An odd number, so that the columns of a strip fall in different sets of the cache. */
static inline int held_lines(int reach) { return PATCH + 2 * reach + 1; }
static inline size_t flatten_workspace_bytes(int reach) {
    return ((held_lines(reach) + 1) * PIECE_STRIPS * PATCH + 2 * reach) * BUNDLE * sizeof(Complex);
}

static inline size_t decode_workspace_bytes(const Plan *plan) {
    const int size = plan->grid_fft.size;
    return sizeof(Complex) * PATCH * (size + strips_of(size) * round_up(plan->slice_columns, 2 * MAX_LANES));
}
