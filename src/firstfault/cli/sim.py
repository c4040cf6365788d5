"""`firstfault sim`: run a scenario, and say whether every promise and expectation held."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import click

from firstfault.api import words
from firstfault.cli import render
from firstfault.cli.fuzz import fuzz
from firstfault.sim import outcome
from firstfault.sim import scenario as scenarios
from firstfault.sim.history import History
from firstfault.sim.processes import layout
from firstfault.sim.processes import run as processes
from firstfault.sim.processes.director import RunFailed
from firstfault.sim.virtual import run as virtual

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_FOLDER = click.Path(file_okay=False, path_type=Path)


@click.group()
def sim() -> None:
    """Run or fuzz simulated jobs."""


sim.add_command(fuzz)


@sim.command()
@click.argument("path", metavar="SCENARIO", type=_FILE)
@click.option("--out", type=_FOLDER, required=True, help="For outcome.json and the history.")
@click.option("--virtual", "in_virtual_time", is_flag=True, help="One process, in virtual time.")
@click.option(
    "--packs",
    type=click.IntRange(0, 4096),
    help="Pack ranks and agents into this many processes; 0 for one each. [default: what fits]",
)
def run(path: Path, out: Path, in_virtual_time: bool, packs: int | None) -> None:
    """Run SCENARIO. Exits 0 only if every promise and expectation held."""
    with plain_errors():
        scenario = scenarios.load(path)
        out.mkdir(parents=True, exist_ok=True)
        (out / outcome.FILE_NAME).unlink(missing_ok=True)  # a failed run must not look passed
        if in_virtual_time:
            history = virtual.run(scenario)
        else:
            here = layout.on_this_machine(scenario, packs)
            if here.packs:
                click.echo(here.packing())
            history = processes.run(here, out)
        judge(scenario, history, out)


def judge(scenario: scenarios.Scenario, history: History, out: Path) -> None:
    result = outcome.write(scenario, history, out)
    story = [(f.at_s, f"fault {f.id} on {render.hosts(f.hosts)}") for f in result.faults]
    for verdict in result.verdicts:
        named = f" {render.hosts(verdict.hosts)}" if verdict.hosts else ""
        story.append((verdict.at_s, f"verdict {verdict.outcome}{named} ({verdict.bundle})"))
    for plan in result.plans:
        replicas = words.replicas(plan.replicas)
        story.append((plan.at_s, f"plan for epoch {plan.epoch}: {plan.scope}, {replicas}"))
        if plan.rejoined_at_s is not None:
            story.append((plan.rejoined_at_s, f"{replicas} trained again"))
    for at_s, text in sorted(story, key=lambda line: line[0]):
        click.echo(f"{at_s:9.3f} s  {render.inert(text)}")
    for violation in result.violations:
        click.echo(f"violation: {render.inert(violation)}")
    click.echo(result.headline())
    if result.violations:
        raise SystemExit(1)


@contextlib.contextmanager
def plain_errors() -> Iterator[None]:
    """A bad file or a run that cannot start is a message, with no traceback."""
    try:
        yield
    except (ValueError, OSError, RunFailed) as error:
        raise click.ClickException(str(error)) from error
