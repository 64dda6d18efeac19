"""The search for the rotation centre: views from opposite sides are mirror images about it."""
