"""Judges verdicts by what really happened in virtual time. It shares no logic with the rules."""
