/* Vectors of LANES floats. The including file defines
 *
 *   TARGET, LANES     the functions' attribute, and the size of a register
 *   EACH_LANE(f)      f(0), f(1) and so on
 *   WIDENED, LESSER, GREATER, LESSER_INT, STREAM, FUSED     its instructions for these, if it has them
 *
 * Lanes are only ever moved, never combined, so their number changes no result.
 */
#include <string.h>

#include "engine.h"

#define INLINE TARGET static inline __attribute__((always_inline))

typedef float Floats __attribute__((vector_size(LANES * sizeof(float))));
typedef int32_t Ints __attribute__((vector_size(sizeof(Floats))));

/* A complex number in each lane. */
typedef struct {
    Floats re, im;
} Point;

#ifdef __clang__
#define SHUFFLE(a, b, source) __builtin_shufflevector(a, b, EACH_LANE(source))
#else
#define SHUFFLE(a, b, source) __builtin_shuffle(a, b, (Ints){EACH_LANE(source)})
#endif
#define ZIP_LOW(lane) lane / 2 + lane % 2 * LANES
#define ZIP_HIGH(lane) ZIP_LOW(lane) + LANES / 2
#define EVEN(lane) 2 * lane
#define ODD(lane) 2 * lane + 1

#ifdef __x86_64__
#define HIDDEN(vector) __asm__ volatile("" : "+v"(vector))
#else
#define HIDDEN(vector) (void)vector
#endif

/* One step for each of a few vectors. A long chain of steps for one vector alone would leave the processor waiting. */
enum { ABREAST = 4 };
#define EACH_ABREAST(vectors, value) \
    UNROLLED for (int v = 0; v < ABREAST; v++) { Floats own = value; HIDDEN(own); vectors[v] = own; }

INLINE Floats load(const void *from) {
    Floats vector;
    memcpy(&vector, from, sizeof vector);
    return vector;
}

INLINE void store(void *to, Floats vector) { memcpy(to, &vector, sizeof vector); }

/* Writes a[0], b[0], a[1], b[1] and so on. */
INLINE void store_zipped(void *to, Floats a, Floats b) {
    store(to, SHUFFLE(a, b, ZIP_LOW));
    store((Floats *)to + 1, SHUFFLE(a, b, ZIP_HIGH));
}

INLINE Point unzip(Floats low, Floats high) { return (Point){SHUFFLE(low, high, EVEN), SHUFFLE(low, high, ODD)}; }

/* One number in every pair of lanes. */
INLINE Floats repeat(const Complex *number) {
    typedef int64_t Pairs __attribute__((vector_size(sizeof(Floats))));
    int64_t pair;
    memcpy(&pair, number, sizeof pair);
    return (Floats)((Pairs){0} + pair);
}

/* The first 2, 4 or 8 lanes, again and again. */
INLINE Floats cycled(Floats vector, const int count) {
#define OF_2(lane) lane % 2
#define OF_4(lane) lane % 4
#define OF_8(lane) lane % 8
    return count == 2 ? SHUFFLE(vector, vector, OF_2) : count == 4 ? SHUFFLE(vector, vector, OF_4) : SHUFFLE(vector, vector, OF_8);
}

/* Each of the first lanes 1, 2 or 4 times. */
INLINE Floats stretched(Floats vector, const int times) {
#define TWICE(lane) lane / 2
#define FOUR_TIMES(lane) lane / 4
    return times == 1 ? vector : times == 2 ? SHUFFLE(vector, vector, TWICE) : SHUFFLE(vector, vector, FOUR_TIMES);
}

#define CHOSEN(mask, a, b) (Floats)(((mask) & (Ints)(a)) | (~(mask) & (Ints)(b)))
#ifndef LESSER
#define LESSER(a, b) CHOSEN((a) < (b), a, b)
#define GREATER(a, b) CHOSEN((a) > (b), a, b)
#define FUSED(a, one, b) ((a) + (b))
#define LESSER_INT LESSER
#define STREAM store
#define END_STREAM()
#else
#define END_STREAM _mm_sfence
#endif

/* NaN gives the least. */
INLINE Floats within(Floats value, float least, float most) {
    const Floats low = (Floats){0} + least, high = (Floats){0} + most, raised = GREATER(value, low);
    return LESSER(raised, high);
}

INLINE Ints least_of(Ints a, Ints b) { return (Ints)LESSER_INT(a, b); }

/* For values below 2^22, as in round.c. */
INLINE Floats nearest_whole(Floats value) { return value + 0x1.8p23f - 0x1.8p23f; }

/* First within squares of four lanes, and then those as wholes. AVX2 has one instruction for each such shuffle. */
INLINE void transpose(Floats square[LANES]) {
#define ZIP_FOURS_LOW(lane) lane / 4 * 4 + lane % 4 / 2 + lane % 2 * LANES
#define ZIP_FOURS_HIGH(lane) ZIP_FOURS_LOW(lane) + 2
#define ZIP_WHOLE_LOW(lane) lane / 8 * 4 + lane % 4 + lane / 4 % 2 * LANES
#define ZIP_WHOLE_HIGH(lane) ZIP_WHOLE_LOW(lane) + LANES / 2
    UNROLLED for (int round = 0; round < __builtin_ctz(LANES); round++) {
        Floats zipped[LANES];
        UNROLLED for (int row = 0; row < LANES / 2; row++) {
            const Floats *near = square + row / 2 * 4 + row % 2, *far = square + row;
            if (round < 2) {
                zipped[2 * row] = SHUFFLE(near[0], near[2], ZIP_FOURS_LOW);
                zipped[2 * row + 1] = SHUFFLE(near[0], near[2], ZIP_FOURS_HIGH);
            } else {
                zipped[row / 4 * 8 + row % 4] = SHUFFLE(far[0], far[LANES / 2], ZIP_WHOLE_LOW);
                zipped[(row / 4 * 8 + row % 4 + 4) % LANES] = SHUFFLE(far[0], far[LANES / 2], ZIP_WHOLE_HIGH);
            }
        }
        UNROLLED for (int row = 0; row < LANES; row++) square[row] = zipped[row];
    }
}

/* The compiler would copy a whole point through the stack. */
INLINE void put(Point *to, Point point) { to->re = point.re, to->im = point.im; }

INLINE Point plus(Point a, Point b) { return (Point){a.re + b.re, a.im + b.im}; }
INLINE Point minus(Point a, Point b) { return (Point){a.re - b.re, a.im - b.im}; }
INLINE Point plus_i(Point a, Point b) { return (Point){a.re - b.im, a.im + b.re}; }
INLINE Point minus_i(Point a, Point b) { return (Point){a.re + b.im, a.im - b.re}; }
INLINE Point conjugate(Point a) { return (Point){a.re, -a.im}; }
INLINE Point scaled(Point a, float factor) { return (Point){a.re * factor, a.im * factor}; }
INLINE Point times(Point a, Complex b) { return (Point){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }
