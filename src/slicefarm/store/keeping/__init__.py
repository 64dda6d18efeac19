"""Where a store keeps its copies: in packs on its disk, and the latest frames in memory as well."""
