"""Who works on what. Nothing here can change a result."""
