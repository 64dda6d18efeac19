/* Eight values at a time, in the compiler's own vectors. */
#include <string.h>

#include "kernels.h"

#define TARGET
#define INLINE static inline __attribute__((always_inline))

typedef uint16_t Values __attribute__((vector_size(16)));
typedef uint32_t U32 __attribute__((vector_size(16)));
typedef uint64_t U64 __attribute__((vector_size(16)));
typedef int16_t I16 __attribute__((vector_size(16)));

#ifdef __clang__
#define SHUFFLE(eight, ...) __builtin_shufflevector(eight, eight, __VA_ARGS__)
#else
#define SHUFFLE(eight, ...) __builtin_shuffle(eight, (Values){__VA_ARGS__})
#endif

INLINE uint64_t load(const uint8_t *from) {
    uint64_t word;
    memcpy(&word, from, sizeof word);
    return word;
}

INLINE void store(uint8_t *to, uint64_t word) { memcpy(to, &word, sizeof word); }

INLINE Values eight_at(const uint16_t *values) {
    Values eight;
    memcpy(&eight, values, sizeof eight);
    return eight;
}

INLINE int pack_group(const uint16_t *values, uint8_t *bits) {
    Values numbers[EIGHTS], all = {0};
    for (size_t i = 0; i < EIGHTS; i++) {
        const Values differences = eight_at(values + 8 * i) - eight_at(values + 8 * i - 1);
        all |= numbers[i] = differences << 1 ^ (Values)((I16)differences >> 15);
    }
    uint64_t used = ((U64)all)[0] | ((U64)all)[1];
    used |= used >> 32;
    const int width = 31 - __builtin_clz((uint16_t)(used | used >> 16) << 1 | 1);
    for (size_t i = 0; i < EIGHTS; i++, bits += width) {
        const U64 pairs = (U64)(((U32)numbers[i] & 0xFFFF) | (U32)numbers[i] >> 16 << width);
        const U64 fours = (pairs & 0xFFFFFFFF) | pairs >> 32 << 2 * width;
        store(bits, fours[0]);
        store(bits + width / 2, fours[1] << width % 2 * 4 | fours[0] >> width / 2 * 4 >> width / 2 * 4);
    }
    return width;
}

INLINE void unpack_group(const uint8_t *bits, int width, Values *last, uint16_t *values) {
    const uint64_t two_numbers = (1ull << 2 * width) - 1;
    const uint32_t one_number = (1u << width) - 1;
    for (size_t i = 0; i < EIGHTS; i++, bits += width) {
        const U64 fours = {load(bits), load(bits + width / 2) >> width % 2 * 4};
        const U32 pairs = (U32)((fours & two_numbers) | (fours >> 2 * width & two_numbers) << 32);
        const Values numbers = (Values)((pairs & one_number) | pairs >> width << 16);
        Values sums = numbers >> 1 ^ -(numbers & 1);
        sums += (Values)((U64)sums << 16);
        sums += (Values)((U64)sums << 32);
        const Values totals = SHUFFLE(sums, 3, 3, 3, 3, 7, 7, 7, 7);
        const Values eight = *last + sums + (Values)(U64){0, ((U64)totals)[0]};
        memcpy(values + 8 * i, &eight, sizeof eight);
        *last += totals + SHUFFLE(totals, 4, 5, 6, 7, 0, 1, 2, 3);
    }
}

static uint32_t crc_table[256];

void prepare_crc_table(void) {
    for (uint32_t byte = 0; byte < 256; byte++) {
        uint32_t crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0x82F63B78u;
        crc_table[byte] = crc;
    }
}

static uint32_t crc_by_table(uint32_t crc, const uint8_t *data, size_t size) {
    while (size--) crc = crc >> 8 ^ crc_table[(crc ^ *data++) & 255];
    return crc;
}

#ifdef __x86_64__
__attribute__((target("sse4.2"))) uint32_t crc_by_words(uint32_t crc, const uint8_t *data, size_t size) {
    uint64_t wide = crc;
    if (__builtin_cpu_supports("sse4.2"))
        for (; size >= 8; data += 8, size -= 8) wide = __builtin_ia32_crc32di(wide, load(data));
    return crc_by_table(wide, data, size);
}
#else
uint32_t crc_by_words(uint32_t crc, const uint8_t *data, size_t size) { return crc_by_table(crc, data, size); }
#endif

#include "planes.h"

const RowKernels portable_rows = {pack_planes, unpack_planes, crc_by_words};
