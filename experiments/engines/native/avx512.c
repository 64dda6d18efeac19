#include "engine.h"

#ifdef __x86_64__
#include <immintrin.h>

#define TARGET __attribute__((target("avx512f")))
enum { WIDTH = 16, PATCH = 8 };
typedef __m512 Floats;
typedef int32_t Ints __attribute__((vector_size(sizeof(Floats))));

TARGET static inline Floats pick(Floats window, Ints index) { return _mm512_permutexvar_ps((__m512i)index, window); }
TARGET static inline Floats fused(Floats a, Floats b, Floats c) { return _mm512_fmadd_ps(a, b, c); }

#include "backproject.h"
#include "filter.h"

const Kernels avx512_kernels = {filter, backproject};
#endif
