/* Two eights at a time, one in each half of a vector. A shift by 64 bits or more gives zero. */
#ifdef __x86_64__
#include <immintrin.h>
#include <string.h>

#include "kernels.h"

#define TARGET __attribute__((target("avx2")))
#define INLINE TARGET static inline __attribute__((always_inline))

typedef uint16_t Values __attribute__((vector_size(32)));
typedef __m256i V;

/* For the lower and the upper word of each eight. */
INLINE V words(int64_t lower, int64_t upper) { return _mm256_broadcastsi128_si256(_mm_set_epi64x(upper, lower)); }

INLINE int pack_group(const uint16_t *values, uint8_t *bits) {
    V numbers[2];
    for (int i = 0; i < 2; i++) {
        const V now = _mm256_loadu_si256((const V *)(values + 16 * i));
        const V differences = _mm256_sub_epi16(now, _mm256_loadu_si256((const V *)(values + 16 * i - 1)));
        numbers[i] = _mm256_add_epi16(differences, differences) ^ _mm256_srai_epi16(differences, 15);
    }
    const V both = numbers[0] | numbers[1];
    const __m128i all = _mm256_castsi256_si128(both) | _mm256_extracti128_si256(both, 1);
    const int width = 31 - __builtin_clz((uint16_t)~_mm_cvtsi128_si32(_mm_minpos_epu16(~all)) << 1 | 1);
    const V by_one = _mm256_set1_epi32(width), by_two = _mm256_srli_epi64(by_one, 31), by_four = by_two + by_two;
    for (int i = 0; i < 2; i++, bits += 2 * width) {
        const V odd = _mm256_sllv_epi32(_mm256_srli_epi32(numbers[i], 16), by_one);
        const V pairs = (numbers[i] & _mm256_set1_epi32(0xFFFF)) | odd;
        const V fours = (pairs & 0xFFFFFFFF) | _mm256_sllv_epi64(_mm256_srli_epi64(pairs, 32), by_two);
        const V eights = _mm256_sllv_epi64(_mm256_bsrli_epi128(fours, 8), by_four) |
                         _mm256_srlv_epi64(fours, (64 - by_four) & words(0, -1));
        _mm_storeu_si128((__m128i *)bits, _mm256_castsi256_si128(eights));
        _mm_storeu_si128((__m128i *)(bits + width), _mm256_extracti128_si256(eights, 1));
    }
    return width;
}

INLINE void unpack_group(const uint8_t *bits, int width, Values *last, uint16_t *values) {
    const V by_one = _mm256_set1_epi32(width), by_two = _mm256_srli_epi64(by_one, 31), by_four = by_two + by_two;
    const V one_number = ~_mm256_sllv_epi32(words(-1, -1), by_one), two_numbers = ~_mm256_sllv_epi64(words(-1, -1), by_two);
    for (int i = 0; i < 2; i++, bits += 2 * width) {
        const V eights = _mm256_inserti128_si256(_mm256_castsi128_si256(_mm_loadu_si128((const __m128i *)bits)),
                                                 _mm_loadu_si128((const __m128i *)(bits + width)), 1);
        const V fours = _mm256_srlv_epi64(_mm256_bslli_epi128(eights, 8), by_four) |
                        _mm256_sllv_epi64(eights, (64 - by_four) & words(0, -1));
        const V pairs = (fours & two_numbers) | _mm256_slli_epi64(_mm256_srlv_epi64(fours, by_two) & two_numbers, 32);
        const Values numbers = (Values)((pairs & one_number) | _mm256_slli_epi32(_mm256_srlv_epi32(pairs, by_one), 16));
        Values sums = numbers >> 1 ^ -(numbers & 1);
        sums += (Values)_mm256_bslli_epi128((V)sums, 2);
        sums += (Values)_mm256_bslli_epi128((V)sums, 4);
        sums += (Values)_mm256_bslli_epi128((V)sums, 8);
        const V totals = _mm256_shuffle_epi8((V)sums, _mm256_set1_epi16(0x0F0E));
        const V swapped = _mm256_permute2x128_si256(totals, totals, 1);
        sums += (Values)(swapped & _mm256_set_epi64x(-1, -1, 0, 0));
        _mm256_storeu_si256((V *)(values + 16 * i), (V)(sums + *last));
        *last += (Values)totals + (Values)swapped;
    }
}

#include "planes.h"

const RowKernels avx2_rows = {pack_planes, unpack_planes, crc_by_words};
#endif
