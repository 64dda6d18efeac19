"""Slicefarm turns streamed tomography scans into final slices on a cluster."""
