"""What PyTorch ranks say to each other beside the driver's messages."""

from firstfault.rank.driver.messages import Signed
from firstfault.rank.fence import Sender


class Meet(Signed, frozen=True):
    """From a replica's first rank to its others: where the replica's store listens."""

    port: int


class Ask(Signed, frozen=True):
    """To a twin, which answers only once it has come to a later loop than `after`."""

    host: str
    after: int = -1


class Told(Signed, frozen=True):
    """The twin's `Course`, with no own state."""

    course: bytes
    to: Sender  # the mesh may deliver it again, to the next process at that address


class Pull(Signed, frozen=True):
    """From a joiner to its donors: where to send the state, and under which key."""

    group: int
    port: int
    key: bytes


class Borrow(Signed, frozen=True):
    """The same from a process that is in `track`, for the state at the top of `step` or later."""

    step: int
    port: int
    key: bytes


class Gather(Signed, frozen=True):
    """The same from a rank that loads a checkpoint. With no port, it is past that load."""

    lap: int
    port: int = 0
    key: bytes = b""


class HowFar(Signed, frozen=True):
    """To a twin whose turn it is to write a file."""


class Passed(Signed, frozen=True):
    """Its script has left the lines of this `CommitPoint.moment` behind."""

    moment: tuple[float, int]


Note = Meet | Ask | Told | Pull | Borrow | Gather | HowFar | Passed
