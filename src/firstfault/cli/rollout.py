"""`firstfault rollout`."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING

import click

from firstfault.cli.connect import with_client
from firstfault.cli.operate import act, confirm, follow_operation, wait_option, yes_option
from firstfault.report import words

if TYPE_CHECKING:
    from firstfault.coordinator.api.client import Client

_HARMS = {
    "begin": "This moves {replicas} to {file}, after a canary.",
    "accept": "This moves {replicas} to the new code, whatever gradients that computes.",
    "undo": "This moves {replicas} back to the code from before the rollout.",
}


@click.command()
@click.argument(
    "file", type=click.Path(exists=True, dir_okay=False, path_type=Path), required=False
)
@click.option("--pause", is_flag=True, help="Move no further replica.")
@click.option("--resume", is_flag=True, help="Go on after a pause.")
@click.option("--accept", is_flag=True, help="Go on, though the new code's gradients differ.")
@click.option("--undo", is_flag=True, help="Move every replica back to the code from before.")
@click.option("--reason", default="", help="For the history.")
@wait_option
@yes_option
@with_client
def rollout(
    client: Client,
    file: Path | None,
    reason: str,
    wait_s: float,
    yes: bool,
    as_json: bool,
    **turns: bool,
) -> None:
    """Move an elastic job's replicas to new code, while it trains.

    FILE is a script, which takes the place of the one that the ranks run, or a .toml file with an
    agent.command. Every host must have it at the same path. The first replica is a canary: if its
    gradients differ from its twins', the rollout pauses, and this command exits with status 4.
    """
    from firstfault.config.code import digest_of

    chosen = [turn for turn, is_given in {"begin": file is not None, **turns}.items() if is_given]
    if len(chosen) != 1:
        raise click.UsageError("Give either FILE, --pause, --resume, --accept or --undo.")
    named = {"file": str(file.absolute()), "digest": digest_of(file)} if file else {}
    if harm := _HARMS.get(chosen[0]):
        replicas = words.count(client.status().replicas, "replica")
        confirm(harm.format(replicas=replicas, file=file), yes)
    done = act(client, as_json, "rollout", turn=chosen[0], reason=reason, **named)
    if chosen != ["pause"]:
        follow_operation(client, done, wait_s)
