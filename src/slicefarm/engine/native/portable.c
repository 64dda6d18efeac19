#define KERNELS portable_kernels
#define TARGET
#define LANES 4
#define EACH_LANE(f) f(0), f(1), f(2), f(3)
#include "kernels.h"
