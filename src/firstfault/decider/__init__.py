"""Decides what to record next, from heartbeats and urgent evidence. It is pure."""
