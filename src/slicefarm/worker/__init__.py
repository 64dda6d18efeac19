"""The worker. `conveyor` decides what to fetch, compute and return next; the three stages do it."""
