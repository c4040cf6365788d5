"""A coordinator: keeps the evidence, votes in the ledger, and decides."""
