"""Heartbeats: one each period, and one at once for news that a decision may be waiting on."""

from math import inf

from msgspec.structs import replace

from firstfault.agent.core.contract import Effect, Settings
from firstfault.agent.core.handshakes import Handshaker
from firstfault.agent.core.ports import Ports
from firstfault.agent.core.probes import MAX_TARGETS, Prober
from firstfault.agent.core.recorder import Recorder
from firstfault.agent.core.supervisor import Supervisor
from firstfault.agent.core.vitals import Vitals
from firstfault.effects import Broadcast, Now
from firstfault.job.diagnosis import TestResult
from firstfault.job.view import Checkpoint
from firstfault.wire.messages import LONG_STILL_S, Duty, Heartbeat, Orders, Overheard, Untold

LOOK_TOLD_S = 2.0  # heartbeats tell of a look for so long, and are not calm meanwhile


class Pulse:
    def __init__(
        self,
        settings: Settings,
        supervisor: Supervisor,
        recorder: Recorder,
        vitals: Vitals,
        prober: Prober,
        handshaker: Handshaker,
        ports: Ports,
        now_s: float,
    ) -> None:
        self.settings, self._supervisor, self._recorder = settings, supervisor, recorder
        self._vitals, self._prober, self._handshaker, self._ports = (
            vitals,
            prober,
            handshaker,
            ports,
        )
        self._told_unreached = self._unreached  # as the latest heartbeat said
        self._standing: object = None  # what the latest heartbeat said, less its counters
        self._overheard: dict[str, tuple[tuple[Duty, ...], float]] = {}  # since then, and when
        self._calm: object = None  # the latest, less its counters, if it was numbered
        self._calm_number = 0
        self.duties: tuple[Duty, ...] = ()
        self.period_s = settings.timing.heartbeat_s
        self.due_at_s = now_s
        self.ledger = self.mark = 0
        self.checkpoint: Checkpoint | None = None  # outlasts the ranks that published it
        self.checkpoint_folder = 0
        self.look = -inf, -inf  # when its latest look in that folder began, and ended
        self.broken = self.leaving = False
        self.untold: Untold = ""
        self.unwell = ""
        self.stuck: tuple[str, ...] = ()
        self.tested: tuple[TestResult, ...] = ()

    @property
    def look_at(self) -> float:
        """When there may next be something to send."""
        if self._unreached != self._told_unreached:
            return -inf
        return min(self.due_at_s, self._vitals.wake_at)

    @property
    def _unreached(self) -> tuple[frozenset[str], tuple[str, ...]]:
        return self._prober.silent, self._handshaker.unanswered

    def overhear(self, host: str, duties: tuple[Duty, ...], now_s: float) -> None:
        """A probe's answer. It is passed on, since that host may be cut off from coordinators."""
        if duties and len(self._overheard) < MAX_TARGETS:
            self._overheard[host] = duties, now_s

    def note_checkpoint(self, found: Checkpoint | None, folder: int) -> None:
        if found and (self.checkpoint is None or found > self.checkpoint):
            self.checkpoint, self.checkpoint_folder, self._supervisor.changed = found, folder, True

    def beat(self, orders: Orders | None, healthy: bool, errors: int, now: Now) -> list[Effect]:
        supervisor, settings, now_s = self._supervisor, self.settings, now.mono_s
        duties = self._vitals.complete(supervisor.duties(now_s), now_s)
        slot, begun = self._recorder.slot, orders.begun if orders else 0
        phases = [(duty.replica, duty.generation, duty.phase, duty.restart) for duty in duties]
        refusal = max([process.progress.refusal for process in supervisor.current], default="")
        current = [process.progress for process in supervisor.current]
        lost = tuple([each for at in current for each in at.comparisons])
        standing = (healthy, self.broken, self.leaving, begun, phases, refusal, self.tested, lost)
        is_news = standing != self._standing or self._unreached != self._told_unreached
        if now_s < self.due_at_s and not is_news and not self._vitals.has_news:
            return []
        self._told_unreached, self.duties = self._unreached, duties
        overheard, self._overheard = self._overheard, {}
        self._standing, self.due_at_s = standing, now_s + self.period_s
        published = [process.progress for process in supervisor.processes.values()]
        folder = (
            max([at.checkpoint_folder for at in published], default=0) or self.checkpoint_folder
        )
        for process in supervisor.current:  # any other may be of another ledger
            self.note_checkpoint(process.progress.checkpoint, folder)
        checkpoints = filter(None, (self.checkpoint, *(at.checkpoint for at in published)))
        latest = self._recorder.latest
        standing_by = {each.replica for each in supervisor.current if each.progress.stands_by}
        heartbeat = Heartbeat(
            incarnation=self._recorder.incarnation,
            slot=slot,
            begun=begun,
            reported=latest.seq if latest else 0,
            duties=duties,
            healthy=healthy,
            spare=settings.spare,
            code=settings.code,
            command=settings.command,
            checkpoint=max(checkpoints, default=None),
            refused=supervisor.refused_by_gone + sum([at.refused for at in published]),
            errors=errors,
            ledger=self.ledger,
            broken=self.broken,
            leaving=self.leaving,
            checkpoint_trouble=max([at.checkpoint_trouble for at in published], default=""),
            passed_over=max(filter(None, (at.passed_over for at in current)), default=None),
            refusal=refusal,
            checkpoint_folder=folder,
            checkpoint_path=max([at.checkpoint_path for at in current], default=b""),
            looked_s=now_s - self.look[0] if now_s - self.look[1] < LOOK_TOLD_S else None,
            untold=self.untold,
            unwell=self.unwell,
            stuck=self.stuck,
            comparisons=lost,
            unverified=max([at.unverified for at in current], default=""),
            tested=self.tested,
            unplugged=bool(self._ports.down_at_s),
            probes=self._prober.results(now_s, with_checks=True),
            overheard=tuple(
                Overheard(host, theirs, now_s - at_s) for host, (theirs, at_s) in overheard.items()
            ),
            unanswered=self._handshaker.unanswered,
            kernels_up=self._handshaker.answered,
            mark=self.mark,
            wall_ns=now.wall_ns,
            setting=self._recorder.setting(now),
            epoch=self._recorder.epoch,
            sums_through_host=any(at.sums_through_host for at in current),
            keeps_batch=any(at.keeps_batch for at in current),
            kept=max([at.kept for at in current], default=()),
            may_thin=any(at.may_thin for at in current),
            by_batch=any(at.by_batch for at in current),
            standing_by=tuple(sorted(standing_by)),
        )
        return [Broadcast(self._recorder.coordinators, self._numbered_if_calm(heartbeat))]

    def _numbered_if_calm(self, beat: Heartbeat) -> Heartbeat:
        """So that a coordinator can see at a glance that there is nothing new in it."""
        before, self._calm = self._calm, None
        of_others = (
            beat.probes or beat.overheard or beat.unanswered or beat.kernels_up or beat.stuck
        )
        if of_others or beat.unplugged or beat.refusal or any(d.restart for d in beat.duties):
            return beat
        all_move = all(
            duty.moving and not duty.late and duty.phase != "down" for duty in beat.duties
        )
        duties = tuple(map(_less_counters if all_move else _less_ages, beat.duties))
        is_long = any(duty.most_still_s >= LONG_STILL_S for duty in beat.duties)
        self._calm = replace(beat, errors=0, wall_ns=0, duties=duties), is_long
        self._calm_number += self._calm != before or (not all_move and self._vitals.has_news)
        number = self._calm_number
        return replace(beat, calm=number) if all_move else replace(beat, still=number)


def _less_ages(duty: Duty) -> Duty:
    late = tuple(replace(each, for_s=0.0) for each in duty.late)
    return replace(duty, least_still_s=0.0, most_still_s=0.0, stepped_s=0.0, late=late)


def _less_counters(duty: Duty) -> Duty:
    return Duty(duty.replica, duty.generation, duty.phase, duty.view, 0, declared=duty.declared)
