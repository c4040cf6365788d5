"""Judges a history. Each check is a pure function that yields what is wrong."""

import collections
from collections.abc import Callable, Iterator

from audit.checks import (
    batches,
    blame,
    costs,
    evidence,
    fencing,
    harm,
    ledger,
    members,
    planned,
    plans,
    progress,
    timing,
)
from audit.checks.record import Record
from audit.history import Note

CHECKS: tuple[Callable[[Record], Iterator[str]], ...] = (
    evidence.durability,
    evidence.delivery,
    blame.innocence,
    blame.notes,
    blame.once,
    blame.recurrence,
    blame.replay,
    blame.certificates,
    blame.follow_ups,
    ledger.agreement,
    ledger.freshness,
    ledger.actions,
    ledger.quorum,
    ledger.bare_majority,
    members.membership,
    plans.epochs,
    plans.scope,
    plans.escalation,
    plans.places,
    plans.barred,
    plans.repeats,
    plans.removals,
    plans.restores,
    plans.paused,
    planned.moves,
    planned.rollbacks,
    planned.backups,
    fencing.starts,
    fencing.fencing,
    fencing.state,
    batches.batches,
    batches.strength,
    timing.deadline,
    timing.patience,
    timing.promptness,
    harm.closings,
    harm.aside,
    harm.breaker,
    harm.sit_outs,
    harm.unharmed,
    costs.costs,
    progress.status,
    progress.hearing,
    progress.completion,
    progress.traffic,
)


def violations(notes: list[Note]) -> list[str]:
    """Each begins with its check's name."""
    record = Record(notes)
    return [
        f"{check.__name__}: {text}" for check in CHECKS for text in dict.fromkeys(check(record))
    ]


def counts(notes: list[Note]) -> collections.Counter[str]:
    record = Record(notes)
    total = collections.Counter(progress.volumes(record))
    total.update(f"failures: {note['what']}" for note in record.of("failure"))
    total.update(f"plans: {e.plan['scope']}, {e.plan['trigger']}" for e in record.planned)
    total.update(f"verdicts: {entry.record['verdict']['outcome']}" for entry in record.rulings)
    findings = (f for entry in record.rulings for f in entry.record["verdict"]["findings"])
    total["roots that no stand-in spoke for"] = sum(f["rule"] == "unseen_root" for f in findings)
    closings = [closing for entry in record.entries for closing in entry.closings]
    total.update(f"closings: {closing['how']}" for closing in closings)
    total.update(f"set aside: {a['standing']}" for c in closings for a in c["aside"].values())
    total["incidents cleared"] = sum(len(closing["clears"]) for closing in closings)
    total["hosts that returned"] = sum(len(e.record["hosts"]) for e in record.typed("Return"))
    total["steps whose batches were listed"] = len({n["number"] for n in record.of("trained")})
    total["sit-outs"] = len(record.typed("SitOut"))
    total.update(f"status: {note['condition']}" for note in record.of("status"))
    total["majority outages"] = len(record.of("outage"))
    for note in record.of("dwindled"):
        total["bare majorities"] += 1
        total["bare majorities: restarts"] += len(note["restarts_s"])
        within = [e for e in record.rulings if note["restarts_s"][0] < e.at_s < note["at_s"]]
        total["bare majorities: verdicts after a restart"] += len(within)
    total["undated lines repeated"] = len(record.of("repeat"))
    total["spares barred"] = len(record.of("barred"))
    total["spares removed"] = len(record.typed("RemoveSpares"))
    total["follow-ups"] = len(record.typed("FollowUp"))
    costs_read = (cost for note in record.of("costs") for _, cost in note["costs"])
    total["settled costs read"] = sum(bool(cost and cost["settled"]) for cost in costs_read)
    total.update(f"coordinators: {e.record['verb']}" for e in record.typed("Coordinators"))
    total.update(f"behind a trim: {note['disk']} disk" for note in record.of("behind a trim"))
    total["stalls that ended after their verdict"] = len(record.of("stall ended"))
    total["backups confirmed"] = sum(not note["code"] for note in record.of("backup"))
    total["zombie ranks"] = len(record.of("zombie"))
    return total
