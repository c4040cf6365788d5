"""Benchmarks that `firstfault bench` runs. Each checks the answers that it times."""
