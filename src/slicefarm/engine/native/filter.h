/* From raw counts to weighted, filtered lines. Included once for each instruction set, which defines TARGET.
 *
 * These are plain loops for the compiler to vectorise. None mixes two lines, and none has a float sum to reorder.
 */
#include <math.h>
#include <string.h>

#include "engine.h"

#define EACH_LANE for (int lane = 0; lane < LANES; lane++)

static const float MIN_TRANSMISSION = 1e-6f, MAX_TRANSMISSION = 1e6f;

/* For positive, normal x. With x = m 2^e and m near 1, ln m = 2 atanh((m - 1) / (m + 1)), a short series. */
TARGET static inline float logarithm(float x) {
    const uint32_t one = 0x3f800000, root_of_half = 0x3f3504f3;
    uint32_t bits;
    memcpy(&bits, &x, sizeof x);
    bits += one - root_of_half;
    float exponent = (float)((int32_t)(bits >> 23) - 127), mantissa;
    bits = (bits & 0x7fffff) + root_of_half;
    memcpy(&mantissa, &bits, sizeof bits);
    float s = (mantissa - 1) / (mantissa + 1), z = s * s;
    return exponent * 0.69314718f + s * (2 + z * (2.f / 3 + z * (2.f / 5 + z * (2.f / 7 + z * (2.f / 9)))));
}

TARGET static void read_counts(const void *pixels, PixelType type, int columns, float *restrict line) {
    for (int column = 0; column < columns; column++) switch (type) {
            case UINT8: line[column] = ((const uint8_t *)pixels)[column]; break;
            case UINT16: line[column] = ((const uint16_t *)pixels)[column]; break;
            case UINT32: line[column] = (float)((const uint32_t *)pixels)[column]; break;
            case FLOAT32: line[column] = ((const float *)pixels)[column]; break;
        }
}

/* A pixel that says nothing takes its neighbour's value. Any constant would draw a streak or a ring. */
TARGET static void fill_gaps(float *line, int columns) {
    int first = 0;
    while (first < columns && !isfinite(line[first])) first++;
    float last = first < columns ? line[first] : 1;
    for (int column = 0; column < columns; column++) line[column] = last = isfinite(line[column]) ? line[column] : last;
}

/* Turns counts into the logarithm of the transmission, in place. */
TARGET static void correct(float *restrict line, const float *dark, const float *gain, int columns) {
    int gaps = 0;
    for (int column = 0; column < columns; column++) {
        line[column] = (line[column] - dark[column]) * gain[column];
        gaps |= !(fabsf(line[column]) <= FLT_MAX);
    }
    if (gaps) fill_gaps(line, columns);
    for (int column = 0; column < columns; column++) {
        float floored = line[column] > MIN_TRANSMISSION ? line[column] : MIN_TRANSMISSION;
        line[column] = floored < MAX_TRANSMISSION ? floored : MAX_TRANSMISSION;
    }
    for (int column = 0; column < columns; column++) line[column] = logarithm(line[column]);
}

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
        read_counts(chunk->frames + angle * chunk->frame_stride + row * chunk->row_stride, chunk->pixel_type, columns,
                    line);
        correct(line, chunk->dark + row * columns, chunk->gain + row * columns, columns);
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
