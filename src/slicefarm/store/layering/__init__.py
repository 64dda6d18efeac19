"""Slices that arrive in several layers."""
