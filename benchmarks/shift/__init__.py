"""A shift of mixed traffic, judged against an ideal schedule."""
