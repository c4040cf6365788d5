"""What a healthy script does with its time: the passes of each step, and the pauses between steps.

This is the world's knowledge. The system under test is told only `step_s`.
"""

import random
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import cycle, islice

from firstfault.job.topology import Topology
from firstfault.sim.faults import BadBatch, WrongNumbers
from firstfault.sim.rank.costs import Costs
from firstfault.sim.rank.model import MICROBATCHES
from firstfault.sim.scenario import DEFAULT_PASSES, LONGEST_DEFAULT_PASS_S, Pause, Scenario
from firstfault.sim.traces import Direction, Recording, Worker

# For each pass of a step, the microbatches that go through the stage in it.
Schedule = tuple[tuple[Direction, ...], ...]

MAX_UNEVEN_FACTOR = 3.0  # the slowest pass of the uneven trace takes 2.9 times the median one
OVERLAP_SHARE = 0.75  # of a pass, for which communication can run behind without delaying the step

_FORWARD: tuple[Direction, ...] = ("forward",)
_BACKWARD: tuple[Direction, ...] = ("backward",)


class Workload:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._timing = scenario, scenario.timing
        self._recording = scenario.recording
        # An unchanged script has all its replicas in every step, so its batch is fixed anyway.
        self.microbatches = (scenario.job.microbatches or 0) * scenario.job.elastic
        self._first_workers = _first_workers(scenario) if self._recording else {}
        step_s, passes = self._timing.step_s, self._timing.passes
        self.costs = Costs.of(step_s)
        self.reduce_s = 0.0 if self._recording else self.costs.sum_s  # a trace's steps stand
        self._even = _even_schedule(passes), (self._timing.step_s / passes,) * passes
        # A traced pass starts only when its input has come, so the pipeline has its real bubbles.
        self.traced = self._recording is not None
        # A script with one pass a step enqueues nothing until it has computed, as on a CPU.
        self.computes_unseen = passes == 1 and not self.traced
        overlapped_s = min(
            self._timing.step_s / max(passes, DEFAULT_PASSES), LONGEST_DEFAULT_PASS_S
        )
        # Real ranks always do. It would slow every run, and could find nothing in the rest.
        self.checks_numbers = any(isinstance(f, WrongNumbers | BadBatch) for f in scenario.faults)
        self.overlap_s = 0.0 if self.traced else OVERLAP_SHARE * overlapped_s

    @property
    def passes(self) -> int:
        """How many a step has."""
        return len(self.step(0, Worker(0, 0), self._scenario.hosts[0])[0])

    def step(
        self, step: int, worker: Worker, host: str, principal: int = -1
    ) -> tuple[Schedule, Sequence[float]]:
        """The passes of the step after `step` applied ones, and how long each takes."""
        recording = self._recording
        schedule, times_s = self._replay(recording, step, worker, host) if recording else self._even
        if spread := self._timing.uneven:
            # A long sequence is long in every stage, so a replica's stages draw alike. So does a
            # replica that repeats its batch.
            of = principal if principal >= 0 and self._scenario.job.standby else worker.replica
            draw = random.Random(f"{self._scenario.seed}/uneven/{of}/{step}")
            factors = (min(draw.lognormvariate(0, spread), MAX_UNEVEN_FACTOR) for _ in times_s)
            return schedule, [each * factor for each, factor in zip(times_s, factors, strict=True)]
        return schedule, times_s

    def pauses(self, step: int, worker: Worker) -> Iterator[tuple[Pause, float]]:
        """Those that come after `step` applied steps, with how long each takes this worker."""
        for number, pause in enumerate(self._scenario.pauses):
            takes_part = pause.replica in (None, worker.replica) and (
                pause.kind != "loader" or worker.stage == 0
            )
            if takes_part and step % pause.every_steps == 0:
                key = f"{self._scenario.seed}/pause/{number}/{worker.replica}/{step}"
                yield pause, pause.for_s * (1 - pause.spread * random.Random(key).random())

    def _replay(
        self, recording: Recording, step: int, worker: Worker, host: str
    ) -> tuple[Schedule, Sequence[float]]:
        """The order of the passes belongs to the place in the job, and their times to the host."""
        source, scale = self._first_workers.get(host), 1.0
        if source is None or source.stage != worker.stage:
            slowness = recording.slowness(source) if source else 1.0
            source = recording.typical_twin(worker)
            scale = slowness / recording.slowness(source)
        order, done = recording.passes(step, worker).order, recording.passes(step, source)
        times = {"forward": iter(done.forward_s), "backward": iter(done.backward_s)}
        times_s = [scale * next(times[direction]) for direction in order]
        # The toy model needs its microbatches, so a trace with fewer gets some that take no time.
        lacking = max(MICROBATCHES - len(done.forward_s), 0)
        order += (_FORWARD + _BACKWARD) * lacking
        return _one_by_one(order), times_s + [0.0, 0.0] * lacking


def _first_workers(scenario: Scenario) -> dict[str, Worker]:
    topology = Topology(scenario.spec())
    ranks = {host: topology.ranks_at(place)[0] for place, host in enumerate(topology.job.hosts)}
    return {host: Worker(topology.replica(r), topology.stage(r)) for host, r in ranks.items()}


@cache
def _one_by_one(order: tuple[Direction, ...]) -> Schedule:
    return tuple((direction,) for direction in order)


def _even_schedule(passes: int) -> Schedule:
    """The model's own microbatches come first, and the last pass leads to the gradient sum.

    Any passes between go forward and backward in turn, as in a pipeline's steady state.
    """
    forward, backward = _FORWARD * MICROBATCHES, _BACKWARD * MICROBATCHES
    if passes <= 2:
        return (forward + backward, ())[:passes]
    first = (forward,) if passes < MICROBATCHES + 2 else (_FORWARD,) * MICROBATCHES
    between = islice(cycle((_FORWARD, _BACKWARD)), passes - len(first) - 2)
    return (*first, backward, *between, ())
