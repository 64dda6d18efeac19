"""The engines that lost, and the benchmark that compares them with the package's. See journal/engine-choice.md."""
