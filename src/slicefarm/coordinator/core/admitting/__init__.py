"""Whether a scan is accepted, and where in the queue: forecasts, and the groups' shares."""
