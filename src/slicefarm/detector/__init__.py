"""Sends a source's frames to a cluster: on a detector's clock, or from a file as fast as they are taken."""
