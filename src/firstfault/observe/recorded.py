"""What observing needs to know of the ledger. `firstfault.recovery.state.JobState` gives it."""

from collections.abc import Container, Iterable, Mapping
from typing import Protocol

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.wire.messages import Heartbeat


class Replicas(Protocol):
    holders: frozenset[int]  # of the job's state

    def since(self, number: int) -> int:
        """The view in which the replica last left or joined."""


class Recorded(Protocol):
    job: Job
    topology: Topology
    running: bool
    slot: int

    @property
    def view(self) -> View: ...
    @property
    def replicas(self) -> Replicas: ...
    @property
    def places(self) -> Mapping[str, int]: ...
    @property
    def known(self) -> Mapping[str, object]: ...
    @property
    def aside(self) -> Container[str]: ...
    def replicas_on(self, hosts: Iterable[str]) -> set[int]: ...
    def has_finished(self, host: str) -> bool: ...
    def is_fit(self, host: str, beat: Heartbeat, job: Job) -> bool: ...
    def may_be_needed(self, host: str) -> bool: ...
