"""Two ways to shorten the tail across the link: returning tiles during the scan, and workers in the tier."""
