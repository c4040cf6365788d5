"""Splits a numbered heartbeat into what is its host's own, and the kind that it shares with others.

A new view, a checkpoint or a late step changes every host's heartbeat in the same way. A front
passes those on by kind, so the deciding process works on each kind, and on each host that has news
of its own. A field that is named nowhere here is a host's own, so a new one is never lost.
"""

from msgspec.structs import replace

from firstfault.wire.messages import LONG_STILL_S, Duty, Heartbeat
from firstfault.wire.repeats import Spot


def own(beat: Heartbeat) -> object:
    rest = replace(
        beat, duties=(), slot=0, mark=0, epoch=0, untold="", checkpoint=None, checkpoint_folder=0,
        calm=0, still=0, errors=0, wall_ns=0,
    )  # fmt: skip
    return rest, *map(_own_part, beat.duties)


def _own_part(duty: Duty) -> object:
    suspended = [late.rank for late in duty.late if late.doing == "suspended"]
    return duty.replica, duty.generation, duty.phase, duty.first_rank, suspended


def kind(beat: Heartbeat) -> tuple[object, ...]:
    key: tuple[object, ...] = beat.slot, beat.mark, beat.begun, beat.ledger, beat.untold
    key += beat.checkpoint, beat.checkpoint_folder, bool(beat.standing_by)
    for d in beat.duties:
        key += d.phase, d.view, d.moving, d.declared, d.most_still_s >= LONG_STILL_S
        key += (d.has_stopped, d.only_waits, d.waits_across, bool(d.late)) if beat.still else ()
    return key


def spots(beat: Heartbeat) -> tuple[Spot | None, ...]:
    return tuple([(duty.step, duty.points) if duty.late else None for duty in beat.duties])
