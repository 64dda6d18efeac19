/* From raw counts to the logarithm of the transmission. These are plain loops for the compiler to vectorise. */
#include <math.h>
#include <string.h>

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
