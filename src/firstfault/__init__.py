"""Names the host that broke a training job, and restarts only what depends on it."""
