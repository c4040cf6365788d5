"""The commands that only read: from any live coordinator, or from a stopped data directory."""

from __future__ import annotations

import math
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

import click
from msgspec.structs import replace

from firstfault.attribution.verdict import to_json
from firstfault.cli import screens, ticket
from firstfault.cli.connect import (
    EXIT_ATTENTION,
    Failure,
    print_json,
    print_lines,
    read_hosts,
    some_hosts,
    stamp,
    table,
    with_source,
)
from firstfault.coordinator.api.errors import NotFound, Unreachable
from firstfault.evidence.events import Lane, Role
from firstfault.job import hostlist
from firstfault.report.models import MAX_PAGE_EVENTS, EventQuery, Standing
from firstfault.store.disk import open_private

if TYPE_CHECKING:
    from firstfault.coordinator.api.archive import Archive
    from firstfault.coordinator.api.client import Client

    Source = Client | Archive

WATCH_EVERY_S = 1.0
SLOW_SEARCH_S = 1.0
FOLLOW_EVERY_S = 0.25
STALE_FOR_S = 5.0  # a busy majority may miss a page or two

_incident_argument = click.argument("incident", type=click.IntRange(min=1), required=False)


@click.command()
@click.option("--watch", "-w", is_flag=True, help="Show it afresh every second.")
@click.option(
    "--patience",
    type=click.IntRange(0, 60),
    default=0,
    metavar="SECONDS",
    help="Wait this long for a slow majority to confirm it.",
)
@with_source
def status(source: Source, watch: bool, patience: int, as_json: bool) -> int:
    """Show the job, its suspects and the quorum. Exits with 4 if an operator is needed."""
    if hasattr(source, "patience_s"):  # a data directory has no majority to wait for
        source.patience_s = patience
    while True:
        try:
            found = source.status()
        except Unreachable as error:
            if not watch:
                raise
            Failure(error).show()
        else:
            if as_json:
                print_json(found)
            else:
                if watch:
                    click.clear()
                print_lines(screens.status(found))
            if not watch:
                return EXIT_ATTENTION if found.attention else 0
        time.sleep(WATCH_EVERY_S)


@click.command()
@click.option("--last", "-n", type=click.IntRange(min=1), help="Only the latest few.")
@with_source
def incidents(source: Source, last: int | None, as_json: bool) -> None:
    """List verdicts and their plans, oldest first."""
    rows = source.incidents(last or 0)
    if as_json:
        print_json(rows)
    else:
        print_lines(screens.incidents(rows) if rows else ["There has been no incident."])


def _or_latest(source: Source, incident: int | None) -> int:
    if incident is None and not (latest := source.incidents(1)):
        raise NotFound("there has been no incident")
    return incident or latest[0].number


@click.command()
@_incident_argument
@click.option("--full", is_flag=True, help="Every finding and link, with no line cut short.")
@with_source
def explain(source: Source, incident: int | None, full: bool, as_json: bool) -> None:
    """Show an incident's verdict and evidence chain. The default is the latest."""
    found = source.incident(_or_latest(source, incident))
    if as_json:
        print_json(found)
    else:
        print_lines(screens.incident(found, full=full))


@click.command()
@click.argument("host")
@click.option("--incident", type=click.IntRange(min=1), help="Its errors in this one.")
@with_source
def why(source: Source, host: str, incident: int | None, as_json: bool) -> None:
    """Say why a host was or was not blamed."""
    if len(names := read_hosts([host])) != 1:
        raise click.UsageError("Name one host. `firstfault hosts` takes a list.")
    found = source.why(names[0], incident)
    if as_json:
        print_json(found)
    else:
        print_lines(screens.why(found))


@click.command()
@click.argument("hostlists", nargs=-1)
@click.option("--standing", "-s", type=click.Choice(get_args(Standing)), multiple=True)
@click.option("--long", "-l", is_flag=True, help="One line for each host.")
@click.option("--hostlist", "bare", is_flag=True, help="Print only a Slurm hostlist.")
@with_source
def hosts(
    source: Source,
    hostlists: tuple[str, ...],
    standing: tuple[str, ...],
    long: bool,
    bare: bool,
    as_json: bool,
) -> None:
    """List hosts and their standing: all of them, or those in HOSTLISTS."""
    rows = source.hosts(some_hosts(hostlists))
    rows = [row for row in rows if not standing or row.standing in standing]
    if as_json:
        print_json(rows)
    elif bare:
        click.echo(hostlist.brief(row.host for row in rows))
    else:
        print_lines(screens.hosts(rows, long=long))


@click.command()
@click.option("--last", "-n", type=click.IntRange(min=1), default=30, show_default=True)
@with_source
def history(source: Source, last: int, as_json: bool) -> None:
    """Show the ledger: every decision and operator's action, oldest first."""
    rows = source.entries_in_words(last)
    if as_json:
        print_json(rows)
    else:
        cells = [(r.slot, stamp(r.wall_ns), r.kind, r.actor or r.by, r.text) for r in rows]
        print_lines(table(["SLOT", "TIME", "KIND", "BY", "WHAT"], cells))


@click.command()
@click.option("--hours", type=click.FloatRange(0, 1e6, min_open=True), help="Only the latest.")
@click.option("--incident", type=click.IntRange(min=1), help="Write it up for a vendor's ticket.")
@with_source
def report(source: Source, hours: float | None, incident: int | None, as_json: bool) -> None:
    """Show goodput, lost time by cause, and the hosts with incidents, worst first."""
    if incident:
        if hours or as_json:
            raise click.UsageError("--incident gives text, and takes neither --hours nor --json.")
        print_lines(ticket.write(source, source.incident(incident)))
        return
    found = source.report(hours and hours * 3600)
    if as_json:
        print_json(found)
    else:
        print_lines(screens.report(found))


@click.command()
@click.option("--host", "-H", "hostlists", multiple=True, metavar="HOSTLIST")
@click.option("--epoch", type=click.IntRange(min=0), help="The epoch in which they arose.")
@click.option("--lane", type=click.Choice(get_args(Lane)))
@click.option("--role", type=click.Choice(get_args(Role)))
@click.option("--kind", default="", help="As `firstfault classify` names it.")
@click.option("--grep", "-g", "text", default="", help="A part of the line, in any case.")
@click.option("--limit", "-n", type=click.IntRange(min=0), help="0 for all.  [default: 100]")
@click.option("--cursor", default="", help="Go on from where an earlier page ended.")
@click.option("--follow", "-f", is_flag=True, help="Print events as they are stored from now on.")
@with_source
def events(
    source: Source,
    hostlists: tuple[str, ...],
    role: str | None,
    limit: int | None,
    cursor: str,
    follow: bool,
    as_json: bool,
    **filters: Any,
) -> None:
    """Filter, page through or follow the stored events. --json prints one object a line."""
    query = EventQuery(hosts=some_hosts(hostlists), role=role or "", **filters)
    cursor = cursor or ("end" if follow else "")
    limit = (0 if follow else 100) if limit is None else limit
    shown, began_s = 0, time.monotonic()
    confirmed_s, has_warned = began_s, False
    while True:
        size = min(limit - shown, MAX_PAGE_EVENTS) if limit else MAX_PAGE_EVENTS
        page = source.events(replace(query, cursor=cursor, limit=size))
        cursor, shown = page.cursor, shown + len(page.events)
        for row in page.events:
            print_json(row) if as_json else click.echo(screens.event(row))
        if not source.stale:
            confirmed_s, has_warned = time.monotonic(), False
        elif follow and not has_warned and time.monotonic() - confirmed_s > STALE_FOR_S:
            has_warned = True
            click.echo(
                "Warning: this coordinator is in no majority, so new events may not reach it. "
                "Run the command again to follow another.",
                err=True,
            )
        if limit and shown >= limit:
            if page.more:
                click.echo(f"For the next page, add: --cursor {cursor}", err=True)
            return
        if page.more and not shown and time.monotonic() - began_s > SLOW_SEARCH_S:
            began_s = math.inf
            click.echo("Still searching. --epoch, --role and --lane narrow it down.", err=True)
        if not page.more:
            if not follow:
                if page.missing:
                    click.echo("More events may still be on their way here.", err=True)
                return
            time.sleep(FOLLOW_EVERY_S)


@click.command()
@_incident_argument
@click.option(
    "--out", "-o", type=click.Path(file_okay=False, path_type=Path), help="[default: incident-N]"
)
@click.option("--trace", is_flag=True, help="Also write trace.json, for ui.perfetto.dev.")
@with_source
def export(
    source: Source, incident: int | None, out: Path | None, trace: bool, as_json: bool
) -> None:
    """Save an incident's evidence bundle, verdict and report, for `replay` or a vendor."""
    from firstfault.attribution import bundle
    from firstfault.report.trace import perfetto

    number = _or_latest(source, incident)
    found, data = source.incident(number), source.bundle(number)
    files = {
        bundle.FILE_NAME: data,
        "verdict.json": to_json(found.verdict),
        "report.txt": "\n".join([*screens.incident(found, full=True), ""]).encode(),
        "ticket.txt": "\n".join([*ticket.write(source, found), ""]).encode(),
    }
    if trace:
        files["trace.json"] = perfetto(found.verdict, bundle.decode(data))
    out = out or Path(f"incident-{number}")
    try:
        earlier = out / bundle.FILE_NAME
        ours = earlier.exists() and earlier.read_bytes() == data
        if not ours and any((out / name).exists() for name in files):
            raise Failure(f"{out} holds other files by these names; choose another --out")
        out.mkdir(parents=True, exist_ok=True)
        for name, content in files.items():
            with open_private(out / name, "wb") as file:  # it quotes the job's logs
                file.write(content)
    except OSError as error:
        raise Failure(f"cannot write to {out}: {error.strerror}") from error
    if as_json:
        print_json({"incident": number, "files": [str(out / name) for name in files]})
    else:
        click.echo(f"Wrote {', '.join(files)} to {out}. Check it with: firstfault replay {out}")
