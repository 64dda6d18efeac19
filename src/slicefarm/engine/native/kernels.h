/* The arithmetic, included once for each instruction set. Each file builds on those before it. */
#include <stdlib.h>

#include "vectors.h"

#include "correct.h"
#include "fft.h"

#include "invert.h"
#include "lines.h"
#include "spread.h"

const Kernels KERNELS = {LANES, correct, transform_lines, spread, invert};
