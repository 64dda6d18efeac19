/* A strip of a rounded slice as residuals, which are what a linear prediction of each pixel misses, in whole steps.
 *
 * A pixel is predicted from the REACH pixels to its left, and from those up to REACH to each side in the REACH rows above.
 * Pixels outside the strip count as 0. The arithmetic is in 32-bit integers that wrap, so any weights are lossless.
 * If the strip lies on an estimate, the estimate's nearest whole steps were first taken from every pixel.
 *
 *     spans:  for each row, its first pixel that is not 0 and the one after its last. Only those have residuals.
 *     planes: the residuals' lowest bytes, then their next bytes, and so on. The sign is the lowest bit.
 *
 * A plane's halves swap nibbles, so that the first has all the low ones and the second all the high ones. Up to 0.6.0
 * they did not. Bytes that hold only a few bits repeat by chance, which makes zstd slow and its output larger.
 */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { REACH = 6, ACROSS = 2 * REACH + 1, WEIGHTS = REACH * ACROSS + REACH, MOST_PLANES = 4 };

typedef struct {
    size_t rows, columns;
    float step;
    unsigned weight_bits;      /* Those after the binary point. */
    uint32_t weights[WEIGHTS]; /* In reading order. */
    bool on_estimate;          /* Only for unpacking. It must be where the pixels go. */
} Strip;

/* The scratch memory of both functions, which must be zeros. */
size_t strip_scratch_bytes(size_t columns);
/* Each plane has room for every pixel. Returns how many planes are used, or 0 if a pixel is no multiple of the step. */
int to_residuals(const Strip *strip, const float *pixels, uint16_t *spans, uint8_t *planes, size_t *count, void *scratch);
/* Here the planes follow the spans without gaps, and are changed. False if they do not fit each other. */
bool from_residuals(const Strip *strip, uint8_t *packed, size_t size, bool swapped, float *pixels, void *scratch);
