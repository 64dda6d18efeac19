"""The store: checksummed blobs on a local disk, and the path by which a frame is saved."""
