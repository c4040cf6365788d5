"""From a front to the deciding process: when a host's report reached it."""

from math import inf
from typing import NamedTuple


class Arrival(NamedTuple):
    at_s: float = inf  # on the machine's clock
    is_prompt: bool = False  # no heartbeat named it first, so its host's last held until then


UNKNOWN = Arrival()
