"""Blobs: how frames and slices are packed and checked, and how other nodes ask a store for them."""
