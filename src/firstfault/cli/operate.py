"""The commands that change something. Each becomes a ledger entry, under the operator's name.

One that can cost training time asks first, and follows the work until it is done. Interrupting
that wait cancels nothing.
"""

from __future__ import annotations

import getpass
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from firstfault.cli import render
from firstfault.cli.connect import (
    EXIT_ATTENTION,
    EXIT_TIMED_OUT,
    Failure,
    interactive,
    print_json,
    some_hosts,
    with_client,
)
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.job.spec import MAX_RANKS, Job
from firstfault.job.topology import Topology
from firstfault.report import words
from firstfault.report.models import Done, Status

if TYPE_CHECKING:
    from firstfault.coordinator.api.client import Client

POLL_S = 0.25
REMIND_EVERY_S = 10.0
COMEBACK_S = 15.0  # for some coordinator to answer again

_hosts_argument = click.argument("hostlists", nargs=-1, required=True)
_yes_option = click.option("--yes", "-y", is_flag=True, help="Do not ask first.")
_reason_option = click.option("--reason", default="", help="For the history.")
wait_option = click.option(
    "--wait", "wait_s", type=click.FloatRange(min=0), default=900, show_default=True,
    metavar="SECONDS", help="How long to follow the work. 0 returns once it is recorded.",
)  # fmt: skip


def actor() -> str:
    try:
        user = getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        user = "unknown"
    return f"{user}@{socket.gethostname()}"[:200]


def _confirm(harm: str, yes: bool, always_says: bool = False) -> None:
    if yes:
        if always_says:
            click.echo(render.inert(harm), err=True)
        return
    if not interactive():
        raise click.UsageError(f"{render.inert(harm)} Pass --yes to go ahead.")
    click.confirm(f"{render.inert(harm)} Go ahead?", abort=True, err=True)


def _act(client: Client, as_json: bool, verb: str, **fields: Any) -> Done:
    done = client.act(verb, actor=actor(), **fields)
    if as_json:
        print_json(done)
    else:
        click.echo(f"Recorded in slot {done.entry.slot}: {render.inert(done.entry.text)}")
    return done


def _follow(client: Client, done: Done, wait_s: float, finished: Callable[[Status], bool]) -> None:
    """The work is in the ledger, so it outlasts a restart of the coordinators, and so does this."""
    began, said, said_at, heard_s = time.monotonic(), "", 0.0, 0.0
    while wait_s:
        elapsed_s = time.monotonic() - began
        try:
            found = client.status()
            is_done, heard_s = found.slot > done.entry.slot and finished(found), elapsed_s
        except Unreachable:
            if elapsed_s >= min(wait_s, heard_s + COMEBACK_S):
                raise
            time.sleep(POLL_S)
            continue
        if found.slot > done.entry.slot:
            if found.headline != said or elapsed_s - said_at >= REMIND_EVERY_S:
                said, said_at = found.headline, elapsed_s
                click.echo(f"[{elapsed_s:5.1f} s] {render.inert(said)}", err=True)
            if is_done:
                return
            if found.condition == "ended":
                why = found.failure and f": {found.failure}"
                raise Failure(f"the job ended before this was done{why}", EXIT_ATTENTION)
        if elapsed_s >= wait_s:
            causes = "\n  ".join(["", *found.attention, *found.notes])
            raise Failure(f"not done after {wait_s:g} s, but it goes on{causes}", EXIT_TIMED_OUT)
        time.sleep(POLL_S)


def _trains(found: Status) -> bool:
    whole = found.training + len(found.parked) == found.replicas
    return found.condition in ("training", "degraded") and whole


def _as_a_file_has_it(job: Job) -> dict[str, Any]:
    """The API adds the standbys to `dp`, and takes their hosts from the spares."""
    topology = Topology(job)
    spares = (*(job.hosts[place] for place in topology.standby_places()), *job.spares)
    tables: dict[str, Any] = msgspec.to_builtins(job)
    del tables["added"], tables["timing"]["slack"]  # which are no settings
    return tables | {"dp": job.seats, "hosts": topology.listed_hosts(), "spares": spares}


def _cost_of_evicting(found: Status, replicas: int) -> str:
    if found.standby and not found.paused:
        return "They go in turn, each while a standby covers, so steps stay whole if spares last."
    if not found.elastic:
        return "The script is not elastic, so every rank restarts."
    why = "Plans are paused" if found.standby else "The job has no standby"
    return (
        f"{why}, so steps lack {words.count(replicas, 'replica')} until the move is over: they are "
        "that much smaller or, with a global batch, longer."
    )


def _from_checkpoint(found: Status) -> str:
    if found.checkpoint_step:
        return f"from the checkpoint of step {found.checkpoint_step:,}"
    return "from the beginning, as no checkpoint is known"


@click.command()
@click.argument("job_file", type=click.Path(path_type=Path), required=False)
@click.option(
    "--fresh", is_flag=True, help="Begin an elastic job at step 0, whatever its folder holds."
)
@wait_option
@_yes_option
@with_client
def start(
    client: Client, job_file: Path | None, fresh: bool, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Start the job in JOB_FILE, or the last job again.

    The file has [job], [timing] and [policy] tables; a cluster's file will do. The hosts, shape
    and code may differ from the last job's. Epochs, quarantine and history carry over. An
    elastic job resumes from the latest complete checkpoint in its own folder.

    Agents run only the command that they were started with. If the file has another
    agent.command, the job is refused until they have been restarted.
    """
    from firstfault.config.agent import command_digest
    from firstfault.config.job import load_command, load_job

    job = _as_a_file_has_it(load_job(job_file)) if job_file else None
    if fresh:  # the folder may hold one that the ledger does not know of
        step = client.status().checkpoint_step
        which = f"the checkpoint of step {step:,}" if step else "any checkpoint in the job's folder"
        _confirm(f"This leaves {which} unused.", yes)
    command = command_digest(load_command(job_file)) if job_file else ""
    done = _act(client, as_json, "start", job=job, fresh=fresh, command=command)
    _follow(client, done, wait_s, _trains)


@click.command()
@click.option("--now", is_flag=True, help="End it with no new checkpoint, as a stuck job needs.")
@click.option("--failed", default="", metavar="REASON", help="End it at once, as a failed job.")
@wait_option
@_yes_option
@with_client
def stop(client: Client, now: bool, failed: str, wait_s: float, yes: bool, as_json: bool) -> None:
    """End the job, with no blame. An elastic job first saves a checkpoint, at its next step."""
    found = client.status()
    if found.condition in ("waiting", "ended") and not client.stale:
        raise Rejected("no job is running")
    loss = ""
    if now or failed or found.observe_only or not found.elastic:
        loss = f" No checkpoint is saved first. A new job would start {_from_checkpoint(found)}."
    _confirm(f"This ends {found.job} on {words.count(found.hosts, 'host')}.{loss}", yes)
    done = _act(client, as_json, "stop", now=now, failure=failed[:2000])
    _follow(client, done, wait_s, lambda later: later.condition == "ended")
    if wait_s and not (now or failed) and (failure := client.status().failure):
        raise Failure(f"the job failed as it stopped: {failure}", EXIT_ATTENTION)


@click.command()
@_reason_option
@with_client
def pause(client: Client, reason: str, as_json: bool) -> None:
    """Hold plans until `resume`. Verdicts go on, and so does a healthy job."""
    _act(client, as_json, "pause", reason=reason)


@click.command()
@with_client
def resume(client: Client, as_json: bool) -> None:
    """Let plans go on, after `pause` or after too many full restarts."""
    _act(client, as_json, "resume")


@click.command()
@_hosts_argument
@_reason_option
@wait_option
@_yes_option
@with_client
def evict(
    client: Client, hostlists: tuple[str, ...], reason: str, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Move the job off hosts, for maintenance. They stay out until `release`."""
    listed = some_hosts(hostlists)
    found = client.status()
    # Between jobs it may be a host that only the next one will have.
    rows = [] if found.condition in ("waiting", "ended") else client.hosts(listed)
    replicas = sorted({replica for row in rows for replica in row.replicas})
    if not replicas and found.quorum and not found.quorum.has_quorum:
        raise Unreachable(f"no majority confirms that {listed} holds no place")
    if replicas:
        harm = (
            f"Evicting {listed} restarts {words.replicas(replicas)} of {found.replicas} and any "
            f"tied to them, with {words.count(len(found.ready_spares), 'spare')} ready. "
            f"{_cost_of_evicting(found, len(replicas))} If too few replicas remain, the "
            f"whole job restarts {_from_checkpoint(found)}."
        )
        _confirm(harm, yes, always_says=True)
    done = _act(client, as_json, "evict", hosts=(listed,), reason=reason)

    def have_left(found: Status) -> bool:
        """An eviction may get its plan only later, once other replicas hold the state."""
        held = {replica for row in client.hosts(listed) for replica in row.replicas}
        return held.issubset(found.parked) or found.condition == "ended"

    is_waiting = found.standby or not have_left(client.status())
    if done.plan or (replicas and is_waiting):
        _follow(client, done, wait_s, lambda found: have_left(found) and _trains(client.status()))


@click.command()
@click.argument("replicas", type=click.IntRange(1, MAX_RANKS))
@_reason_option
@wait_option
@_yes_option
@with_client
def resize(
    client: Client, replicas: int, reason: str, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Give an elastic job this many replicas, and its standbys, while it trains.

    Added replicas start on spares. The highest are removed, and their hosts become spares. No
    sample is skipped or trained twice.
    """
    found = client.status()
    if found.condition in ("waiting", "ended") and not client.stale:
        raise Rejected("no job is running")
    _confirm(
        f"This takes {found.job} from {words.count(found.replicas - found.standby, 'replica')} to "
        f"{replicas}, with {words.count(len(found.ready_spares), 'spare')} ready. Unless its loop "
        "has global_batches, that changes the size of a step.",
        yes,
    )
    done = _act(client, as_json, "resize", replicas=replicas, reason=reason)

    def has_its_size(found: Status) -> bool:
        if found.condition == "ended":
            return False
        if (found.wanted_replicas or found.replicas) != replicas + found.standby:
            asked = [row for row in client.entries_in_words(1000) if row.kind == "resize"]
            raise Failure(f"the resize was called off: {asked[-1].text if asked else ''}")
        return not found.wanted_replicas and _trains(found) and not found.parked

    _follow(client, done, wait_s, has_its_size)


@click.command()
@_hosts_argument
@click.option("--eviction", metavar="REASON", help="Lift only that eviction.")
@with_client
def release(
    client: Client, hostlists: tuple[str, ...], eviction: str | None, as_json: bool
) -> None:
    """Return quarantined, suspect, held or evicted hosts to the pool, and clear their strikes."""
    if eviction == "":  # the API takes that for a whole release
        raise click.UsageError("--eviction needs the eviction's reason, which `hosts` shows.")
    _act(client, as_json, "release", hosts=(some_hosts(hostlists),), eviction=eviction or "")


@click.group()
def spares() -> None:
    """Manage the spare pool. `firstfault hosts --standing spare` lists it."""


@spares.command()
@_hosts_argument
@with_client
def add(client: Client, hostlists: tuple[str, ...], as_json: bool) -> None:
    """Add hosts to the pool. Each is used once its agent reports it healthy."""
    _act(client, as_json, "spares", hosts=(listed := some_hosts(hostlists),))
    if idle := [row.host for row in client.hosts(listed) if row.doing in ("unheard", "not ready")]:
        click.echo(f"Not ready yet: {render.hosts(idle)}. Each needs a healthy agent.", err=True)


@spares.command()
@_hosts_argument
@with_client
def remove(client: Client, hostlists: tuple[str, ...], as_json: bool) -> None:
    """Take hosts that hold no place out of the pool, until they are added by name.

    An agent's --spare no longer adds them. What stands against a host is kept, so adding it
    again releases nothing.
    """
    _act(client, as_json, "remove-spares", hosts=(some_hosts(hostlists),))


@click.command()
@click.option("--full", is_flag=True, help="Required: it says that you mean every rank.")
@click.option("--reason", required=True, help="For the history.")
@wait_option
@_yes_option
@with_client
def restart(
    client: Client, full: bool, reason: str, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Restart the whole job from its last checkpoint."""
    if not full:
        raise click.UsageError("Pass --full. To restart only one host's replica, `evict` the host.")
    found = client.status()
    ranks = words.count(found.ranks, "rank")
    _confirm(f"This restarts {ranks}, now at step {found.step:,}, {_from_checkpoint(found)}.", yes)
    _follow(client, _act(client, as_json, "restart", reason=reason), wait_s, _trains)


@click.command()
@click.argument("step", type=click.IntRange(1, (1 << 62) - 1))
@_reason_option
@wait_option
@_yes_option
@with_client
def rollback(
    client: Client, step: int, reason: str, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Restart the whole job from the checkpoint of STEP, which `status` lists.

    Every checkpoint that is in the folder now stays there, until you delete it.
    """
    found = client.status()
    ranks = words.count(found.ranks, "rank")
    _confirm(f"This restarts {ranks}, now at step {found.step:,}, from step {step:,}.", yes)
    _follow(client, _act(client, as_json, "rollback", step=step, reason=reason), wait_s, _trains)


@click.command()
@click.option(
    "--absent-lost", is_flag=True,
    help="Go on over a new or damaged disk, and give up what only the absent coordinators hold.",
)  # fmt: skip
@_yes_option
@with_client
def recover(client: Client, absent_lost: bool, yes: bool, as_json: bool) -> None:
    """Resume deciding after a majority of coordinators was down together, or restored.

    Bringing every coordinator back is the safe way. Use this only if some cannot return.
    """
    quorum = client.status_for_recover().quorum
    if quorum is None or (quorum.has_quorum and not quorum.needs_recover):
        raise Rejected("the coordinators have a quorum, so there is nothing to recover")
    _confirm(f"{quorum.waiting_for or quorum.warning} {quorum.risk}", yes)
    found = client.recover(actor(), absent_lost)
    if as_json:
        print_json(found)
    else:
        click.echo(f"The coordinators decide again. {render.inert(found.headline)}")
