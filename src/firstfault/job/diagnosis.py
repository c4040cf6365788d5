"""The tests that a diagnosis asks of an idle host, and their results."""

from typing import Literal

from msgspec import Struct

# compute: a matrix product with a known result, on each GPU, or on the CPU where there is none.
# local: collectives within the host. peer: collectives with one other host, over the job's
# transport. site: the site's own command. speed: a timed transfer each way with one other host,
# which is part of no diagnosis, and is the one test that runs beside ranks.
TestKind = Literal["compute", "local", "peer", "site", "speed"]

# A test that could not be run, or whose result a sound host could have given, is inconclusive.
# One that the host has no means for, as with no site command, is skipped.
TestOutcome = Literal["passed", "failed", "inconclusive", "skipped"]

# An agent drops a test that it has not been asked for again within this time, and coordinators
# drop a host from its diagnosis once they have not heard it for as long.
LAPSE_S = 10.0
SPEED_KEPT_S = 20.0  # an agent tells a `speed` result for this long, and will then run it again


class Test(Struct, frozen=True):
    id: str  # the same on both hosts of a pair, and in a diagnosis never used again
    kind: TestKind
    peer: str = ""
    diagnosis: int = 0  # its number. A test of a later diagnosis ends one of an earlier


class TestResult(Struct, frozen=True):
    test: Test
    outcome: TestOutcome
    detail: str = ""
    bytes_per_s: float = 0.0  # at which this host sent to its peer
    is_floor: bool = False  # one of the two set that pace, so the network may be quicker


class Conclusion(Struct, frozen=True):
    """What all the tests of one diagnosis show of one host."""

    outcome: Literal["passed", "failed", "inconclusive"]
    reason: str
