"""What a coordinator answers: to clients, to other nodes and to Prometheus."""
