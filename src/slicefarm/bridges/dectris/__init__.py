"""Dectris Stream V2: CBOR over ZeroMQ."""
