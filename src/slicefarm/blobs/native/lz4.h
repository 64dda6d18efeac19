#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* liblz4's LZ4_decompress_safe. */
typedef int (*Lz4)(const void *from, void *to, int size, int room);

/* Each block follows its big-endian size. Returns whether the input begins with all `size` bytes.
 *
 * With `pixel_bytes` of 1, 2 or 4, each block holds whole eights of pixels whose bits are shuffled, and any pixels left
 * over follow as they are. With 0 nothing is shuffled, and a block that would not shrink is plain.
 * The scratch has room for one block, or for `size` bytes if that is less. */
bool inflate_blocks(Lz4 lz4, const uint8_t *from, size_t available, size_t block_bytes, size_t pixel_bytes,
                    uint8_t *scratch, uint8_t *out, size_t size);
