"""What operators use: the HTTP API and its client, the page, metrics and hooks."""
