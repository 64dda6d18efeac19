#ifdef __x86_64__
#include <immintrin.h>

#define WIDENED _mm512_cvtps_pd
#define LESSER _mm512_min_ps
#define GREATER _mm512_max_ps
#define LESSER_INT(a, b) _mm512_min_epi32((__m512i)(a), (__m512i)(b))
#define STREAM _mm512_stream_ps
#define FUSED _mm512_fmadd_ps
#define KERNELS avx512_kernels
#define TARGET __attribute__((target("avx512f")))
#define LANES 16
#define EACH_LANE(f) \
    f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7), f(8), f(9), f(10), f(11), f(12), f(13), f(14), f(15)
#include "kernels.h"
#endif
