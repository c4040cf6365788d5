"""The vocabulary between pure cores and their shells.

A core never touches a socket, a disk or a clock. Each of its methods takes an input and the
time, and returns effects for the shell to carry out in order. `wake_at` is the monotonic time
at which it next wants `tick`. Messages may be lost, repeated or reordered; cores resend.
"""

from msgspec import Struct


class Now(Struct, frozen=True, gc=False):
    mono_s: float  # every deadline and age runs on this
    wall_ns: int  # for display and hybrid logical clocks only


class Send(Struct, frozen=True, gc=False):
    to: str  # a host's or a coordinator's name
    message: Struct


class Broadcast(Struct, frozen=True, gc=False):
    """One message for many, encoded once and sent in this order."""

    to: tuple[str, ...]
    message: Struct
