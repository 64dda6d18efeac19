"""Bridges from live detectors: a shell for each protocol, round a core that holds frames and delivers scans."""
