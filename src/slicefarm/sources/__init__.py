"""Where a scan's frames come from: files and the synthetic scan."""
