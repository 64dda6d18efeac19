#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Each block follows its big-endian size. Returns whether the input begins with all `size` bytes.
 *
 * With `pixel_bytes` of 1, 2 or 4, each block holds whole eights of pixels whose bits are shuffled, and any pixels left
 * over follow as they are. With 0 nothing is shuffled, and a block that would not shrink is plain.
 * The scratch has room for one block, or for `size` bytes if that is less. */
bool inflate_blocks(const uint8_t *from, size_t available, size_t block_bytes, size_t pixel_bytes, uint8_t *scratch,
                    uint8_t *out, size_t size);
