/* The loops of the frame codec, once for each instruction set. All give the same bytes. */
#include "rows.h"

enum { GROUP = 32, EIGHTS = GROUP / 8, GROUP_BYTES = 2 * GROUP, PLANE_HEADER_BYTES = 3 };

typedef struct {
    /* Returns the end of the row's planes. It may write GROUP_BYTES for every group. */
    uint8_t *(*pack)(Shape shape, const uint8_t *pixels, uint8_t *planes);
    void (*unpack)(Shape shape, const uint8_t *planes, const uint8_t *end, uint8_t *pixels);
    /* Carries a CRC-32C on over these bytes, and inverts nothing. */
    uint32_t (*crc)(uint32_t crc, const uint8_t *data, size_t size);
} RowKernels;

extern const RowKernels portable_rows, avx2_rows, avx512_rows;

void prepare_crc_table(void);
uint32_t crc_by_words(uint32_t crc, const uint8_t *data, size_t size);
void prepare_avx512_rows(void);

static inline size_t groups_in(size_t columns) { return (columns + GROUP - 1) / GROUP; }
/* Those of the last group that hold no pixel, and are left out. */
static inline size_t absent_eights(size_t columns) { return groups_in(columns) * EIGHTS - (columns + 7) / 8; }
