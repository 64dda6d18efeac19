#include "ring.h"

#include <string.h>

#define LOAD(value) __atomic_load_n(&(value), __ATOMIC_ACQUIRE)
#define SEQUENTIAL __ATOMIC_SEQ_CST
#define STORE(value, new) __atomic_store_n(&(value), new, __ATOMIC_RELEASE)

/* It stands before each frame. */
typedef struct {
    uint64_t key, size;
    double until_s;
} Label;

/* As blobs/format.py lays out a blob's start. */
enum { COUNT_AT = 4, HEADER_BYTES = 16, END_BYTES = 4, INDEX_CHECKSUM_BYTES = 8 };

static uint64_t number_at(const uint8_t *bytes) {
    uint32_t number;
    memcpy(&number, bytes, sizeof number);
    return number;
}

/* FNV-1a. Should two names share a key, the worker's check refuses the band. */
uint64_t key_of(uint64_t seed, const char *text, size_t size) {
    uint64_t key = seed ^ 0xCBF29CE484222325;
    while (size--) key = (key ^ (uint8_t)*text++) * 0x100000001B3;
    return key ^ key >> 32;
}

void keep(Ring *ring, size_t room, uint64_t key, const void *blob, size_t size, double now_s, double until_s) {
    const Label label = {key, size, until_s};
    const size_t needed = sizeof label + size;
    if (needed > room / 2) return;
    uint64_t head = LOAD(ring->head), position;
    do {
        /* Starting again once the first frame has expired touches no more memory than the frames' rate needs. */
        const bool again = head % room + needed > room || (head % room && ring->first_until_s < now_s);
        position = again ? head - head % room + room : head;
        if (position % room == 0) ring->first_until_s = until_s;
    } while (!__atomic_compare_exchange_n(&ring->head, &head, position + needed, 1, SEQUENTIAL, SEQUENTIAL));
    __atomic_thread_fence(__ATOMIC_RELEASE);
    memcpy(ring->frames + position % room, &label, sizeof label);
    memcpy(ring->frames + position % room + sizeof label, blob, size);
    Slot *set = ring->table[key % SETS], *chosen = set;
    for (Slot *slot = set; slot < set + WAYS && LOAD(chosen->key) != key && LOAD(chosen->key); slot++)
        if (LOAD(slot->key) == key || LOAD(slot->position) <= LOAD(chosen->position)) chosen = slot;
    STORE(chosen->position, position);
    STORE(chosen->key, key);
}

/* A writer may be overwriting these bytes, so no number in them is trusted to stay inside the ring. */
static Band cut(const Ring *ring, size_t room, Slot slot, uint64_t first, uint64_t count, double now_s) {
    Label label;
    const uint8_t *blob = ring->frames + slot.position % room + sizeof label;
    memcpy(&label, blob - sizeof label, sizeof label);
    if (label.key != slot.key || label.until_s < now_s || label.size > (size_t)(ring->frames + room - blob) ||
        label.size < HEADER_BYTES || memcmp(blob, "SFR", 3))
        return (Band){0};
    const uint64_t rows = number_at(blob + COUNT_AT), rows_at = HEADER_BYTES + END_BYTES * rows + INDEX_CHECKSUM_BYTES;
    if (first + count > rows || rows_at > label.size) return (Band){0};
    const uint64_t start = first ? number_at(blob + HEADER_BYTES + END_BYTES * (first - 1)) : 0;
    const uint64_t stop = number_at(blob + HEADER_BYTES + END_BYTES * (first + count - 1));
    if (stop <= start || rows_at + stop > label.size) return (Band){0};
    return (Band){blob + rows_at + start, stop - start, slot.position};
}

Band find_band(const Ring *ring, size_t room, uint64_t key, uint32_t first, uint32_t count, double now_s) {
    for (const Slot *slot = ring->table[key % SETS], *end = slot + WAYS; slot < end; slot++) {
        if (LOAD(slot->key) != key) continue;
        const uint64_t position = LOAD(slot->position);
        if (is_intact(ring, room, position)) return cut(ring, room, (Slot){key, position}, first, count, now_s);
    }
    return (Band){0};
}

bool is_intact(const Ring *ring, size_t room, uint64_t position) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    return LOAD(ring->head) <= position + room;
}
