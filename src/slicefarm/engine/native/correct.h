/* From raw counts to the logarithm of the transmission. The plain loops are for the compiler to vectorise. */
#include <math.h>
#include <string.h>

static const float MIN_TRANSMISSION = 1e-6f, MAX_TRANSMISSION = 1e6f;

/* A count at the ceiling is the open beam overflowing if it means no more than this. Otherwise it is a marker. */
static const float MAX_OVERFLOW = 1.25f;

/* Up to this many pixels side by side that see nothing are dead. More are the shadow of something opaque. */
enum { MAX_DEAD_RUN = 3 };

enum { STRETCH = 256 };

/* In place, for positive, normal x. With x = m 2^e and m near 1, ln m = 2 atanh((m - 1) / (m + 1)), a short series. */
INLINE void some_logarithms(float *x) {
    typedef uint32_t Bits __attribute__((vector_size(sizeof(Floats))));
    const uint32_t one = 0x3f800000, root_of_half = 0x3f3504f3;
    Floats s[ABREAST], z[ABREAST], sum[ABREAST];
#define BITS ((Bits)load(x + v * LANES) + (one - root_of_half))
    EACH_ABREAST(s, (Floats)((BITS & 0x7fffff) + root_of_half))
    EACH_ABREAST(s, (s[v] - 1) / (s[v] + 1))
    EACH_ABREAST(z, s[v] * s[v])
    EACH_ABREAST(sum, 2.f / 7 + z[v] * (2.f / 9))
    EACH_ABREAST(sum, 2.f / 5 + z[v] * sum[v])
    EACH_ABREAST(sum, 2.f / 3 + z[v] * sum[v])
    EACH_ABREAST(sum, 2 + z[v] * sum[v])
    UNROLLED for (int v = 0; v < ABREAST; v++)
        store(x + v * LANES, __builtin_convertvector((Ints)(BITS >> 23) - 127, Floats) * 0.69314718f + s[v] * sum[v]);
}

/* `some` changes ABREAST vectors in place. */
INLINE void apply(void some(float *), float *values, int count) {
    for (; count >= ABREAST * LANES; count -= ABREAST * LANES, values += ABREAST * LANES) some(values);
    if (!count) return;
    float rest[ABREAST * LANES] = {0};
    some(memcpy(rest, values, count * sizeof *rest));
    memcpy(values, rest, count * sizeof *rest);
}

TARGET static void read_counts(const void *pixels, PixelType type, int columns, float *restrict line) {
#define READ(Pixel) \
    for (ptrdiff_t column = 0; column < columns; column++) line[column] = (float)((const Pixel *)pixels)[column]
    switch (type) {
        case UINT8: READ(uint8_t); break;
        case UINT16: READ(uint16_t); break;
        case UINT32: READ(uint32_t); break;
        case FLOAT32: READ(float); break;
    }
}

/* The least signal above the dark: half a count, where counts are whole. */
static inline float least_signal(PixelType type) { return type == FLOAT32 ? FLT_MIN : .5f; }

/* Moves [start, end) on to the next run of marked columns. */
static inline bool next_run(const char *marked, int columns, int *start, int *end) {
    const char *found = memchr(marked + *end, 1, columns - *end);
    if (!found) return false;
    for (*end = *start = (int)(found - marked); *end < columns && marked[*end];) ++*end;
    return true;
}

/* Of a line's pixels: those known to be bad, and among the others those that were mended in any way, or filled. */
typedef struct {
    int bad, mended, filled;
} Tally;

/* Takes the mark off the suspects whose clamped value is the best guess. */
TARGET static Tally acquit(char *suspect, const float *counts, const Frames *frames, ptrdiff_t row) {
    const float *dark = frames->dark + row * frames->columns, *gain = frames->gain + row * frames->columns;
    const float least = least_signal(frames->pixel_type), ceiling = frames->ceiling[row];
    Tally tally = {0};
    for (int start, end = 0; next_run(suspect, frames->columns, &start, &end);) {
        int starved = 0;
        for (int column = start; column < end; column++) starved += counts[column] - dark[column] < least;
        bool opaque = starved > MAX_DEAD_RUN || starved == frames->columns;
        for (int column = start; column < end; column++) {
            tally.bad += isnan(gain[column]) != 0;
            if (isnan(gain[column])) continue;
            tally.mended++;
            float signal = counts[column] - dark[column];
            if (isfinite(signal))
                suspect[column] =
                    signal < least ? !opaque : !(counts[column] >= ceiling && signal * gain[column] <= MAX_OVERFLOW);
            tally.filled += suspect[column];
        }
    }
    return tally;
}

/* Draws a straight line across each gap, or a level one at a row's end. Any constant would draw a streak or a ring. */
TARGET static void fill_gaps(float *line, const char *gap, int columns) {
    for (int start, end = 0; next_run(gap, columns, &start, &end);) {
        float left = start ? line[start - 1] : end < columns ? line[end] : 0, right = end < columns ? line[end] : left;
        float step = (right - left) / (float)(end - start + 1);
        for (int column = start; column < end; column++) line[column] = left + step * (float)(column - start + 1);
    }
}

/* Most stretches of a line have no suspect pixel and none to clamp, and get their transmissions in this one pass. */
TARGET static bool correct_if_sound(const float *restrict counts, const float *restrict dark, const float *restrict gain,
                                    float least, float ceiling, int columns, float *restrict line) {
    int32_t sound = -1;
    for (int column = 0; column < columns; column++) {
        const float signal = counts[column] - dark[column], transmission = signal * gain[column];
        sound &= -((signal >= least) & (counts[column] < ceiling) & (transmission > MIN_TRANSMISSION) &
                   (transmission < MAX_TRANSMISSION));
        line[column] = transmission;
    }
    return sound;
}

/* No sample comes near this line integral. It keeps what a step returns from overflowing the sums. */
static const float MAX_LINE = 1e4f;

static inline bool holds_lines(const Frames *frames, ptrdiff_t row) { return isnan(frames->ceiling[row]); }

/* For line integrals, which were judged and mended as counts. The gain is still a factor on their transmission. */
TARGET static void apply_gain(const float *restrict integrals, const float *restrict gain, int columns,
                              float *restrict line) {
    char gap[MAX_COLUMNS];
    for (int column = 0; column < columns; column++) {
        const float floored = gain[column] > MIN_TRANSMISSION ? gain[column] : MIN_TRANSMISSION;
        line[column] = floored < MAX_TRANSMISSION ? floored : MAX_TRANSMISSION;
        gap[column] = gain[column] != gain[column];
    }
    apply(some_logarithms, line, columns);
    for (int column = 0; column < columns; column++) {
        const float below = integrals[column] < MAX_LINE ? integrals[column] : MAX_LINE;
        line[column] -= below > -MAX_LINE ? below : -MAX_LINE;
    }
    fill_gaps(line, gap, columns);
}

/* Writes the logarithm of one line's transmission, and its counts. */
TARGET static Tally correct(const Frames *frames, ptrdiff_t angle, ptrdiff_t row, float *restrict line,
                            float *restrict counts) {
    const int columns = frames->columns;
    const float *dark = frames->dark + row * columns, *gain = frames->gain + row * columns;
    const float least = least_signal(frames->pixel_type), ceiling = frames->ceiling[row];
    const char *pixels = frames->pixels + angle * frames->frame_stride + row * frames->row_stride;
    const uintptr_t next = (uintptr_t)pixels + frames->row_stride; /* Mostly the next line, which is asked for meanwhile. */
    const int pixel_bytes = frames->pixel_type == UINT8 ? 1 : frames->pixel_type == UINT16 ? 2 : 4;
    read_counts(pixels, frames->pixel_type, columns, counts);
    if (holds_lines(frames, row)) return apply_gain(counts, gain, columns, line), (Tally){0};
    char suspect[MAX_COLUMNS];
    bool sound = true;
    for (int start = 0; start < columns; start += STRETCH) {
        const int end = smaller(start + STRETCH, columns);
        for (int at = start * pixel_bytes; at < end * pixel_bytes; at += CACHE_LINE) __builtin_prefetch((const void *)(next + at), 0, 2);
        if (correct_if_sound(counts + start, dark + start, gain + start, least, ceiling, end - start, line + start)) continue;
        if (sound) memset(suspect, sound = false, columns);
        for (int column = start; column < end; column++) {
            float signal = counts[column] - dark[column];
            line[column] = signal > least ? signal : least;
            suspect[column] = !((signal >= least) & (counts[column] < ceiling) & (signal * gain[column] <= FLT_MAX));
        }
        for (int column = start; column < end; column++) {
            float transmission = line[column] * gain[column];
            float floored = transmission > MIN_TRANSMISSION ? transmission : MIN_TRANSMISSION;
            line[column] = floored < MAX_TRANSMISSION ? floored : MAX_TRANSMISSION;
        }
    }
    apply(some_logarithms, line, columns);
    if (sound) return (Tally){0};
    const Tally tally = acquit(suspect, counts, frames, row);
    fill_gaps(line, suspect, columns);
    return tally;
}
