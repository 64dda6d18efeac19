/* Recent frames in one piece of memory, which several processes may share. It starts as zeros.
 *
 * Each new frame overwrites the oldest. Nothing is locked: a reader copies what it wants, and then makes sure that
 * the ring has not come round meanwhile. The table that finds the frames may forget one early. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { SETS = 1 << 14, WAYS = 8 };

typedef struct {
    uint64_t key, position;
} Slot;

typedef struct {
    /* Positions count all the bytes that were ever kept. */
    _Alignas(128) uint64_t head;
    double first_until_s;
    _Alignas(128) Slot table[SETS][WAYS];
    uint8_t frames[];
} Ring;

typedef struct {
    const uint8_t *bytes;
    uint32_t size;
    uint64_t position;
} Band;

uint64_t key_of(uint64_t seed, const char *text, size_t size);
/* `room` is the size of `frames`. */
void keep(Ring *ring, size_t room, uint64_t key, const void *blob, size_t size, double now_s, double until_s);
/* Its size is 0 unless the ring has a frame with those rows. */
Band find_band(const Ring *ring, size_t room, uint64_t key, uint32_t first, uint32_t count, double now_s);
/* Whether what was read from that position is what was kept there. */
bool is_intact(const Ring *ring, size_t room, uint64_t position);
