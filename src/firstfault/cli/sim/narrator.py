"""Tells a simulated run's story as it happens, and how it ended."""

import click

from firstfault import records
from firstfault.cli import render
from firstfault.report import words
from firstfault.sim import history as seen
from firstfault.sim.outcome import Outcome
from firstfault.sim.scenario import Scenario


def heading(text: str) -> None:
    click.secho(f"\n{text}", bold=True)


def conclude(result: Outcome) -> None:
    """Says whether the run passed, and exits with 1 if not."""
    for gap in result.unchecked:
        click.echo(f"not checked: {render.inert(gap)}")
    for violation in result.violations:
        click.echo(f"violation: {render.inert(violation)}")
    click.echo(result.headline())
    if result.violations:
        raise SystemExit(1)


class Narrator:
    """Unless `every_step`, it mentions a step only when the replicas that train have changed."""

    def __init__(self, scenario: Scenario, every_step: bool) -> None:
        self._scenario, self._every_step = scenario, every_step
        self._zero_s: float | None = None
        self._step = (0, 0)
        self._members: tuple[int, ...] = ()
        self._slots = 0
        self._is_short = False  # the last step, of a batch that a standby is to take over

    def introduce(self) -> None:
        job = self._scenario.job
        hosts = job.places + job.standby_hosts
        standby = f"{words.count(job.standby, 'standby replica')}, " if job.standby else ""
        click.echo(
            f"Starting {job.all_ranks:,} simulated ranks on {hosts:,} hosts: "
            f"{words.count(job.dp, 'replica')} of {words.count(job.pp, 'stage')}, with {standby}"
            f"{words.count(job.spares - job.standby_hosts, 'spare')} and "
            f"{words.count(job.coordinators, 'coordinator')}."
        )

    def watch(self, observed: seen.Observation) -> None:
        match observed:
            case seen.Applied() if (observed.lineage, observed.step) > self._step:
                self._stepped(observed)
            case seen.Fired():
                kind = self._scenario.fault(observed.fault).kind
                self._say(observed, f"FAULT {kind} on {render.hosts(observed.targets)}", "red")
            case seen.Lifted():
                self._say(observed, f"fault {observed.fault} ends")
            case seen.Chosen() if observed.slot == self._slots:
                self._slots += 1
                self._decided(observed, records.decode(observed.value).record)
            case seen.Trouble():
                self._say(observed, observed.text, "red")

    def _stepped(self, step: seen.Applied) -> None:
        self._zero_s = step.at_s if self._zero_s is None else self._zero_s
        self._step, before, self._members = (step.lineage, step.step), self._members, step.members
        was_short = self._is_short
        self._is_short = step.batches is not None and len(step.batches) < self._scenario.job.dp
        was_short = was_short and not self._is_short
        text = f"step {step.step} by {words.replicas(step.members)}"
        if step.batches is not None:
            text += f", with {len(step.batches)} of {self._scenario.job.dp} batches"
        if before and (back := sorted(set(step.members) - set(before))):
            self._say(step, f"{text}: {words.replicas(back)} rejoined", "green")
        elif (
            before != step.members
            or was_short
            or (self._every_step and step.at_s <= self._zero_s + self._scenario.duration_s)
        ):
            self._say(step, text)

    def _decided(self, chosen: seen.Chosen, record: records.Record) -> None:
        if isinstance(record, records.Ruling):
            first, *chain = render.verdict_lines(record.verdict)
            self._say(chosen, first, "yellow")
            for line in chain:
                click.echo(f"{'':11}{line}")
        if plan := records.plan_of(record):
            self._say(chosen, f"Plan for {words.plan_line(plan)}", "yellow")

    def _say(self, observed: seen.Observation, text: str, colour: str | None = None) -> None:
        at_s = 0.0 if self._zero_s is None else observed.at_s - self._zero_s
        click.echo(f"{at_s:7.2f} s  {click.style(render.inert(text), fg=colour)}")
