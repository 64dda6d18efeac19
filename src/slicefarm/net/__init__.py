"""Thin HTTP shells that every node shares."""
