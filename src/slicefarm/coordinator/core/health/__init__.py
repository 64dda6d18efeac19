"""Whether all is well, for the operator."""
