"""The shells of upkeep. The surveyor looks, the planner in the core compares, and audits put it right."""
