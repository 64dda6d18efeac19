"""Moving scans to the facility's archive, and reading them there."""
