"""A series, its segments and its volumes. journal/series.md explains the three."""
