"""`firstfault demo`: a small job of real processes loses a GPU, and its standby steps in."""

import tempfile
from pathlib import Path

import click

from firstfault.cli import render
from firstfault.cli.options import FOLDER, plain_errors
from firstfault.cli.sim.narrator import Narrator, heading
from firstfault.config.loading import validate
from firstfault.evidence.batch import unseal
from firstfault.evidence.events import ERROR_ROLES, Event
from firstfault.report import words
from firstfault.sim import outcome
from firstfault.sim.processes import layout, run
from firstfault.sim.processes.director import RunFailed
from firstfault.sim.scenario import Scenario
from firstfault.store.reader import EvidenceReader

ROOT = "h5"
DEMO = {
    "name": "demo",
    "seed": 1,
    "duration_s": 7.0,
    "job": {"tp": 4, "pp": 2, "dp": 4, "spares": 4, "standby": 1},
    "timing": {"resync_s": 2.0},
    "clock": {"skew_ms": 50.0, "pin": {ROOT: 25.0, "h1": -25.0, "h3": -20.0, "h7": -15.0}},
    "storm": {"events": 40_000},
    "fault": [
        {
            "id": "gpu",
            "kind": "gpu_fatal",
            "target": [ROOT],
            "after_step": 4,  # so the run waits for the rejoin, however slow the machine is
            "step_phase": "allreduce",
            "storm": True,
        }
    ],
    "expect": {
        "plans": [1, 1],
        "final_replicas": 4,
        "incident": [{"faults": ["gpu"], "accept": [f"root:{ROOT}"], "must_leave": [ROOT]}],
    },
}


@click.command()
@click.option(
    "--out",
    type=FOLDER,
    help="Keep the run's evidence, logs and outcome.json here.",
)
def demo(out: Path | None) -> None:
    """Break a small simulated job and watch it recover."""
    with plain_errors(RunFailed), tempfile.TemporaryDirectory(prefix="firstfault-demo-") as scratch:
        scenario, folder = validate(DEMO, Scenario), out or Path(scratch)
        narrator = Narrator(scenario, every_step=True)
        narrator.introduce()
        history = run.run(layout.on_this_machine(scenario), folder, watch=narrator.watch)
        result = outcome.write(scenario, history, folder)
        if result.verdicts:
            _show_storm(folder / run.WORK_FOLDER / "data" / scenario.coordinators[0])
            _show_recovery(result)
    for violation in result.violations:
        click.echo(f"violation: {render.inert(violation)}")
    click.echo(f"\n{result.headline()}")
    if out and result.verdicts:
        click.echo(f"Recompute the verdict: firstfault replay {out / result.verdicts[0].bundle}")
    if result.violations:
        raise SystemExit(1)


def _show_storm(data: Path) -> None:
    stored = (event for batch in EvidenceReader(data).batches() for event in unseal(batch))
    errors = [event for event in stored if event.role in ERROR_ROLES]
    first = min(errors, key=lambda event: event.wall_ns)
    root = next(event for event in errors if event.fault)
    hosts = {event.host for event in errors}
    heading("The storm")
    click.echo(f"  {len(errors):,} error lines from {len(hosts)} hosts, and one of them the cause.")
    if first.host != root.host:
        late = words.seconds((root.wall_ns - first.wall_ns) / 1e9)
        click.echo(f"  Sorting by timestamp would blame {first.host}, which is innocent:")
        click.echo(_quoted(first))
        click.echo(f"  Clocks disagree, so the real cause is stamped {late} later:")
    click.echo(_quoted(root))


def _quoted(event: Event) -> str:
    return f"    {event.host}: {render.clip(render.inert(event.text), 110)}"


def _show_recovery(result: outcome.Outcome) -> None:
    heading("The recovery")
    if (lost_s := result.verdicts[0].lost_s) is not None:
        lost = words.seconds(max(lost_s, 0.0))
        click.echo(f"  The other replicas lost {lost}, and never restarted.")
    batches = result.step_batches
    short = words.count(sum(each < max(batches) for each in batches), "step")
    click.echo(f"  The standby took the empty seat, so {short} of {len(batches)} lacked a batch.")
    state = "equal to" if result.final.state_ok else "DIFFERENT FROM"
    replicas = words.count(result.final.replicas, "replica")
    click.echo(f"  {replicas} train at the end, in a state {state} an independent recomputation.")
