"""How often the consistency check raises a false alarm, and how often it misses a fault."""
