"""Detectors and readers that know only the public interface, and record all that they send and get back."""
