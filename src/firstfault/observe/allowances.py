"""Leads that operators are shown while an allowance keeps the rules from judging a still rank."""

from collections.abc import Iterator

from firstfault.job.spec import MAX_STALL_LIMIT_S
from firstfault.observe.observed import Suspect
from firstfault.observe.recorded import Recorded
from firstfault.observe.roster import Roster
from firstfault.wire.messages import LONG_STILL_S

MAX_LEADS = 16


def long_still(state: Recorded, roster: Roster, now_s: float) -> Iterator[Suspect]:
    """Hosts that have made no move for the stall limit, unless all that work with them are so."""
    still: dict[int | None, dict[str, float]] = {}  # by replica; None for all that train
    is_uneven = set[int | None]()
    for host in state.places if state.running and roster.long_allowed else ():
        beats = roster.beats if host in roster.long_allowed else roster.beats.standing
        for duty in beats[host].duties if roster.is_heard(host, now_s) else ():
            circle = None if state.view.trains(duty.replica) else duty.replica
            is_allowed = host in roster.long_allowed and duty.moving
            is_allowed = is_allowed and not duty.only_waits and duty.phase != "finished"
            if not is_allowed or duty.most_still_s < LONG_STILL_S:
                is_uneven.add(circle)
            if is_allowed and circle is not None and duty.phase == "training":
                is_uneven.add(circle)  # the others have gone on without it
            if is_allowed and duty.most_still_s >= MAX_STALL_LIMIT_S:
                still.setdefault(circle, {})[host] = duty.most_still_s
    for circle, hosts in still.items():
        if circle in is_uneven and len(hosts) <= MAX_LEADS:
            for host in sorted(hosts, key=hosts.__getitem__, reverse=True):
                because = f"a rank has made no move for {hosts[host]:.0f} s, which it is allowed"
                yield Suspect((host,), because)
