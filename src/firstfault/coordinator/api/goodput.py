"""What faults have cost: one incident's figure, and the report over a period."""

from collections import defaultdict
from collections.abc import Iterable

from firstfault.coordinator.api.history import History
from firstfault.coordinator.api.models import Cost, Disturbance, Offender, Report, Share
from firstfault.coordinator.decider.live import Live
from firstfault.recovery.costs import Charge

MAX_DISTURBANCES = 200


class Figures:
    """The ledger's charges, with the open ones brought up to this moment."""

    def __init__(self, history: History, live: Live | None, now_ns: int) -> None:
        self._costs = costs = history.costs
        so_far = costs.so_far(live.pace if live else None, now_ns)
        self._current = dict(zip(map(id, costs.open), so_far, strict=True))

    def of_incident(self, number: int) -> Cost:
        charge = self._costs.by_incident.get(number)
        return _cost(self._current.get(id(charge), charge)) if charge else Cost(0.0, 0, True)

    def since(self, wall_ns: int) -> list[Charge]:
        charges = (self._current.get(id(charge), charge) for charge in self._costs.charges)
        return [charge for charge in charges if charge.cause and charge.wall_ns >= wall_ns]


def _cost(charge: Charge) -> Cost:
    return Cost(
        # Steps vary, so a loss of nothing can be measured as a small gain.
        lost_s=round(max(0.0, charge.lost_s), 3) if charge.measured else None,
        replica_steps_dropped=charge.dropped,
        settled=charge.settled,
        shared=charge.shared,
        counts_redone=charge.counts_redone,
    )


def report(history: History, live: Live | None, now_ns: int, last_s: float | None) -> Report:
    since_ns = 0 if last_s is None else max(0, now_ns - int(last_s * 1e9))
    charges = Figures(history, live, now_ns).since(since_ns)
    spans = [(max(run.from_ns, since_ns), run.to_ns or now_ns) for run in history.runs]
    spans = [(start, end) for start, end in spans if start < end]
    trained_s = sum(end - start for start, end in spans) / 1e9
    total = _share("all", charges)
    wasted_s = total.lost_s + sum(charge.dropped_s for charge in charges)

    by_cause, by_host = defaultdict(list), defaultdict(list)
    for charge in charges:
        by_cause[charge.cause].append(charge)
    numbered = {charge.incident: charge for charge in charges}
    for incident in history.state.incidents:
        if incident.wall_ns >= since_ns and not incident.cleared_by:
            for host in incident.verdict.hosts:
                by_host[host].append(incident.number)
    offenders = []
    for host, numbers in by_host.items():
        share = _share(host, [numbered[number] for number in numbers if number in numbered])
        offenders.append(Offender(host, tuple(numbers), share.lost_s, share.replica_steps_dropped))
    offenders.sort(key=lambda o: (-len(o.incidents), -o.lost_s, -o.replica_steps_dropped, o.host))
    causes = (_share(cause, some) for cause, some in by_cause.items())
    return Report(
        from_ns=spans[0][0] if spans else now_ns,
        to_ns=now_ns,
        trained_s=round(trained_s, 3),
        goodput=round(max(0.0, 1 - wasted_s / trained_s), 6) if trained_s else 1.0,
        lost_s=total.lost_s,
        replica_steps_dropped=total.replica_steps_dropped,
        unmeasured=sum(not charge.measured for charge in charges),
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


def _share(cause: str, charges: Iterable[Charge]) -> Share:
    costs = list(map(_cost, charges))
    lost_s = round(sum((cost.lost_s or 0.0 for cost in costs), 0.0), 3)
    return Share(cause, len(costs), lost_s, sum(cost.replica_steps_dropped for cost in costs))
