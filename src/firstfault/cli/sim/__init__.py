"""The commands that run simulated jobs: `sim` (in `scenarios` and `fuzz`), `demo` and `up`."""
