"""The states of a host, and the moves between them.

    spare → reserved → active → fenced → diagnosing → probation | quarantined

A host's state follows from its place and from the reasons against it (see `standing`), so no record
names a state and an older ledger has them too. When a host was last heard is no part of its state.
"""

from enum import StrEnum


class HostState(StrEnum):
    SPARE = "spare"  # idle, with nothing against it
    RESERVED = "reserved"  # has a place, in which its ranks have yet to train
    ACTIVE = "active"  # has a place, and has trained there
    FENCED = "fenced"  # the trouble began there, so it gets no place until it is shown to be sound
    DIAGNOSING = "diagnosing"  # its tests are running
    PROBATION = "probation"  # idle after it was shown to be sound, and used last
    QUARANTINED = "quarantined"  # out until an operator releases it
    RETIRED = "retired"  # the job does not know it, and nothing is against it


SPARE, RESERVED, ACTIVE, FENCED, DIAGNOSING, PROBATION, QUARANTINED, RETIRED = HostState

# What one record can do to a host. Any host can also be quarantined, by a fatal record or an
# eviction, and be retired, by a removal or by a job that does not list it.
MOVES: dict[HostState, frozenset[HostState]] = {
    state: frozenset({state, QUARANTINED, RETIRED, *onward})
    for state, onward in {
        # A plan takes it, or it is tested on request.
        SPARE: (RESERVED, FENCED, DIAGNOSING),
        # Its replica trains, or the host leaves its place.
        RESERVED: (ACTIVE, FENCED, SPARE, PROBATION),
        # Its replica restarts in place, or the host leaves its place. A job's end leaves it idle.
        ACTIVE: (RESERVED, FENCED, SPARE, PROBATION, DIAGNOSING),
        # Its tests begin, its absence ends, or an operator or a later verdict clears it.
        FENCED: (DIAGNOSING, PROBATION, SPARE, RESERVED, ACTIVE),
        # It passes, or its tests show nothing. A plan may take a host that was never fenced.
        DIAGNOSING: (PROBATION, FENCED, SPARE, RESERVED, ACTIVE),
        # A plan takes it, it is tested, or the week runs out.
        PROBATION: (RESERVED, FENCED, DIAGNOSING, SPARE),
        # An operator releases it, or its failure turns out to be the job's.
        QUARANTINED: (SPARE, FENCED, DIAGNOSING, PROBATION, RESERVED, ACTIVE),
        # It is added, listed by a job, or tested on request.
        RETIRED: (SPARE, RESERVED, FENCED, DIAGNOSING, PROBATION),
    }.items()
}
