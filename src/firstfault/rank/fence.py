"""Fencing, done by whoever an act lands on: a peer, a donor, or the checkpoint store.

A zombie may never hear that it was replaced, so nothing here relies on the sender's good will.

1. A sender whose generation is below its replica's in the receiver's latest view is refused.
2. The first process seen for a rank and generation owns them. Any other process is refused,
   so a rebooted host cannot pick up where its lost ranks left off.
"""

from msgspec import Struct

from firstfault.job.topology import Topology
from firstfault.job.view import View


class Sender(Struct, frozen=True, array_like=True, gc=False):
    rank: int
    generation: int
    process: int  # random, and new each time a process starts


def outdated(view: View, replica: int, generation: int) -> str:
    """Why this generation may no longer act, or "" if it may."""
    current = view.generation(replica)
    if generation >= current:
        return ""
    return f"generation {generation} of replica {replica} was replaced by generation {current}"


class Fence:
    def __init__(self, topology: Topology, view: View) -> None:
        self._topology = topology
        self._view = view
        self._owners: dict[int, Sender] = {}  # at most one for each rank of the job
        self.refused = 0

    def learn(self, view: View) -> None:
        self._view = view
        self._owners = {
            rank: owner for rank, owner in self._owners.items() if not self._outdated(owner)
        }

    def knows(self, sender: Sender) -> bool:
        """Whether it has already been let act, and still may."""
        return self._owners.get(sender.rank) == sender

    def refuse(self, sender: Sender) -> str:
        """Counts a refusal and returns its reason, or returns "" if the sender may act."""
        if self.knows(sender):
            return ""
        owner, reason = self._owners.get(sender.rank), self._outdated(sender)
        if not reason and owner is not None and owner.generation >= sender.generation:
            reason = f"rank {sender.rank} is another process, of generation {owner.generation}"
        if reason:
            self.refused += 1
        else:
            self._owners[sender.rank] = sender
        return reason

    def _outdated(self, sender: Sender) -> str:
        return outdated(self._view, self._topology.replica(sender.rank), sender.generation)
