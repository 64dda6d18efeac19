"""The coordinator's decisions, as a pure state machine. Start at `farm`."""
