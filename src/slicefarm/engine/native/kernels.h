/* The arithmetic, included once for each instruction set. Each file builds on those before it. */
#include <stdlib.h>

#include "vectors.h"

#include "correct.h"
#include "fft.h"
#include "measure.h"

#include "invert.h"
#include "lines.h"
#include "paganin.h"
#include "rings.h"
#include "spread.h"
#include "stripes.h"

#include "cell_codec.h"
#include "fan.h"
#include "flatten.h"
#include "sheet.h"

const Kernels KERNELS = {LANES, correct_and_measure, transform_lines, spread, invert, retrieve,
                         {spread_tile, resample, merge, flatten, encode_patch, decode, tabulate},
                         {total_kept_lines, total_lines, match_parts, running_median}};
