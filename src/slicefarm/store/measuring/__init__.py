"""What a store measures of itself, and reports to the coordinator."""
