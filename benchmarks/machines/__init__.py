"""The tail benchmark on separate machines. Run `python -m benchmarks.machines` on each, with the same flags."""
