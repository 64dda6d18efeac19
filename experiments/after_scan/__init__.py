"""slicefarm as it would be if no work began before a scan's last frame was saved."""
