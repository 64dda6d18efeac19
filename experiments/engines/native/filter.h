/* From raw counts to weighted, filtered lines. Included once for each instruction set, which defines TARGET.
 *
 * These are plain loops for the compiler to vectorise. None mixes two lines, and none has a float sum to reorder.
 */
#include <string.h>

#include "engine.h"

static inline int smaller(int a, int b) { return a < b ? a : b; }

/* The package's own, with what it expects of the package's vectors.h. */
#define INLINE TARGET static inline
#define LANES WIDTH
enum { ABREAST = 1 };
#define EACH_ABREAST(vectors, value) for (int v = 0; v < ABREAST; v++) vectors[v] = value;
INLINE void store(float *to, Floats vector) { memcpy(to, &vector, sizeof vector); }
#include "correct.h"
#undef LANES

#define EACH_LANE for (int lane = 0; lane < LANES; lane++)

TARGET static inline void split(Point *restrict a, Point *restrict b, Complex turn) {
    EACH_LANE {
        float re = a->re[lane] - b->re[lane], im = a->im[lane] - b->im[lane];
        a->re[lane] += b->re[lane];
        a->im[lane] += b->im[lane];
        b->re[lane] = re * turn.re - im * turn.im;
        b->im[lane] = re * turn.im + im * turn.re;
    }
}

TARGET static inline void join(Point *restrict a, Point *restrict b, Complex turn) {
    EACH_LANE {
        float re = b->re[lane] * turn.re + b->im[lane] * turn.im, im = b->im[lane] * turn.re - b->re[lane] * turn.im;
        b->re[lane] = a->re[lane] - re;
        b->im[lane] = a->im[lane] - im;
        a->re[lane] += re;
        a->im[lane] += im;
    }
}

/* A radix-2 FFT that leaves the frequencies in bit-reversed order. Depth first, so that most of it runs in cache. */
TARGET static void transform(Point *points, int count, const Complex *twiddles, int step) {
    int half = count / 2;
    for (int k = 0; k < half; k++) split(points + k, points + half + k, twiddles[k * step]);
    if (half == 1) return;
    transform(points, half, twiddles, 2 * step);
    transform(points + half, half, twiddles, 2 * step);
}

TARGET static void transform_back(Point *points, int count, const Complex *twiddles, int step) {
    int half = count / 2;
    if (half > 1) {
        transform_back(points, half, twiddles, 2 * step);
        transform_back(points + half, half, twiddles, 2 * step);
    }
    for (int k = 0; k < half; k++) join(points + k, points + half + k, twiddles[k * step]);
}

/* factors[0] * own + factors[1] * conj(mirror) */
TARGET static inline Point mix(const Point *own, const Point *mirror, const Complex *factors) {
    Point mixed;
    Complex a = factors[0], b = factors[1];
    EACH_LANE {
        float re = own->re[lane], im = own->im[lane], mirror_re = mirror->re[lane], mirror_im = mirror->im[lane];
        mixed.re[lane] = (a.re * re - a.im * im) + (b.re * mirror_re + b.im * mirror_im);
        mixed.im[lane] = (a.re * im + a.im * re) + (b.im * mirror_re - b.re * mirror_im);
    }
    return mixed;
}

/* In bit-reversed order, the frequencies k and -k lie at mirrored places between two powers of two. */
TARGET static void apply_response(Point *points, int count, const Complex *response) {
    points[0] = mix(points, points, response);
    for (int start = 1; start < count; start *= 2)
        for (int low = start, high = 2 * start - 1; low <= high; low++, high--) {
            Point mixed = mix(points + low, points + high, response + 2 * low);
            points[high] = mix(points + high, points + low, response + 2 * high);
            points[low] = mixed;
        }
}

/* A line's even samples are the real parts and its odd samples the imaginary parts. Packing two lines into one
 * transform instead would make the rounding of each depend on the other. */
TARGET static void filter(const Chunk *chunk, size_t first_line, int lines, Point *workspace) {
    const Plan *plan = chunk->plan;
    const int columns = plan->columns, points = plan->points;
    float(*samples)[LANES] = (float(*)[LANES])workspace, *line = (float *)(workspace + points);

    memset(workspace, 0, points * sizeof *workspace);
    for (int lane = 0; lane < lines; lane++) {
        ptrdiff_t row = (first_line + lane) / chunk->angles, angle = (first_line + lane) % chunk->angles;
        float counts[MAX_COLUMNS];
        correct(&chunk->frames, angle, row, line, counts);
        /* The differences of -ln T. Zeros after them stand for edge values that repeat for ever. */
        for (int column = 1; column < columns; column++) samples[column][lane] = line[column - 1] - line[column];
    }
    transform(workspace, points, plan->twiddles, 1);
    apply_response(workspace, points, plan->response);
    transform_back(workspace, points, plan->twiddles, 1);
    for (int lane = 0; lane < lines; lane++) {
        float *filtered = chunk->filtered + (first_line + lane) * plan->line_floats;
        float weight = plan->views[chunk->first_angle + (first_line + lane) % chunk->angles].weight;
        for (int at = 0; at < plan->line_floats; at++)
            filtered[at] = weight * samples[(at - MARGIN) & (2 * points - 1)][lane];
    }
}
