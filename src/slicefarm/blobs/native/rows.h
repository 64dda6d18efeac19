/* One packed row of a frame, which can be checked and unpacked alone.
 *
 *     row:   CRC-32C | plane | plane (only for pixels of four bytes, whose high halves it holds)
 *     plane: shift | first value | width of each group | the groups' bits
 *
 * A value is a pixel without the `shift` low bits that are zero in the whole row. Each is kept as its difference from
 * the one before, modulo 2^16, with 0, -1, 1, -2 ... numbered 0, 1, 2, 3. A group is 32 differences of `width` bits, so
 * eight of them take `width` bytes. The last group ends with the eight that holds the last pixel.
 *
 * Photon noise leaves nothing for a dictionary coder to find. This only drops the bits above the noise.
 */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Frames are packed for little-endian machines only."
#endif

enum { MOST_ROWS = 16384, MOST_COLUMNS = 16384, CHECKSUM_BYTES = 4 };
/* As blobs/format.py lays out a blob's start. */
enum { COUNT_AT = 4, HEADER_BYTES = 16, END_BYTES = 4, INDEX_CHECKSUM_BYTES = 8 };

typedef struct {
    size_t columns, pixel_bytes;
} Shape;

/* A blob in a file. */
typedef struct {
    int64_t offset, size;
    uint32_t seed;
} Place;

/* Chooses the widest kernels that this processor has. */
void prepare_rows(void);
/* For tests: "portable", "avx2" or "avx512". Returns whether this processor has them. */
bool use_kernels(const char *name);
uint32_t crc32c(uint32_t crc, const void *data, size_t size);

/* The room that pack_row needs. */
size_t row_room(Shape shape);
/* The seed is the CRC of the blob's name. With the row's number, it makes intact bytes in the wrong place fail. */
size_t pack_row(Shape shape, uint32_t seed, uint32_t row, const uint8_t *pixels, uint8_t *packed);
/* The size of the row that these bytes begin with, or 0 if they hold no whole row. */
size_t row_size(Shape shape, const uint8_t *packed, size_t available);
/* Whether these bytes are exactly those rows. */
bool rows_are_sound(Shape shape, uint32_t seed, uint32_t first, uint32_t count, const uint8_t *packed, size_t size);
/* Only for a row that has a size. It reads nothing from `end` on. */
void unpack_row(Shape shape, const uint8_t *packed, const uint8_t *end, uint8_t *pixels);
/* Reads and checks rows that end by MOST_ROWS, into count * row_room bytes. Returns their size, or 0 on any trouble. */
size_t read_band(int file, Place blob, Shape shape, uint32_t first, uint32_t count, uint8_t *band);
