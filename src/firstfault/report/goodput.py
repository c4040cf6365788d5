"""What faults have cost: one incident's figure, and the report over a period."""

import math
from collections import defaultdict
from itertools import chain

from msgspec.structs import replace

from firstfault.report import advice, standbys, words
from firstfault.report.costs import Charge
from firstfault.report.history import History
from firstfault.report.live import Live
from firstfault.report.models import Cost, Disturbance, Offender, Report, Share

MAX_DISTURBANCES = 200
_FREE = Charge("", 0, set(), settled=True)


class Figures:
    """The ledger's charges, with the open ones brought up to this moment."""

    def __init__(self, history: History, live: Live | None, now_ns: int) -> None:
        self._history, costs = history, history.costs
        so_far = (
            costs.so_far(live.pace, now_ns - live.jumped_ns) if live else costs.so_far(None, now_ns)
        )
        self._current = dict(zip(map(id, costs.open), so_far, strict=True))
        # Delays that have yet to be stamped. A record that only one of the two knows may have them.
        is_level = live and live.slot == history.state.slot and history.state.running
        self._untold = costs.delays(live.pace, so_far) if is_level and live and live.pace else []

    def of_incident(self, number: int) -> Cost:
        index = self._history.courses.peek(number - 1).charge
        charge = None if index is None else self._history.charges.peek(index)
        return _cost(self._current.get(id(charge), charge) if charge else _FREE)

    def since(self, wall_ns: int) -> list[Charge]:
        charges = (self._current.get(id(charge), charge) for charge in self._history.charges)
        parts = (
            _part_since(charge, wall_ns) for charge in chain(charges, self._untold) if charge.cause
        )
        return [part for part in parts if part]


def _part_since(charge: Charge, since_ns: int) -> Charge | None:
    """Of one that began earlier, a share by time. The margin covers wherever the loss fell."""
    began_ns, paid_ns = charge.began_ns, max(charge.paid_ns, charge.wall_ns)
    ended_ns = max(paid_ns, charge.counted_ns)
    if began_ns >= since_ns:
        return charge
    if ended_ns <= since_ns:
        return None
    before_s, within_s = (since_ns - began_ns) / 1e9, max(0, paid_ns - since_ns) / 1e9
    whole_s = max(0.0, charge.lost_s)
    most_s = min(whole_s, within_s)
    least_s = min(most_s, max(0.0, whole_s - before_s))
    share = (ended_ns - since_ns) / (ended_ns - began_ns)
    return replace(
        charge,
        lost_s=(least_s + most_s) / 2,
        margin_s=(most_s - least_s) / 2 + min(charge.margin_s, within_s),
        unheard_s=min(charge.unheard_s, (least_s + most_s) / 2),
        dropped=round(charge.dropped * share),
        dropped_s=charge.dropped_s * share,
    )


def _unruled_stall(history: History, live: Live | None, now_ns: int) -> list[Charge]:
    """The ledger has no charge for a stall until its verdict, which may wait for a quorum.

    A job that is not heard gets none at all. It may be training, so that time is marked.
    """
    if not live or live.moving or history.costs.disturbed or not history.state.running:
        return []
    if (pace := live.pace) is None:
        has_trained = bool(history.runs) and history.runs[-1].to_ns is None
        is_unheard = has_trained and not live.unheard_s.keys().isdisjoint(history.state.places)
        return [Charge("unheard", now_ns, set(), measured=False)] * is_unheard
    if not (pace.stands if live.moving is None else live.stalled):
        return []
    cause = "unheard" if live.moving is None else "unruled"
    lost_s = (now_ns - pace.at_ns) / 1e9 - pace.step_s
    charge = Charge(cause, pace.at_ns, set(), lost_s=lost_s, paid_ns=now_ns)
    return [replace(charge, unheard_s=min(lost_s, pace.unheard_s))] * (lost_s > 0)


def _cost(charge: Charge) -> Cost:
    cost = Cost(
        # Steps vary, so a loss of nothing can be measured as a small gain.
        lost_s=round(max(0.0, charge.lost_s), 3) if charge.measured else None,
        replica_steps_dropped=charge.dropped,
        settled=charge.settled,
        shared=charge.shared,
        counts_redone=charge.counts_redone,
        margin_s=round(charge.margin_s, 3),
        unheard_s=_unheard_s([charge]),
    )
    brief = "" if cost.lost_s is None else words.lost(cost.lost_s, cost.margin_s, cost.unheard_s)
    return replace(cost, brief=brief, text=words.cost_line(cost))


def report(history: History, live: Live | None, now_ns: int, last_s: float | None) -> Report:
    since_ns = 0 if last_s is None else max(0, now_ns - int(last_s * 1e9))
    charges = Figures(history, live, now_ns).since(since_ns)
    stalls = (_part_since(each, since_ns) for each in _unruled_stall(history, live, now_ns))
    charges += filter(None, stalls)
    spans = [(max(run.from_ns, since_ns), run.to_ns or now_ns) for run in history.runs]
    spans = [(start, end) for start, end in spans if start < end]
    trained_s = sum(end - start for start, end in spans) / 1e9
    total = _share("all", charges)
    wasted_s = total.lost_s + sum(charge.dropped_s for charge in charges)
    least, most = (
        round(max(0.0, 1 - each_s / trained_s), 6) if trained_s else 1.0
        for each_s in (wasted_s, wasted_s - _unheard_s(charges))
    )
    has_floor = all(charge.measured and charge.counts_redone for charge in charges)

    by_cause, by_host = defaultdict(list), defaultdict(list)
    for charge in charges:
        by_cause[charge.cause].append(charge)
    numbered = {charge.incident: charge for charge in charges}
    for incident in history.briefs:
        if (
            incident.wall_ns >= since_ns or incident.number in numbered
        ) and not incident.is_cleared:
            for host in incident.hosts:
                by_host[host].append(incident.number)
            if incident.hosts and incident.number in numbered:
                numbered[incident.number] = _split(numbered[incident.number], len(incident.hosts))
    offenders = []
    for host, numbers in by_host.items():
        share = _share(host, [numbered[number] for number in numbers if number in numbered])
        figures = share.lost_s, share.replica_steps_dropped, share.brief
        offenders.append(Offender(host, tuple(numbers), *figures))
    offenders.sort(key=lambda o: (-len(o.incidents), -o.lost_s, -o.replica_steps_dropped, o.host))
    causes = (_share(cause, some) for cause, some in by_cause.items())
    return Report(
        from_ns=spans[0][0] if spans else now_ns,
        to_ns=now_ns,
        trained_s=round(trained_s, 3),
        goodput=least,
        lost_s=total.lost_s,
        margin_s=_margin_s(charges),
        unheard_s=_unheard_s(charges),
        brief=total.brief,
        goodput_brief=words.goodput(least, most, has_floor),
        replica_steps_dropped=total.replica_steps_dropped,
        standby=history.state.job.standby if history.state.running else 0,
        standbys_left=standbys.left(history.state),
        unmeasured=sum(not each.measured or _unheard_s([each]) > 0 for each in charges),
        counts_redone=all(charge.counts_redone for charge in charges),
        causes=tuple(sorted(causes, key=lambda share: (-share.lost_s, share.cause))),
        hosts=tuple(offender.host for offender in offenders),
        offenders=tuple(offenders),
        slow=live.slow if live else (),
        steps=tuple(step for step in live.step_times if step.wall_ns >= since_ns) if live else (),
        disturbances=tuple(
            Disturbance(charge.wall_ns, charge.cause, charge.incident, _cost(charge))
            for charge in charges[-MAX_DISTURBANCES:]
        ),
    )


def _split(charge: Charge, ways: int) -> Charge:
    return replace(
        charge,
        lost_s=charge.lost_s / ways,
        margin_s=charge.margin_s / ways,
        unheard_s=charge.unheard_s / ways,
        dropped=charge.dropped // ways,
    )


def _share(cause: str, charges: list[Charge]) -> Share:
    lost_s = sum((round(max(0.0, each.lost_s), 3) for each in charges if each.measured), 0.0)
    dropped, label = sum(each.dropped for each in charges), advice.CAUSES.get(cause, cause)
    brief = words.lost(round(lost_s, 3), _margin_s(charges), _unheard_s(charges))
    if charges and not any(each.measured for each in charges):
        brief = "unknown"
    return Share(cause, len(charges), round(lost_s, 3), dropped, label, brief)


def _unheard_s(charges: list[Charge]) -> float:
    parts_s = (min(each.unheard_s, each.lost_s) for each in charges if each.measured)
    return round(sum((round(max(0.0, part_s), 3) for part_s in parts_s), 0.0), 3)


def _margin_s(charges: list[Charge]) -> float:
    return round(math.hypot(*(charge.margin_s for charge in charges)), 3)
