"""A fixed stock of storm lines, already classified, for load generators to cycle through."""

import random

from firstfault.evidence.events import Role
from firstfault.evidence.logs.classify import classify
from firstfault.sim import lines

DISTINCT_LINES = 20_000


def storm_lines(seed: int) -> tuple[tuple[Role, str, str], ...]:
    """Each line's role, kind and text."""
    draw, made = random.Random(seed), []
    for _ in range(DISTINCT_LINES):
        gpu, pid, serial = draw.randrange(8), draw.randrange(1 << 17), draw.randrange(10**9)
        text = lines.render(draw.choice(lines.STORM), "host", 0.0, gpu, pid, gpu, serial)
        reading = classify(text)
        made.append((reading.role, reading.kind, text))
    return tuple(made)
