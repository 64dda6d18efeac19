"""What the link, the disks and the stores can do, and how much of it is in use."""
