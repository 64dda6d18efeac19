/* From line integrals back to the transmissions that a sum takes. */

/* The engine clamps transmissions at a millionth, and at a million. */
static const float MOST_LINE = 13.8f;

/* exp(-p) = 2^n exp(x), where x is within half of ln 2. NaN counts as opaque. */
HOT void transmit(const float *lines, size_t count, float *out) {
    const float to_whole = 12582912; /* Adding it rounds to a whole number, which is then in the lowest bits. */
    for (size_t k = 0; k < count; k++) {
        const float below = lines[k] < MOST_LINE ? lines[k] : MOST_LINE, p = below > -MOST_LINE ? below : -MOST_LINE;
        const float shifted = to_whole - p * 1.44269504f, n = shifted - to_whole;
        const float x = (-p - n * .693359375f) + n * 2.12194440e-4f;
        const float tail = 1.f / 24 + x * (1.f / 120 + x * (1.f / 720 + x * (1.f / 5040)));
        const float power = 1 + (x + x * x * (.5f + x * (1.f / 6 + x * tail)));
        uint32_t bits, exponent;
        memcpy(&bits, &power, sizeof bits), memcpy(&exponent, &shifted, sizeof exponent);
        bits += exponent << 23;
        memcpy(out + k, &bits, sizeof bits);
    }
}
