#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Each block follows its big-endian size. Returns whether the input is exactly the blocks of `size` bytes. */
bool inflate_blocks(const uint8_t *from, size_t available, size_t block_bytes, bool may_be_plain, uint8_t *out,
                    size_t size);
