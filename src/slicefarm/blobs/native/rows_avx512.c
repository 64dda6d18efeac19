/* A whole group at a time. Each 64-bit word of a vector holds four numbers, which begin at a byte or half-way in one. */
#ifdef __x86_64__
#include <immintrin.h>
#include <string.h>

#include "kernels.h"

#define TARGET __attribute__((target("avx512bw,avx512vbmi,vpclmulqdq")))
#define INLINE TARGET static inline __attribute__((always_inline))

typedef uint16_t Values __attribute__((vector_size(64)));
typedef __m512i V;

/* How the bytes of a vector and those of a packed group belong together, for each width. */
static struct {
    _Alignas(64) uint8_t packed_byte[64]; /* For each byte of the words. */
    uint8_t first_bit[64];                /* For each byte of the numbers, in its word. */
    uint8_t word_byte[2][64];             /* For each packed byte, in the even words and in the odd ones. */
    uint64_t is_in_word[2];
} layouts[17];

void prepare_avx512_rows(void) {
    for (int width = 0; width <= 16; width++)
        for (int place = 0; place < 64; place++) {
            const int word = place / 8, byte = place % 8, skipped = word * width % 2 * 4, at = word * width / 2 + byte;
            layouts[width].packed_byte[place] = at;
            layouts[width].first_bit[place] = skipped + byte / 2 * width + byte % 2 * 8;
            if (8 * byte >= skipped + 4 * width) continue;
            layouts[width].word_byte[word % 2][at] = place;
            layouts[width].is_in_word[word % 2] |= 1ull << at;
        }
}

INLINE int pack_group(const uint16_t *values, uint8_t *bits) {
    const V differences = _mm512_sub_epi16(_mm512_loadu_si512(values), _mm512_loadu_si512(values - 1));
    const V numbers = _mm512_add_epi16(differences, differences) ^ _mm512_srai_epi16(differences, 15);
    const __m256i half = _mm512_castsi512_si256(numbers) | _mm512_extracti64x4_epi64(numbers, 1);
    const __m128i all = _mm256_castsi256_si128(half) | _mm256_extracti128_si256(half, 1);
    const int width = 31 - __builtin_clz((uint16_t)~_mm_cvtsi128_si32(_mm_minpos_epu16(~all)) << 1 | 1);
    const V by_one = _mm512_set1_epi32(width), by_two = _mm512_srli_epi64(by_one, 31);
    const V pairs = (numbers & _mm512_set1_epi32(0xFFFF)) | _mm512_sllv_epi32(_mm512_srli_epi32(numbers, 16), by_one);
    V fours = (pairs & 0xFFFFFFFF) | _mm512_sllv_epi64(_mm512_srli_epi64(pairs, 32), by_two), packed = {0};
    fours = _mm512_mask_slli_epi64(fours, width % 2 * 0xAA, fours, 4);
    for (int odd = 0; odd < 2; odd++)
        packed |= _mm512_maskz_permutexvar_epi8(layouts[width].is_in_word[odd],
                                                _mm512_load_si512(layouts[width].word_byte[odd]), fours);
    _mm512_storeu_si512(bits, packed);
    return width;
}

INLINE void unpack_group(const uint8_t *bits, int width, Values *last, uint16_t *values) {
    const V fours = _mm512_permutexvar_epi8(_mm512_load_si512(layouts[width].packed_byte), _mm512_loadu_si512(bits));
    const V fields = _mm512_multishift_epi64_epi8(_mm512_load_si512(layouts[width].first_bit), fours), zero = {0};
    const Values numbers = (Values)fields & (uint16_t)((1 << width) - 1);
    Values sums = numbers >> 1 ^ -(numbers & 1);
    sums += (Values)_mm512_slli_epi64((V)sums, 16);
    sums += (Values)_mm512_slli_epi64((V)sums, 32);
    const V last_of_word = _mm512_set4_epi32(0x0F0E0F0E, 0x0F0E0F0E, 0x07060706, 0x07060706);
    const Values own = (Values)_mm512_shuffle_epi8((V)sums, last_of_word);
    Values so_far = own + (Values)_mm512_alignr_epi64((V)own, zero, 7);
    so_far += (Values)_mm512_alignr_epi64((V)so_far, zero, 6);
    so_far += (Values)_mm512_alignr_epi64((V)so_far, zero, 4);
    _mm512_storeu_si512(values, (V)(sums - own + so_far + *last));
    *last += (Values)_mm512_permutexvar_epi64(_mm512_set1_epi64(7), (V)so_far);
}

/* Moves a remainder on by as many bytes as the two powers of x stand for, and adds the bytes that are there. */
INLINE V fold(V remainder, int64_t lower, int64_t upper, V next) {
    const V powers = _mm512_set4_epi64(upper, lower, upper, lower);
    return _mm512_clmulepi64_epi128(remainder, powers, 0x00) ^ _mm512_clmulepi64_epi128(remainder, powers, 0x11) ^ next;
}

INLINE V fold_64(V remainder, V next) { return fold(remainder, 0x740EEF02, 0x9E4ADDF8, next); }
INLINE V fold_256(V remainder, V next) { return fold(remainder, 0xDCB17AA4, 0xB9E02B86, next); }

TARGET static uint32_t crc_by_folding(uint32_t crc, const uint8_t *data, size_t size) {
    if (size < 256) return crc_by_words(crc, data, size);
    V four[4];
    memcpy(four, data, sizeof four);
    four[0] ^= (V){crc};
    for (data += 256, size -= 256; size >= 256; data += 256, size -= 256)
        for (int i = 0; i < 4; i++) four[i] = fold_256(four[i], _mm512_loadu_si512(data + 64 * i));
    V one = fold_64(fold_64(fold_64(four[0], four[1]), four[2]), four[3]);
    for (; size >= 64; data += 64, size -= 64) one = fold_64(one, _mm512_loadu_si512(data));
    return crc_by_words(crc_by_words(0, (const uint8_t *)&one, sizeof one), data, size);
}

#include "planes.h"

const RowKernels avx512_rows = {pack_planes, unpack_planes, crc_by_folding};
#endif
