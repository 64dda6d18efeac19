#ifdef __x86_64__
#include <immintrin.h>

#define WIDENED _mm256_cvtps_pd
#define LESSER _mm256_min_ps
#define GREATER _mm256_max_ps
#define LESSER_INT(a, b) _mm256_min_epi32((__m256i)(a), (__m256i)(b))
#define STREAM _mm256_stream_ps
#define FUSED _mm256_fmadd_ps
#define KERNELS avx2_kernels
#define TARGET __attribute__((target("avx2,fma")))
#define LANES 8
#define EACH_LANE(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7)
#include "kernels.h"
#endif
