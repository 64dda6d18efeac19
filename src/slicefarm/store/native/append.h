#include <stdbool.h>
#include <stdint.h>
#include <sys/types.h>
#include <sys/uio.h>

/* As a piece's base, it says that the next pieces go to the offset that is this one's length. */
#define JUMP ((void *)-1)

/* Writes the pieces end to end from `offset`, which starts a page, and fills their last page with zeros. Once they are
 * synced, it writes the lines to the index. Returns 0, or an errno. */
int append(const char *pack_path, const struct iovec *pieces, size_t count, off_t offset, const char *index_path,
           struct iovec lines, off_t lines_offset, bool direct);
