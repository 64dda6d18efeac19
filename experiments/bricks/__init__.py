"""What a store keeps for viewers: nothing, ready chunks, or planes."""
