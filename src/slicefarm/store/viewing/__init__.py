"""Serving boxes of a volume to viewers.

A slice decodes only whole, so it is decoded where it lies and kept as a *plane*, from which any window is cheap.
The store that is asked for a box gathers a *piece* of it from each store that holds some of its rows. All of that
happens in the store's *viewing process*, so that it shares neither an interpreter nor a priority with scans.
"""
