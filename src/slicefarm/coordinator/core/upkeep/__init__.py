"""Looking after what is saved: audits, repair, archiving and draining."""
