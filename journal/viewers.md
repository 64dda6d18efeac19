# Serving any part of a volume
