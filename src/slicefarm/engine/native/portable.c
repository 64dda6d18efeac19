#include <math.h>

#include "engine.h"

#define TARGET
enum { WIDTH = 8, PATCH = 4 };
typedef float Floats __attribute__((vector_size(WIDTH * sizeof(float))));
typedef int32_t Ints __attribute__((vector_size(sizeof(Floats))));

static inline Floats pick(Floats window, Ints index) {
    Floats picked = {0};
    for (int lane = 0; lane < WIDTH; lane++) picked[lane] = window[index[lane]];
    return picked;
}

/* IEEE 754 fixes the result of fmaf, whether the CPU or the C library computes it. */
static inline Floats fused(Floats a, Floats b, Floats c) {
    for (int lane = 0; lane < WIDTH; lane++) c[lane] = fmaf(a[lane], b[lane], c[lane]);
    return c;
}

#include "backproject.h"
#include "filter.h"

const Kernels portable_kernels = {filter, backproject};
