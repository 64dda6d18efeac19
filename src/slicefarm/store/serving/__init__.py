"""How copies leave a store: as bands for workers, as slices for readers, and whole for repair."""
