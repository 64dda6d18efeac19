"""Corrections between a frame's line integrals and the sum, ours and a beamline's own. See docs/steps.md."""
