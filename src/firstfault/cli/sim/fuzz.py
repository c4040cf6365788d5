"""`firstfault sim fuzz`."""

import os
import signal
import sys
from concurrent.futures import Future, as_completed
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor
from multiprocessing import active_children
from pathlib import Path

import click
from rich import box
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress
from rich.table import Table

from firstfault.cli.options import FOLDER
from firstfault.config.writing import dump_toml
from firstfault.sim.fuzz import modes, report
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.fuzz.trial import TrialResult, shrink, trial

MAX_RUNS = 200_000
PLAIN_PROGRESS_RUNS = 500  # between progress lines, where there is no terminal for a bar
MAX_LISTED = 40  # failing seeds, one a line
TABLE_WIDTH = 230


@click.command()
@click.option(
    "--mode", type=click.Choice(list(modes.MODES)), default="attribution", show_default=True,
    help="attribution: each class of fault among decoys. everything: all kinds at once. "
    "hidden: a broken host that passes its tests, with few spares. "
    "switch: a rack or a pod leaves the network. "
    "standby: a second fault as a standby or the other replicas take over. "
    "planned: a fault in the middle of an operator's work. "
    "storage: one rank waits for a file. "
    "outage: one that ends inside the time-out. harmless: ten minutes of disturbances that must "
    "change nothing. healthy: no fault. brief: 24,576 ranks.",
)  # fmt: skip
@click.option("--runs", type=click.IntRange(1, MAX_RUNS), default=300, show_default=True)
@click.option("--seed", type=click.IntRange(0), default=0, show_default=True, help="The first.")
@click.option("--jobs", type=click.IntRange(1, 4096), help="Processes.  [default: every core]")
@click.option(
    "--out", type=FOLDER,
    help="Save each failing seed here as it is found, as a scenario file.",
)  # fmt: skip
def fuzz(mode: str, runs: int, seed: int, jobs: int | None, out: Path | None) -> None:
    """Run drawn scenarios in virtual time, and check every promise in each.

    Exits 1 if any run fails, and prints the first as a scenario for `sim run --virtual`.
    """
    if out:
        try:
            out.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise click.ClickException(f"cannot make {out}: {error.strerror}") from error
    workers = min(runs, jobs or len(os.sched_getaffinity(0)))
    others = set(active_children())
    pool = ProcessPoolExecutor(workers, None, signal.signal, (signal.SIGINT, signal.SIG_IGN))
    try:
        results = _gather(mode, [pool.submit(trial, mode, seed + n) for n in range(runs)], out)
        failures = [result for result in results if result.violations]
        chosen = failures[: MAX_LISTED if out else 1]
        shrunk = [task.result() for task in [pool.submit(shrink, mode, each) for each in chosen]]
    except BrokenProcessPool as error:
        raise click.ClickException("a worker was killed; if for memory, lower --jobs") from error
    finally:
        # After Ctrl-C, the runs in hand could take minutes.
        for worker in set(active_children()) - others:
            worker.terminate()
        pool.shutdown()
    _list(failures)
    for tables, result in shrunk:
        _save(out, tables, result)
    if shrunk:
        click.echo(f"\n{_scenario_file(*shrunk[0])}")
    if any(result.incidents for result in results):
        _print_accuracy(results)
    if failures:
        click.echo(f"Runs that failed each check: {report.failures_by_check(failures)}")
    click.echo(report.summary(results))
    sys.exit(1 if failures else 0)


def _gather(mode: str, trials: list[Future[TrialResult]], out: Path | None) -> list[TrialResult]:
    """A batch can take hours, so each failure is saved as it comes, and made smaller at the end."""
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    results, failed, runs = [], 0, len(trials)
    with Progress(*columns, console=Console(stderr=True), transient=True) as progress:
        task = progress.add_task(mode, total=runs)
        for done in as_completed(trials):
            results.append(result := done.result())
            if result.violations:
                failed += 1
                _save(out, modes.draw(mode, result.seed).tables, result)
            progress.update(task, advance=1, description=f"{mode}: {failed} failed")
            if not progress.console.is_terminal and len(results) % PLAIN_PROGRESS_RUNS == 0:
                click.echo(f"{len(results):,} of {runs:,} runs, {failed:,} failed", err=True)
    return sorted(results, key=lambda result: result.seed)


def _list(failures: list[TrialResult]) -> None:
    for result in failures[:MAX_LISTED]:
        last_line = result.violations[0].strip().splitlines()[-1]
        click.echo(f"seed {result.seed} ({result.label}): {last_line}")
    if len(failures) > MAX_LISTED:
        click.echo(f"and {len(failures) - MAX_LISTED:,} more")


def _save(out: Path | None, tables: Tables, result: TrialResult) -> None:
    if out:
        (out / f"{tables['name']}.toml").write_text(_scenario_file(tables, result))


def _scenario_file(tables: Tables, result: TrialResult) -> str:
    remarks = "".join(f"# {line}\n" for text in result.violations for line in text.splitlines())
    return remarks + dump_toml(tables)


def _print_accuracy(results: list[TrialResult]) -> None:
    table = Table(box=box.MARKDOWN)
    for index, heading in enumerate(report.COLUMNS):
        table.add_column(heading, justify="right" if index else "left")
    for row in report.accuracy(results):
        table.add_row(*row)
    console = Console()
    (console if console.is_terminal else Console(width=TABLE_WIDTH)).print(table)
