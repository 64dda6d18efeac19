/* Of a function that is compiled for each instruction set, the version that suits this CPU. */
#ifdef __x86_64__
#define WIDEST(name) \
    (__builtin_cpu_supports("avx512bw") ? name##_avx512 : __builtin_cpu_supports("avx2") ? name##_avx2 : name##_portable)
#else
#define WIDEST(name) name##_portable
#endif
