"""Heartbeats: one each period, and one at once for news that a decision may be waiting on."""

from math import inf

from firstfault.agent.core.contract import Effect, Settings
from firstfault.agent.core.crew import Crew
from firstfault.agent.core.ports import Ports
from firstfault.agent.core.probes import MAX_TARGETS, Prober
from firstfault.agent.core.recorder import Recorder
from firstfault.agent.core.vitals import Vitals
from firstfault.effects import Broadcast
from firstfault.job.spec import Timing
from firstfault.wire.messages import Duty, Heartbeat, Orders, Overheard


class Pulse:
    def __init__(
        self,
        settings: Settings,
        crew: Crew,
        recorder: Recorder,
        vitals: Vitals,
        prober: Prober,
        ports: Ports,
        now_s: float,
    ) -> None:
        self._settings, self._crew, self._recorder = settings, crew, recorder
        self._vitals, self._prober, self._ports = vitals, prober, ports
        self._unreached: frozenset[str] = frozenset()  # as the latest heartbeat said
        self._standing: object = None  # what the latest heartbeat said, less its counters
        self._overheard: dict[str, tuple[tuple[Duty, ...], float]] = {}  # since then, and when
        self.duties: tuple[Duty, ...] = ()
        self.period_s = Timing().heartbeat_s
        self.due_at_s = now_s
        self.ledger = 0
        self.broken = False

    @property
    def look_at(self) -> float:
        """When there may next be something to send."""
        if self._prober.silent != self._unreached:
            return -inf
        return min(self.due_at_s, self._vitals.wake_at)

    def overhear(self, host: str, duties: tuple[Duty, ...], now_s: float) -> None:
        """A probe's answer. It is passed on, since that host may be cut off from coordinators."""
        if duties and len(self._overheard) < MAX_TARGETS:
            self._overheard[host] = duties, now_s

    def beat(self, orders: Orders | None, healthy: bool, errors: int, now_s: float) -> list[Effect]:
        crew, settings = self._crew, self._settings
        duties = self._vitals.complete(crew.duties(now_s), now_s)
        slot, begun = (orders.slot, orders.begun) if orders else (0, 0)
        phases = [(duty.replica, duty.generation, duty.phase) for duty in duties]
        refusal = max([process.progress.refusal for process in crew.current], default="")
        standing = (healthy, self.broken, begun, phases, refusal)
        is_news = standing != self._standing or self._prober.silent != self._unreached
        if now_s < self.due_at_s and not is_news and not self._vitals.has_news:
            return []
        self._unreached, self.duties = self._prober.silent, duties
        overheard, self._overheard = self._overheard, {}
        self._standing, self.due_at_s = standing, now_s + self.period_s
        published = [process.progress for process in crew.processes.values()]
        latest = self._recorder.latest
        heartbeat = Heartbeat(
            incarnation=self._recorder.incarnation,
            slot=slot,
            begun=begun,
            reported=latest.seq if latest else 0,
            duties=duties,
            healthy=healthy,
            spare=settings.spare,
            code=settings.code,
            checkpoint=max([at.checkpoint for at in published if at.checkpoint], default=None),
            refused=crew.refused_by_gone + sum([at.refused for at in published]),
            errors=errors,
            ledger=self.ledger,
            broken=self.broken,
            checkpoint_trouble=max([at.checkpoint_trouble for at in published], default=""),
            refusal=refusal,
            checkpoint_folder=max([at.checkpoint_folder for at in published], default=0),
            unplugged=bool(self._ports.down_at_s),
            probes=self._prober.results(now_s, with_checks=True),
            overheard=tuple(
                Overheard(host, theirs, now_s - at_s) for host, (theirs, at_s) in overheard.items()
            ),
        )
        return [Broadcast(settings.coordinators, heartbeat)]
