"""Whether a scan is accepted: forecasts, and the groups' shares."""
