#ifdef __x86_64__
#include <immintrin.h>

#define WIDENED _mm256_cvtps_pd
#define KERNELS avx2_kernels
#define TARGET __attribute__((target("avx2")))
#define LANES 8
#define EACH_LANE(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7)
#include "kernels.h"
#endif
