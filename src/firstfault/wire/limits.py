"""What one connection may cost."""

from typing import NamedTuple

MAX_HELLO_BYTES = 1024  # all that is read from a peer before it is known
MAX_HOST_FRAME_BYTES = 4 << 20
MAX_COORDINATOR_FRAME_BYTES = 256 << 20
CONNECT_TIMEOUT_S = 3.0
# Thousands of agents greet a restarted coordinator at once. A short limit would make those at
# the back of the queue start again just as their turn came.
GREETING_TIMEOUT_S = 60.0
DEAD_AFTER_S = 15  # of unacknowledged TCP data or keep-alives; then the link is made anew


class ConnectionLimits(NamedTuple):
    frame_bytes: int  # a larger frame closes the connection
    frames_per_s: float  # past either rate, reading pauses; a second's worth may come at once
    bytes_per_s: float
    unsent_bytes: int  # while more than this waits for a slow reader, messages to it are dropped
    connections: int  # from one peer to one listener; a further one closes the oldest


HOST_LIMITS = ConnectionLimits(MAX_HOST_FRAME_BYTES, 2000, 16 << 20, 256 << 10, 4)
COORDINATOR_LIMITS = ConnectionLimits(MAX_COORDINATOR_FRAME_BYTES, 100_000, 1 << 30, 16 << 20, 16)
# An agent's view of a coordinator: large orders may come in, and little may pile up going out.
LINK_LIMITS = COORDINATOR_LIMITS._replace(unsent_bytes=1 << 20)
