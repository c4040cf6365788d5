"""`firstfault bench job`."""

import secrets
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import NamedTuple, get_args

import click

from firstfault.cli.options import EXISTING_FILE, FOLDER, plain_errors
from firstfault.cli.sim.narrator import conclude
from firstfault.config.loading import read_toml, validate
from firstfault.config.writing import dump_toml
from firstfault.sim import history, outcome
from firstfault.sim.bench import job as bench
from firstfault.sim.bench.charges import FAULTS_AN_HOUR, Charge, Projection, charges, samples
from firstfault.sim.bench.spread import spread_ms
from firstfault.sim.checker.run import Run
from firstfault.sim.lost_time import Lag
from firstfault.sim.processes import layout, run
from firstfault.sim.processes.director import RunFailed
from firstfault.sim.scenario import Scenario, load
from firstfault.sim.virtual import run as virtual


@click.command()
@click.option(
    "--size",
    type=click.Choice(list(bench.SIZES)),
    default="small",
    show_default=True,
    help="64, 1,024, 12, 24,576 or 131,072 ranks. `model` has the timing and costs of `huge`.",
)
@click.option(
    "--like", type=EXISTING_FILE, help="Take the job, timing and storm from this scenario."
)
@click.option(
    "--kind",
    "kinds",
    type=click.Choice(list(bench.KINDS)),
    multiple=True,
    default=list(bench.KINDS)[:4],
    show_default=True,
)
@click.option(
    "--each",
    type=click.IntRange(1, 1000),
    default=3,
    show_default=True,
    help="Faults of each kind.",
)
@click.option(
    "--mix",
    type=click.IntRange(1, 1000),
    help="This many faults of all kinds, in the shares that fleets report, in place of --kind.",
)
@click.option(
    "--runs",
    type=click.IntRange(1, 1000),
    default=1,
    help="Deal the faults among this many runs. It needs --virtual, and uses every core.",
)
@click.option(
    "--lose",
    type=click.Choice(get_args(bench.Loss)),
    default="none",
    help="Kill or freeze the largest minority of coordinators for 5 s: at each fault, at some, "
    "or once at a storm's peak.",
)
@click.option(
    "--every",
    type=click.IntRange(1, 1000),
    help="Steps between faults. [default: each waits for the last one's recovery]",
)
@click.option("--seed", type=int, help="Fresh by default.")
@click.option("--packs", type=click.IntRange(0, 4096), help="As for `sim run`.")
@click.option("--virtual", "in_virtual_time", is_flag=True, help="As for `sim run`.")
@click.option("--out", type=FOLDER, help="Keep the run here. [default: nothing is kept]")
@click.option(
    "--write",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Only write the scenario to this file, to run it on several machines.",
)
@click.option(
    "--report", type=EXISTING_FILE, help="Only report on a run of this scenario, found in --out."
)
def job(
    size: str,
    like: Path | None,
    kinds: tuple[str, ...],
    each: int,
    mix: int | None,
    runs: int,
    lose: bench.Loss,
    every: int | None,
    seed: int | None,
    packs: int | None,
    in_virtual_time: bool,
    out: Path | None,
    write: Path | None,
    report: Path | None,
) -> None:
    """Break a running job again and again, over TLS, and time each recovery."""
    if report and not out:
        raise click.UsageError("--report needs --out, the folder of the finished run.")
    if runs > 1 and (out or write or not in_virtual_time):
        raise click.UsageError("--runs needs --virtual, and goes with neither --out nor --write.")
    with plain_errors(RunFailed):
        if report and out:
            scenario = load(report)
            _show(scenario, [_measure(scenario, history.History.load(out / history.FILE_NAME))])
            return
        base = read_toml(like) if like else bench.sized(size)
        if like and (trace := load(like).timing.trace):
            base["timing"]["trace"] = str(trace.absolute())  # the drawn scenario lives elsewhere
        seed = secrets.randbits(32) if seed is None else seed
        counts = bench.mix(mix) if mix else dict.fromkeys(kinds, each)
        runs = min(runs, sum(counts.values()))
        drawn = [
            bench.with_faults(base, counts, lose, seed, every or 0, (n, runs)) for n in range(runs)
        ]
        scenario, *_ = scenarios = [validate(tables, Scenario) for tables in drawn]
        if write:
            write.write_text(dump_toml(drawn[0]))
            return
        faults, lasts_s = sum(counts.values()), sum(s.duration_s for s in scenarios)
        click.echo(f"{faults} faults over {lasts_s:.0f} s or more; seed {seed}")
        if runs > 1:
            with ProcessPoolExecutor(max(1, int(layout.usable_cores()))) as pool:
                measured = list(pool.map(_in_virtual_time, scenarios))
        elif in_virtual_time:
            measured = [_in_virtual_time(scenario, out)]
        else:
            with tempfile.TemporaryDirectory(prefix="firstfault-bench-", dir=".") as scratch:
                here = layout.on_this_machine(scenario, packs)
                observed = run.run(here, out or Path(scratch), tls=True)
            measured = [_measure(scenario, observed, out)]
        _show(scenario, measured)


class _Measured(NamedTuple):
    result: outcome.Outcome
    charges: list[Charge]
    samples: dict[tuple[str, str], list[float]]
    projection: Projection


def _in_virtual_time(scenario: Scenario, keep_in: Path | None = None) -> _Measured:
    return _measure(scenario, virtual.run(scenario), keep_in)


def _measure(scenario: Scenario, seen: history.History, keep_in: Path | None = None) -> _Measured:
    result = outcome.write(scenario, seen, keep_in) if keep_in else outcome.conclude(scenario, seen)
    lag = Lag(ran := Run(scenario, seen))
    charged, timed = charges(ran, lag), samples(ran, result)
    flat = {(kind, label): each for kind, rows in timed.items() for label, each in rows.items()}
    return _Measured(result, charged, flat, Projection.of(ran, lag, charged))


def _show(scenario: Scenario, runs: list[_Measured]) -> None:
    shape, timing = scenario.job, scenario.timing
    click.echo(
        f"{shape.ranks:,} ranks on {shape.places:,} hosts, in {runs[0].result.rank_processes:,} "
        f"processes; {shape.coordinators} coordinators; {timing.step_s:g} s steps; "
        f"{timing.collective_timeout_s:g} s time-out; {scenario.storm.events:,} events a storm"
    )
    charged = [charge for each in runs for charge in each.charges]
    timed: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for each in runs:
        for (kind, label), values in each.samples.items():
            timed[kind][label] += values
    for kind in sorted({charge.kind for charge in charged}):
        click.echo(kind)
        for label, values in timed[kind].items():
            click.echo(f"  {label:<24}{spread_ms(values)}")
        _show_charges([charge for charge in charged if charge.kind == kind])
    if dead := [charge for charge in charged if charge.kind in bench.DEAD]:
        click.echo("dead GPUs, processes, hosts and ports")
        _show_charges(dead)
    means = (fmean(each) for each in zip(*(ran.projection[2:] for ran in runs), strict=True))
    _show_goodput(Projection(*runs[0].projection[:2], *means))
    *rest, last = sorted((each.result for each in runs), key=lambda each: len(each.violations))
    for result in rest:
        click.echo("; ".join([f"seed {result.seed} {result.headline()}", *result.violations]))
    conclude(last)


def _show_charges(own: list[Charge]) -> None:
    lost_s, dropped = [each.lost_s for each in own], [each.replica_steps_dropped for each in own]
    click.echo(f"  {'lost time':<24}{spread_ms(lost_s)}, mean {1000 * fmean(lost_s):.1f} ms")
    if back_s := [each.back_s for each in own if each.back_s is not None]:
        click.echo(f"  {'replica back':<24}{spread_ms(back_s)}")
    click.echo(f"  {'replica-steps dropped':<24}{sum(dropped):,}, mean {fmean(dropped):.1f}")


def _show_goodput(hour: Projection) -> None:
    step = hour.step
    click.echo(
        f"a step takes {step.plain_s:.3f} s, plus {step.usual_s:.3f} for its vote and checks, "
        f"{step.patrols_s:.3f} for patrols, {step.false_alarms_s:.3f} for false alarms, "
        f"{step.saves_s:.3f} for checkpoints and {step.unexplained_s:.3f} that a small job in "
        f"virtual time does not pay: {step.overhead:.2%} overhead\n"
        f"a fault costs {hour.lost_s:.2f} s + ({hour.dropped:.1f} replica-steps dropped + "
        f"{hour.witnessed:.1f} repeated) x {sum(step):.2f} s / {hour.replicas:,} replicas "
        f"= {hour.fault_s:.2f} s\n"
        f"goodput at {FAULTS_AN_HOUR} faults an hour: {step.plain_s:.3f} / {sum(step):.3f} x "
        f"(1 - {FAULTS_AN_HOUR} x {hour.fault_s:.2f} / 3,600) = {hour.goodput:.2%}"
    )
