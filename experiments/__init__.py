"""Alternatives to the design, built to be measured against it. See README.md."""
