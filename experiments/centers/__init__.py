"""Other ways to find the rotation centre, to compare with the engine's. See journal/center-search.md."""
