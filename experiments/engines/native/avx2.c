#include "engine.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx2,fma")))
enum { WIDTH = 8, PATCH = 4 };
typedef __m256 Floats;
typedef int32_t Ints __attribute__((vector_size(sizeof(Floats))));

TARGET static inline Floats pick(Floats window, Ints index) { return _mm256_permutevar8x32_ps(window, (__m256i)index); }
TARGET static inline Floats fused(Floats a, Floats b, Floats c) { return _mm256_fmadd_ps(a, b, c); }

#include "backproject.h"
#include "filter.h"

const Kernels avx2_kernels = {filter, backproject};
#endif
