"""The tests that a diagnosis asks of an idle host, and their results."""

from typing import Literal

from msgspec import Struct

# compute: a matrix product with a known result, on each GPU, or on the CPU where there is none.
# local: collectives within the host. peer: collectives with one other host, over the job's
# transport. site: the site's own command.
TestKind = Literal["compute", "local", "peer", "site"]

# A test that could not be run, or whose result a sound host could have given, is inconclusive.
# One that the host has no means for, as with no site command, is skipped. Before its result, one
# end of an exchange tells that it is waiting for the other, and then that they have met.
TestOutcome = Literal["passed", "failed", "inconclusive", "skipped", "waiting", "met"]
UNFINISHED: tuple[TestOutcome, ...] = ("waiting", "met")

# An agent drops a test that it has not been asked for again within this time, and coordinators
# drop a host from its diagnosis once they have not heard it for as long.
LAPSE_S = 10.0


class Test(Struct, frozen=True):
    id: str  # never used again, and the same on both hosts of a `peer` test
    kind: TestKind
    peer: str = ""
    diagnosis: int = 0  # its number. A test of a later diagnosis ends one of an earlier
    incarnation: int = 0  # of the one agent that may run it, if not any
    peer_is_ready: bool = False  # the other host waits too, or has given up, so the clock runs


class TestResult(Struct, frozen=True):
    test: Test
    outcome: TestOutcome
    detail: str = ""

    @property
    def convicts(self) -> bool:
        """Whether it shows its host to be broken, whatever other hosts find."""
        return self.outcome == "failed" and self.test.kind != "peer"


class Conclusion(Struct, frozen=True):
    """What all the tests of one diagnosis show of one host."""

    outcome: Literal["passed", "failed", "inconclusive"]
    reason: str
    fences: bool = False  # inconclusive, but tests did fail, so it gets no place until it passes
