"""`firstfault coordinators`: changes who the coordinators are, under a running job."""

from __future__ import annotations

import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from firstfault.cli.connect import (
    EXIT_TIMED_OUT,
    Failure,
    connect,
    print_json,
    print_lines,
    table,
    with_client,
)
from firstfault.cli.operate import POLL_S, actor, wait_option
from firstfault.cli.options import DEFAULT_CONFIG
from firstfault.coordinator.api.errors import Rejected, Unreachable

if TYPE_CHECKING:
    from firstfault.coordinator.api.client import Client
    from firstfault.wire.members import Location


@click.group()
def coordinators() -> None:
    """List, add, move or retire coordinators. The job trains on, and agents learn of it."""


@coordinators.command("list")
@with_client
def list_them(client: Client, as_json: bool) -> None:
    """Show each coordinator's state, release and address."""
    quorum = client.status().quorum
    members = quorum.members if quorum else ()
    if as_json:
        print_json(members)
        return
    rows = [
        (each.name, each.state.replace("_", " "), each.slot, each.release,
         each.location.peer_address if each.location else "unknown")
        for each in members
    ]  # fmt: skip
    print_lines(table(("NAME", "STATE", "RECORDS", "RELEASE", "ADDRESS"), rows))


@coordinators.command()
@click.argument("name")
@wait_option
@with_client
def add(client: Client, name: str, wait_s: float, as_json: bool) -> None:
    """Make NAME a coordinator. First list it in the cluster's file, and start it."""
    _bring_in(client, "add", name, wait_s, as_json)


@coordinators.command()
@click.argument("name")
@wait_option
@with_client
def move(client: Client, name: str, wait_s: float, as_json: bool) -> None:
    """Move NAME to where the cluster's file now has it. First start it there.

    It copies everything from the others. The process at its old address stops voting.
    """
    _bring_in(client, "move", name, wait_s, as_json)


@coordinators.command()
@click.argument("name")
@with_client
def retire(client: Client, name: str, as_json: bool) -> None:
    """Go on without NAME, be it running or lost for good."""
    _change(client, "retire", name, None, as_json)
    click.echo(f"Stop {name} for good, and take it out of the cluster's file.", err=True)


def _change(client: Client, verb: str, name: str, location: Location | None, as_json: bool) -> int:
    done = client.change_coordinators(verb, name, location, actor())
    if as_json:
        print_json(done)
    else:
        click.echo(f"Recorded in slot {done.entry.slot}: {done.entry.text}")
    return done.entry.slot


def _bring_in(client: Client, verb: str, name: str, wait_s: float, as_json: bool) -> None:
    from firstfault.config.cluster import load_config

    options = click.get_current_context().params
    path: Path = options["config"] or DEFAULT_CONFIG
    location = load_config(path).coordinator(name).location
    newcomer = connect(path, [str(location.api_address)], options["credentials"])
    try:
        found = newcomer.status().coordinator
    except Unreachable as error:
        raise Rejected(
            f"start {name} first, where {path} has it. For a certificate that names its new host,"
            f" remove its old one and run `firstfault init`.\n{error}"
        ) from error
    if found != name:
        raise Rejected(f"{found} answers at {location.api_address}, where {path} has {name}")
    slot = _change(client, verb, name, location, as_json)
    deadline_s = time.monotonic() + wait_s
    while wait_s and (why := _why_not_ready(newcomer, slot)):
        if time.monotonic() >= deadline_s:
            raise Failure(f"{name} is not ready yet: {why}", EXIT_TIMED_OUT)
        time.sleep(POLL_S)
    ready = f"{name} votes, and holds all acknowledged events. " if wait_s else ""
    click.echo(f"{ready}Copy {path} to every machine.", err=True)


def _why_not_ready(newcomer: Client, slot: int) -> str:
    try:
        if newcomer.status().slot <= slot:
            return "it is copying the ledger"
        newcomer.check_health()
    except (Unreachable, Rejected) as error:
        return str(error).split("\n")[-1].strip()
    return ""
