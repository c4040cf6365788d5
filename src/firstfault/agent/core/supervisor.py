"""The rank processes that this host runs, kept in line with the orders.

- A rank is stopped once its generation or its place is no longer this host's, or the job ends.
- A rank is started once in each generation, if the orders do not say that it has been already, and
  only after every fenced process here is gone, since those may hold its device.
- Any other rank that should run here and does not is lost: its state cannot be had back.
"""

from collections.abc import Collection

from firstfault.agent.core.contract import Board, Effect, Memory, Started, StartRank, StopRank
from firstfault.agent.core.last_words import LastWords
from firstfault.agent.core.process import Process
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.progress import START_ALLOWANCE_S, Progress
from firstfault.wire.messages import Duty, Orders, Phase

_LEAST_ADVANCED_FIRST: tuple[Phase, ...] = ("down", "loading", "ready", "training", "finished")


class Supervisor:
    def __init__(self, host: str, board: Board) -> None:
        self.has_ranks_to_start = False
        self._host = host
        self._board = board
        self._first_place: int | None = None
        self._job: Job | None = None
        self.processes: dict[tuple[int, int], Process] = {}  # by (rank, generation)
        self.current: list[Process] = []  # those that the orders put here, by rank
        self.refused_by_gone = 0
        # A lost ledger ends no job that is only observed, until an operator does.
        self._spares_leftovers = False
        self.changed = False  # since the core last remembered `started()`

    def adopt(
        self, memory: Memory, alive: Collection[tuple[int, int]], now_s: float
    ) -> list[Effect]:
        if memory.job is None:
            return []
        for started in memory.started:
            at_s = now_s if started.moved_at_s is None else min(started.moved_at_s, now_s)
            process = self._add(started.rank, started.generation, memory.job, memory.view, at_s)
            process.progress = self.peek(process)
            process.ended, process.stopping = started.ended, started.stopping
            process.words = LastWords(started.rank, started.said)
            if not started.ended and (started.rank, started.generation) not in alive:
                if process.progress.state == "finished":
                    process.ended = "finished"
                else:
                    process.missing = True
        self._list()
        self.changed = False
        if memory.job.policy.observe_only and not memory.slot:
            self._spares_leftovers = True
            return []
        return self._stops()

    def peek(self, process: Process) -> Progress:
        return self._board(process.rank, process.generation) or process.progress

    def has_published(self, process: Process) -> bool:
        return process.progress.trained or bool(self._board(process.rank, process.generation))

    def obey(
        self, job: Job, orders: Orders, may_start: bool, now_s: float
    ) -> tuple[list[Effect], list[Process]]:
        """Returns what to start and stop, and the ranks that turn out to be lost."""
        wanted = self._wanted(job, orders.view) if orders.running else {}
        effects: list[Effect] = []
        was_not_asked = orders.running and not orders.renewals and job.policy.observe_only
        if self._spares_leftovers and not was_not_asked:
            self._spares_leftovers, effects = False, self._stops()
        lost = []
        for key, process in list(self.processes.items()):
            if key in wanted and not process.stopping:
                if process.missing:
                    lost.append(process)
            elif process.ended or process.missing:
                self.forget(process)
            elif not process.stopping:
                process.stopping = self.changed = True
                effects.append(StopRank(*key))
        clear = may_start and all(k in wanted and not p.stopping for k, p in self.processes.items())
        for key, replica in wanted.items():
            if key in self.processes:
                continue
            if replica not in orders.unproven:
                lost.append(self._add(*key, job, orders.view, now_s))
            elif clear:
                self._add(*key, job, orders.view, now_s).loaded_s = 0.0
                effects.append(StartRank(*key))
        for process in lost:
            process.missing, process.ended, self.changed = False, "crashed", True
        self.has_ranks_to_start = not wanted.keys() <= self.processes.keys()
        self._list()
        return effects, lost

    def forget(self, process: Process) -> None:
        del self.processes[process.rank, process.generation]
        self.refused_by_gone += process.progress.refused
        self.changed = True

    def started(self, unrecorded: Collection[int]) -> tuple[Started, ...]:
        """The next agent must judge anew the ranks whose deaths are `unrecorded`."""
        return tuple(
            Started(*key, ended, p.stopping, p.progress.moved_at_s, p.words.said())
            for key, p in self.processes.items()
            for ended in [None if p.rank in unrecorded and not p.stopping else p.ended]
        )

    def duties(self, now_s: float) -> tuple[Duty, ...]:
        parts: dict[tuple[int, int], list[Process]] = {}
        for process in self.processes.values():
            parts.setdefault((process.replica, process.generation), []).append(process)
        return tuple(_duty(*key, processes, now_s) for key, processes in parts.items())

    def _stops(self) -> list[Effect]:
        return [StopRank(*key) for key, p in self.processes.items() if p.stopping and not p.missing]

    def _wanted(self, job: Job, view: View) -> dict[tuple[int, int], int]:
        """(rank, generation) -> replica."""
        place = self._place(job, view)
        if place is None or self._host in view.halted:
            return {}
        topology = Topology(job)
        replicas = {rank: topology.replica(rank) for rank in topology.ranks_at(place)}
        return {
            (rank, view.generation(replica)): replica
            for rank, replica in replicas.items()
            if replica not in view.parked
        }

    def _place(self, job: Job, view: View) -> int | None:
        if job is not self._job:
            self._job = job
            self._first_place = job.hosts.index(self._host) if self._host in job.hosts else None
        for place, holder in view.moved.items():
            if holder == self._host:
                return place
        return None if self._first_place in view.moved else self._first_place

    def _add(self, rank: int, generation: int, job: Job, view: View, now_s: float) -> Process:
        allowed_s = 2 * job.timing.resync_s + START_ALLOWANCE_S
        progress = Progress(
            view.number, 0, 0, "loading", (), {}, now_s, allowed_s, epoch=view.epoch
        )
        process = Process(rank, generation, Topology(job).replica(rank), progress)
        self.processes[rank, generation] = process
        self.changed = True
        return process

    def _list(self) -> None:
        listed = (self.processes[key] for key in sorted(self.processes))
        self.current = [p for p in listed if not p.stopping and not p.missing]


def _duty(replica: int, generation: int, processes: list[Process], now_s: float) -> Duty:
    published = [process.progress for process in processes]
    moves_s = [at.moved_at_s for at in published]
    step = min([at.step for at in published])
    movers = [p.progress for p in processes if not (p.stall or p.progress.suspended)]
    return Duty(
        replica,
        generation,
        phase=_joint_phase(processes),
        view=min([at.view for at in published]),
        step=step,
        moving=bool(movers),
        least_still_s=now_s - max(moves_s),
        most_still_s=now_s - min(moves_s),
        between_steps=any(at.between_steps for at in published),
        stepped_s=now_s - max([at.stepped_at_s or now_s for at in published if at.step == step]),
        took_s=processes[0].step_took_s() if published[0].step == step else 0.0,
        declared=any(at.allowed_s and at.state == "running" for at in published),
        only_waits=all(at.pending for at in movers),
        has_stopped=any(
            p.progress.suspended or (p.stall and not p.progress.pending) for p in processes
        ),
        has_ended=all(p.ended or p.missing for p in processes),
        restart=max([at.restart for at in published]),
        whole_view=max([at.whole_view for at in published]),
        pauses=all(map(_pauses, processes)),
    )


def _pauses(process: Process) -> bool:
    at = process.progress
    return at.between_steps and not at.suspended and process.wait.on in ("unknown", "device")


def _joint_phase(processes: list[Process]) -> Phase:
    """A scheduler's SIGTERM reaches most ranks. One that reaches a few is a failure like any."""
    if 2 * sum([process.ended == "terminated" for process in processes]) > len(processes):
        return "terminated"
    return min(map(_phase, processes), key=_LEAST_ADVANCED_FIRST.index)


def _phase(process: Process) -> Phase:
    state = process.state
    if state == "finished":
        return "finished"
    if process.ended or process.missing or process.stopping:
        return "down"
    if state == "ready":
        return "ready"
    return "training" if state != "loading" and process.progress.trained else "loading"
