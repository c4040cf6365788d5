"""Decides what to record next, from heartbeats and urgent evidence. It is pure.

`core` takes every input, and says when to think, within the `rests` that leave time for other work.
`investigation` puts `open_evidence` (what could still matter) and `silences` and `leavers` (who is
unheard) before the rules of `firstfault.attribution`, and asks for what is missing through
`inquiry` and `pull`. `drafting` has `firstfault.recovery` draft the next record. `orders` tells the
agents once a record is chosen. `repeats` takes the heartbeats that say nothing new. `stopwatch` and
`bookkeeper` are for operators.
"""
