"""Where a run's time went, as Markdown tables. journal/where-the-time-goes.md has examples."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from statistics import fmean, median

from firstfault.sim import history as seen
from firstfault.sim.bench import mix
from firstfault.sim.bench.job import charged_steps, costs_s
from firstfault.sim.bench.phases import PHASES, Recovery, Timeline
from firstfault.sim.bench.spread import quantile, quantile_of_buckets
from firstfault.sim.checker.run import Run
from firstfault.sim.goodput import Goodput
from firstfault.sim.lost_time import Lag
from firstfault.sim.physical.storm import shares
from firstfault.sim.processes.kernel import AGENTS, RANKS
from firstfault.sim.scenario import Scenario

TAIL = 0.9
MIN_HOSTS_FOR_A_TAIL = 10

_DURATIONS: dict[seen.Duration, str] = {
    "urgent": "An urgent batch is acknowledged",
    "bulk": "A bulk batch is acknowledged",
    "rank_late": "The simulator wakes a rank late by",
    "agent_late": "The simulator wakes an agent late by",
    "made_up": "A packed rank begins a step late by, and makes up",
}
_ACTIVITIES = {
    "computing": "Computing",
    "sending": "Sending gradients",
    "pipeline": "Waiting for its own replica",
    "dp": "Waiting for twins' gradients",
    "form": "Forming a group",
    "vote": "Waiting for the vote",
}
_STATES = {
    "Computing": ("user", "nice"),
    "In the kernel, mostly sending": ("system", "irq", "softirq"),
    "Waiting for the disk": ("iowait",),
    "Stolen": ("steal",),
    "Idle": ("idle",),
}

_GATHERED = (
    "Named", "Lost", "Lateness taken off that", "Lost in steps with a new view", "Limit",
    "Replica-steps dropped",
)  # fmt: skip
_DEAD = ("gpu_fatal", "rank_crash", "host_crash", "nic_down")

_Window = tuple[float, float]
_Row = Sequence[str]


def tables(scenario: Scenario, history: seen.History) -> str:
    if not history.of(seen.Placed):
        raise ValueError("this history has no timings; they come only from real processes")
    report = _Report(Run(scenario, history))
    parts = {
        "Faults, in seconds": report.faults(),
        "Each kind's mean and worst, in seconds": report.kinds(),
        "Goodput": report.goodput(),
        "Seconds until half, 90% and all had finished (and the limit)": report.phases(),
        "Single requests, in ms": report.requests(),
        "What ranks did in a step, in seconds": report.ranks(),
        "What machines did until 90% had stepped (and at other times)": report.machines(),
        "Cores that each machine's processes used": report.processes(),
        "The last tenth of the hosts": report.tails(),
    }
    return "\n".join(f"**{title}**\n\n{_markdown(rows)}\n" for title, rows in parts.items())


def goodput_rows(run: Run, lag: Lag) -> Iterator[tuple[str, str]]:
    goodput = Goodput(run, lag)
    step, costs, share = goodput.step, costs_s(run, goodput), goodput.share()
    parts = (f"{name.removesuffix('_s')} {part:z.3f}" for name, part in step._asdict().items())
    yield "A calm step", f"{sum(step):.3f} s: {', '.join(parts)}"
    means = (f"{kind} {fmean(each):z.2f}" for kind, each in sorted(costs.items()))
    yield "A fault's mean cost in time and batches, s", ", ".join(means) or "-"
    yield "This run's own goodput", "-" if share is None else f"{share:.2%}"
    if found := mix.estimate(step, costs):
        each = f"{found.fault_s:z.2f} s each"
        yield f"At {mix.FAULTS_AN_HOUR} faults an hour, of {each}", f"{found.goodput:.2%}"
        yield "The same without the calm step's unexplained part", f"{found.without_lateness:.2%}"
        yield "Kinds of the mix that those two leave out", ", ".join(found.left_out) or "none"


class _Report:
    def __init__(self, run: Run) -> None:
        self._run, self._timeline = run, Timeline(run)
        self._recoveries, self._lag = self._timeline.recoveries, Lag(run)
        self._kinds: dict[str, list[Recovery]] = defaultdict(list)
        for recovery in self._recoveries:
            self._kinds[recovery.hit.fault.kind].append(recovery)
        self._windows = [self._window(each, "step committed") for each in self._recoveries]
        self._calm_s = {b.step: b.at_s - a.at_s for a, b in pairwise(run.steps) if a.view == b.view}
        self._from_s, self._to_s = run.zero_s, run.zero_s + run.end_s
        self._used = [u for u in run.history.of(seen.Used) if self._from_s < u.at_s <= self._to_s]
        self._hosts_on = Counter(
            machine
            for name, machine in self._timeline.machine_of.items()
            if name not in run.scenario.coordinators
        )

    def faults(self) -> Iterator[_Row]:
        """A fault is charged until the next. Steps with no new view hold only lateness."""
        yield (
            "Fault", "Into its step", "Named", "Back", "Replica-steps dropped", "Lost",
            "Lateness taken off that", "Lost in steps with a new view", "Limit",
        )  # fmt: skip
        lag = self._lag
        charged, usual_s = charged_steps(self._run), median(self._calm_s.values() or [0.0])
        for each in self._recoveries:
            steps = charged[each.hit.fault.id]
            firsts = (each.phases.get(name) for name in ("verdict", "rejoin"))
            changed_s = [b.at_s - a.at_s for a, b in pairwise(steps) if a.view != b.view]
            yield (
                each.hit.fault.id,
                f"{each.into_step_s:.1f}",
                *(f"{min(phase.finished_s.values()):.2f}" if phase else "-" for phase in firsts),
                str(self._run.dropped(steps[1:])),
                f"{lag.growth_s(steps):z.2f}",
                f"{(len(steps) - 1) * lag.overhead_s:.2f}",
                f"{sum(changed_s) - len(changed_s) * usual_s:z.2f}",
                f"{each.lost_limit_s:.2f}",
            )

    def kinds(self) -> Iterator[_Row]:
        """The rows of `faults`, gathered."""
        head, *rows = self.faults()
        columns = [head.index(name) for name in _GATHERED]
        yield "Kind", *_GATHERED
        groups = {kind: [kind] for kind in self._kinds} | {
            "Dead GPUs, hosts and ports": list(_DEAD)
        }
        for label, kinds in groups.items():
            if own := [row for row in rows if self._run.scenario.fault(row[0]).kind in kinds]:
                cells = ([float(row[at]) for row in own if row[at] != "-"] for at in columns)
                figures = (
                    f"{fmean(each):z.2f}, {max(each):z.2f}" if each else "-" for each in cells
                )
                yield f"{label} ({len(own)})", *figures

    def goodput(self) -> Iterator[_Row]:
        yield "What", "Figure"
        yield from goodput_rows(self._run, self._lag)

    def phases(self) -> Iterator[_Row]:
        """With several faults of a kind, medians over them, but the very last of all."""
        yield "Phase", *(f"{kind} ({len(some)})" for kind, some in self._kinds.items())
        for name in PHASES:
            yield name, *(_spread(name, some) for some in self._kinds.values())

    def requests(self) -> Iterator[_Row]:
        yield "", "Count", "Typical", "Slowest 1%", "Worst"
        for what, label in _DURATIONS.items():
            counts = Counter[int]()
            for timed in self._run.history.of(seen.Timed):
                if timed.what == what and self._from_s < timed.at_s <= self._to_s:
                    counts.update(timed.counts)
            if counts:
                times_ms = (1000 * quantile_of_buckets(counts, at) for at in (0.5, 0.99, 1.0))
                yield label, f"{counts.total():,}", *(f"{each:,.0f}" for each in times_ms)
        if ranked := sorted(self._calm_s.values()):
            times_ms = (1000 * quantile(ranked, at) for at in (0.5, 0.99, 1.0))
            yield "A step with no new view", f"{len(ranked):,}", *(f"{t:,.0f}" for t in times_ms)

    def ranks(self) -> Iterator[_Row]:
        """A rank's mean, with the simulator's lateness in it."""
        by_step: dict[int, list[seen.Spent]] = defaultdict(list)
        for spent in self._run.history.of(seen.Spent):
            by_step[spent.step].append(spent)
        columns = {"No new view": list(self._calm_s)} | {
            kind: [each.step.step for each in some] for kind, some in self._kinds.items()
        }
        totals: list[tuple[int, Counter[str]]] = []
        for numbers in columns.values():
            parts, seconds = [spent for step in numbers for spent in by_step[step]], Counter[str]()
            for spent in parts:
                for activity, for_s in spent.seconds.items():
                    seconds[_ACTIVITIES.get(activity, "Other waits")] += for_s  # type: ignore[assignment]
            totals.append((sum(spent.ranks for spent in parts) or 1, seconds))
        yield "", *columns
        for label in (*_ACTIVITIES.values(), "Other waits"):
            yield label, *(f"{seconds[label] / ranks:.3f}" for ranks, seconds in totals)

    def machines(self) -> Iterator[_Row]:
        yield "Machines of", *_STATES
        of = self._timeline.machine_of
        kinds = {
            "Hosts": set(self._hosts_on),
            "Coordinators": {of[name] for name in self._run.scenario.coordinators if name in of},
        }
        for label, machines in kinds.items():
            faulty, other = self._split([u for u in self._used if u.machine in machines])
            cells = (f"{_share(faulty, s):.1%} ({_share(other, s):.1%})" for s in _STATES.values())
            yield label, *cells

    def processes(self) -> Iterator[_Row]:
        """A coordinator's children are numbered in the order in which it starts them."""
        yield "Role", "In faults", "At other times", "Most", "Queued for a core, in faults", "CPU s"
        by_role: dict[str, list[tuple[seen.Used, seen.Load]]] = defaultdict(list)
        for used in self._used:
            for role, load in used.roles.items():
                name, dot, turn = role.partition(".")
                is_coordinator = name in self._run.scenario.coordinators
                by_role[f"coordinator{dot}{turn}" if is_coordinator else role].append((used, load))
        for role, rows in sorted(by_role.items()):
            cores: dict[bool, list[float]] = {True: [], False: []}
            queued = []
            for used, load in rows:
                is_faulty = self._overlaps(used, self._windows)
                cores[is_faulty].append(load.cpu_s / used.for_s)
                queued += [load.queued_s / used.for_s] * is_faulty
            figures = (cores[True], cores[False], [max(cores[True] + cores[False])], queued)
            total_s = sum(load.cpu_s for _, load in rows)
            yield (
                role,
                *(f"{fmean(each):.2f}" if each else "-" for each in figures),
                f"{total_s:,.0f}",
            )

    def tails(self) -> Iterator[_Row]:
        """If the machine makes no difference, the first column is 10%, and the second is 1."""
        yield (
            "Phase", "On the slowest tenth of the machines", "Their machines' slowness",
            "Their machines were busy (all were)", "Of the loud hosts, among them",
        )  # fmt: skip
        of, cost = self._timeline.machine_of, self._cost_of_a_host()
        slowest = sorted(cost, key=cost.__getitem__)[int(TAIL * len(cost)) :]
        lines = shares(self._run.scenario)
        loud = set(
            sorted(lines, key=lambda host: -lines[host])[: self._run.scenario.storm.loud_hosts]
        )
        for name in PHASES:
            last: list[str] = []
            busy, all_busy, recoveries = list[float](), list[float](), 0
            for each in self._recoveries:
                times = each.phases[name].finished_s if name in each.phases else {}
                if len(times) >= MIN_HOSTS_FOR_A_TAIL:
                    tail = sorted(times, key=times.__getitem__)[int(TAIL * len(times)) :]
                    window = each.hit.at_s + times[tail[0]], each.hit.at_s + times[tail[-1]]
                    then = {
                        used.machine: 1 - _share([used], ("idle", "iowait"))
                        for used in self._used
                        if used.machine in cost and self._overlaps(used, [window])
                    }
                    last, recoveries = last + tail, recoveries + 1
                    busy += [then[of[host]] for host in tail if of[host] in then]
                    all_busy += then.values()
            if busy:
                yield (
                    name,
                    f"{fmean([of[host] in slowest for host in last]):.0%}",
                    f"{fmean([cost[of[host]] for host in last]) / median(cost.values()):.2f}",
                    f"{fmean(busy):.0%} ({fmean(all_busy):.0%})",
                    f"{sum(host in loud for host in last) / (recoveries * len(loud) or 1):.0%}",
                )

    def _cost_of_a_host(self) -> dict[int, float]:
        """By machine. All do much the same work, so this tells their speeds."""
        cost: dict[int, float] = defaultdict(float)
        for used in self._used:
            if hosts := self._hosts_on[used.machine]:
                loads = (used.roles.get(role, seen.Load()) for role in (RANKS, AGENTS))
                cost[used.machine] += sum(load.cpu_s for load in loads) / hosts
        return dict(cost)

    def _window(self, recovery: Recovery, phase: str) -> _Window:
        ranked = sorted(recovery.phases[phase].finished_s.values())
        return recovery.hit.at_s, recovery.hit.at_s + quantile(ranked, TAIL)

    def _overlaps(self, used: seen.Used, windows: Iterable[_Window]) -> bool:
        end_s = used.at_s - self._run.zero_s
        return any(from_s < end_s and end_s - used.for_s <= to_s for from_s, to_s in windows)

    def _split(self, samples: list[seen.Used]) -> tuple[list[seen.Used], list[seen.Used]]:
        faulty = [used for used in samples if self._overlaps(used, self._windows)]
        return faulty, [used for used in samples if not self._overlaps(used, self._windows)]


def _spread(name: str, recoveries: list[Recovery]) -> str:
    phases = [each.phases[name] for each in recoveries if name in each.phases]
    if not phases:
        return "-"
    ranked = [sorted(phase.finished_s.values()) for phase in phases]
    half_s, most_s = (median(quantile(each, share) for each in ranked) for share in (0.5, TAIL))
    last_s, limit_s = max(each[-1] for each in ranked), median(phase.limit_s for phase in phases)
    return f"{half_s:.2f}, {most_s:.2f}, {last_s:.2f} ({limit_s:.2f})"


def _share(samples: list[seen.Used], states: Iterable[str]) -> float:
    every_s = sum(used.cores_s.get(s, 0) for used in samples for of in _STATES.values() for s in of)
    return sum(used.cores_s.get(s, 0) for s in states for used in samples) / (every_s or 1)


def _markdown(rows: Iterable[_Row]) -> str:
    head, *body = [f"| {' | '.join(row)} |" for row in rows]
    return "\n".join([head, "|---" * (head.count("|") - 1) + "|", *body])
