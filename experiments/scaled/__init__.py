"""Series of scaled runs on one machine, each standing for the Kestrel scan on 64 workers."""
