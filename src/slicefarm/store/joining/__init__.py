"""Slices that arrive in several parts."""
