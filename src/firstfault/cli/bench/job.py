"""`firstfault bench job`."""

import secrets
import tempfile
from pathlib import Path
from statistics import fmean
from typing import get_args

import click

from firstfault.cli.options import EXISTING_FILE, FOLDER, plain_errors
from firstfault.cli.sim.narrator import conclude
from firstfault.config.loading import read_toml, validate
from firstfault.config.writing import dump_toml
from firstfault.sim import history, outcome
from firstfault.sim.bench import job as bench
from firstfault.sim.bench import mix
from firstfault.sim.bench.spread import spread_ms
from firstfault.sim.bench.tables import goodput_rows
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
    help="64, 1,024, 24,576 or 131,072 ranks.",
)
@click.option(
    "--like", type=EXISTING_FILE, help="Take the job, timing and storm from this scenario."
)
@click.option(
    "--kind",
    "kinds",
    type=click.Choice(bench.KINDS + bench.MORE_KINDS),
    multiple=True,
    help=f"Repeatable. [default: {', '.join(bench.KINDS[:4])}; or all of --mix]",
)
@click.option(
    "--mix",
    "in_the_mix",
    type=click.IntRange(1, 1000),
    help="Draw this many faults in a fleet's shares of their kinds, in place of --each.",
)
@click.option("--standby", type=click.IntRange(0), help="Standby replicas.")
@click.option("--microbatches", type=click.IntRange(1), help="A replica's, of a global batch.")
@click.option(
    "--each",
    type=click.IntRange(1, 1000),
    default=3,
    show_default=True,
    help="Faults of each kind.",
)
@click.option(
    "--lose",
    type=click.Choice(get_args(bench.Loss)),
    default="none",
    help="Kill or freeze the largest minority of coordinators for 5 s, at each fault or at some.",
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
    in_the_mix: int | None,
    standby: int | None,
    microbatches: int | None,
    each: int,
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
    with plain_errors(RunFailed):
        if report and out:
            _show(load(report), history.History.load(out / history.FILE_NAME))
            return
        base = read_toml(like) if like else bench.sized(size)
        if like and (trace := load(like).timing.trace):
            base["timing"]["trace"] = str(trace.absolute())  # the drawn scenario lives elsewhere
        seed = secrets.randbits(32) if seed is None else seed
        asked = {"standby": standby, "microbatches": microbatches}
        base["job"] = base.get("job", {}) | {k: n for k, n in asked.items() if n is not None}
        if in_the_mix:
            kinds, each = tuple(mix.deal(in_the_mix, kinds or tuple(mix.SHARES))), 1
        kinds = kinds or bench.KINDS[:4]
        tables = bench.with_faults(base, kinds, each, lose, seed, every or 0)
        scenario = validate(tables, Scenario)
        if write:
            write.write_text(dump_toml(tables))
            return
        click.echo(
            f"{len(kinds) * each} faults over {scenario.duration_s:.0f} s or more; seed {seed}"
        )
        if in_virtual_time:
            observed = virtual.run(scenario)
        else:
            with tempfile.TemporaryDirectory(prefix="firstfault-bench-", dir=".") as scratch:
                here = layout.on_this_machine(scenario, packs)
                observed = run.run(here, out or Path(scratch), tls=True)
        _show(scenario, observed, out)


def _show(scenario: Scenario, observed: history.History, keep_in: Path | None = None) -> None:
    shape, timing = scenario.job, scenario.timing
    if keep_in:
        result = outcome.write(scenario, observed, keep_in)
    else:
        result = outcome.conclude(scenario, observed)
    click.echo(
        f"{shape.ranks:,} ranks on {shape.places:,} hosts, in {result.rank_processes:,} processes; "
        f"{shape.coordinators} coordinators; {timing.step_s:g} s steps; "
        f"{timing.collective_timeout_s:g} s time-out; {scenario.storm.events:,} events a storm"
    )
    charges = bench.charges(scenario, observed)
    for kind, rows in sorted(bench.samples(scenario, observed, result).items()):
        click.echo(kind)
        for label, values in rows.items():
            click.echo(f"  {label:<24}{spread_ms(values)}")
        if own := [charge for name, charge in charges.items() if scenario.fault(name).kind == kind]:
            lost_s, dropped = zip(*own, strict=True)
            mean = f"mean {1000 * fmean(lost_s):.1f} ms"
            click.echo(f"  {'lost time':<24}{spread_ms(lost_s)}, {mean}")
            click.echo(f"  {'replica-steps dropped':<24}{sum(dropped):,}")
    judged = Run(scenario, observed)
    for label, figure in goodput_rows(judged, Lag(judged)):
        click.echo(f"{label}: {figure}")
    conclude(result)
