"""`firstfault init`. Only `--rotate` replaces a file, so running it again only adds credentials."""

from __future__ import annotations

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

import click
from click.core import ParameterSource

from firstfault.cli.connect import Failure, read_hosts
from firstfault.cli.options import DEFAULT_CONFIG, FOLDER
from firstfault.job import hostlist
from firstfault.job.spec import CAUTIOUS_TIMING, Layout
from firstfault.report.words import count

if TYPE_CHECKING:
    from firstfault.config.cluster import Config

PORTS_APART = 10  # between coordinators that share a machine

_POSITIVE = click.IntRange(min=1)


_THEN = "Once `firstfault status` tells of no difference between machines, run"
_AFTER_STEP = {
    "trust": f"Copy ca.pem and probe.key to each machine that has them. {_THEN} `--rotate issue`.",
    "issue": f"Copy each machine's certificate, and probe.key. {_THEN} `--rotate drop`.",
    "drop": "Copy ca.pem and probe.key once more. The old certificates are then refused.",
}
_DROPPED_ALREADY = (
    "The last change was finished already, so no file has changed. Copy ca.pem and probe.key to any"
    " machine that lacks them. To have the present certificates refused, run `--rotate trust`."
)


@click.command(context_settings={"show_default": True})
@click.option("--out", "-o", type=FOLDER, default=".")
@click.option("--hosts", multiple=True, metavar="HOSTLIST", help="The job's hosts, in rank order.")
@click.option("--spares", multiple=True, metavar="HOSTLIST")
@click.option(
    "--coordinators", multiple=True, metavar="HOSTLIST",
    help="3 or 5 machines, as hosts reach them.  [default: three on loopback]",
)  # fmt: skip
@click.option("--port", type=click.IntRange(1, 65_000), default=7400, help="The first of ten.")
@click.option("--name", default="job")
@click.option("--tp", type=_POSITIVE, default=1, help="Tensor-parallel size.")
@click.option("--pp", type=_POSITIVE, default=1, help="Pipeline stages.")
@click.option("--dp", type=_POSITIVE, help="Replicas.  [default: as many as the hosts hold]")
@click.option("--ranks-per-host", type=_POSITIVE, default=8)
@click.option("--layout", type=click.Choice(get_args(Layout)), default="replica_major")
@click.option("--elastic", is_flag=True, help="The script uses firstfault.torch, so it regroups.")
@click.option(
    "--standby", type=click.IntRange(min=0), default=0,
    help="With --elastic: replicas beyond those that a step needs, on the first spares.",
)  # fmt: skip
@click.option("--step-s", type=float, default=CAUTIOUS_TIMING.step_s, help="A normal step's time.")
@click.option(
    "--collective-timeout-s", type=float,
    help="The job's own time-out.  [default: PyTorch's own, or 600 with --elastic]",
)  # fmt: skip
@click.option(
    "--resync-s", type=float, default=CAUTIOUS_TIMING.resync_s,
    help="A replacement's time to get ready.",
)  # fmt: skip
@click.option(
    "--max-full-restarts", type=click.IntRange(min=0),
    help="In a row with no progress, for a script that resumes.  [default: 0, or 3 with --elastic]",
)  # fmt: skip
@click.option("--observe-only", is_flag=True, help="Give verdicts, but carry out no plan.")
@click.option("--add-hosts", multiple=True, metavar="HOSTLIST", help="Certify these hosts too.")
@click.option(
    "--rotate",
    type=click.Choice(list(_AFTER_STEP)),
    help="Take this step of a change of the authority and the probe key.",
)
@click.argument("command", nargs=-1)
def init(out: Path, add_hosts: tuple[str, ...], rotate: Any, **options: Any) -> None:
    """Write a cluster's configuration and credentials. Each rank will run COMMAND.

    With --add-hosts and no --hosts there is no job yet, and `firstfault start` brings one.
    Where the configuration exists, only the credentials that are missing are written.

    To change the credentials while a job trains, run --rotate trust, then issue, then drop.
    After each step, copy the folder's files to every machine that holds them.

    \b
    firstfault init --hosts 'gpu[0001-3072]' --spares 'gpu[3073-3104]' \\
        --coordinators 'mgmt[1-5]' --tp 8 --pp 16 --elastic -- python train.py
    """
    from firstfault.config.cluster import Config, load_config
    from firstfault.config.loading import validate
    from firstfault.config.writing import dump_toml
    from firstfault.store.disk import open_private

    path, context = out / DEFAULT_CONFIG, click.get_current_context()
    given = [
        key
        for key in options
        if context.get_parameter_source(key) != ParameterSource.DEFAULT and options[key] != ()
    ]
    more_hosts = read_hosts(add_hosts)
    try:
        if path.exists():
            if given:
                raise Failure(
                    f"{path} exists, and is left as it is: edit it, or choose another --out"
                )
            is_taken = _certify(load_config(path), more_hosts, rotate)
            done = f"Every host and coordinator of {path} has its credentials."
            click.echo(_AFTER_STEP.get(rotate, done) if is_taken else _DROPPED_ALREADY)
            return
        if rotate:
            raise Failure(f"there is no {path}, so there are no credentials to change")
        if not options["hosts"] and not more_hosts:
            raise click.UsageError("Pass the job's hosts, as in --hosts 'gpu[001-016]'.")
        of_a_job = [key for key in given if key not in ("coordinators", "port", "command")]
        if of_a_job and not options["hosts"]:
            raise click.UsageError(
                f"--{of_a_job[0].replace('_', '-')} describes a job, and without --hosts there is"
                " none. Give it with each job instead, to `firstfault run` or in the job's file."
            )
        data = _tables(**options)
        config = validate(data, Config, "the configuration that these options give", out)
        _certify(config, more_hosts)
        with open_private(path, "x") as file:
            file.write(dump_toml(data))
    except (OSError, ValueError) as error:
        raise Failure(error) from error
    _say_what_is_next(path, config)


def _tables(
    hosts: tuple[str, ...],
    spares: tuple[str, ...],
    coordinators: tuple[str, ...],
    port: int,
    dp: int | None,
    observe_only: bool,
    max_full_restarts: int | None,
    command: tuple[str, ...],
    **rest: Any,
) -> dict[str, Any]:
    cluster = {"credentials": "credentials", "coordinator": _members(coordinators, port)}
    agent = {"agent": {"command": list(command)}}
    if not hosts:
        return cluster | agent
    if not (names := read_hosts(hosts)):
        raise click.UsageError("--hosts lists no host.")
    timing = {key: rest.pop(key) for key in ("step_s", "collective_timeout_s", "resync_s")}
    policy = {"observe_only": observe_only, "max_full_restarts": max_full_restarts}
    ranks, replica = len(names) * rest["ranks_per_host"], rest["tp"] * rest["pp"]
    if dp is None and ranks % replica:
        raise click.UsageError(
            f"{count(len(names), 'host')} hold {ranks} ranks, which is not a whole number of "
            f"replicas of {replica} (tp * pp)."
        )
    job = {
        "name": rest.pop("name"),
        **rest,
        "dp": dp or ranks // replica,
        "hosts": hostlist.compress(names),
    }
    job["spares"] = hostlist.compress(read_hosts(spares))
    return cluster | {"job": job, "timing": _given(timing), "policy": _given(policy)} | agent


def _given(table: dict[str, Any]) -> dict[str, Any]:
    """The defaults of the rest depend on the kind of script."""
    return {key: value for key, value in table.items() if value is not None}


def _members(coordinators: tuple[str, ...], port: int) -> list[dict[str, Any]]:
    members, earlier = [], Counter[str]()
    for index, host in enumerate(read_hosts(coordinators) or ["127.0.0.1"] * 3):
        members.append(
            {"name": f"c{index}", "host": host, "port": port + PORTS_APART * earlier[host]}
        )
        earlier[host] += 1
    return members


def _certify(config: Config, more_hosts: list[str], step: Any = None) -> bool:
    """Returns False if the step had nothing to do."""
    from firstfault.wire.credentials import rotate, write_credentials

    if config.credentials is None:
        raise Failure("the configuration names no credentials folder, so there is nothing to add")
    hosts = [*config.job.hosts, *config.job.spares, *more_hosts] if config.job else more_hosts
    addresses = {table.name: table.host for table in config.coordinators}
    write_credentials(config.credentials, addresses, hosts)
    return not step or rotate(config.credentials, step)


def _say_what_is_next(path: Path, config: Config) -> None:
    from firstfault.report.standbys import advice as standby_advice

    click.echo(f"Wrote {path} and {config.credentials}. Check [timing] against the job, then run:")
    for table in config.coordinators:
        click.echo(
            f"  firstfault coordinator --config {path} --name {table.name}  # on {table.host}"
        )
    command = "" if config.agent.command else " -- python train.py"
    click.echo(f"  firstfault agent --config {path}{command}  # on every host and spare")
    click.echo(f"  firstfault doctor --config {path}")
    click.echo("Give each machine only its own credentials. Keep ca.key off all of them.")
    if (job := config.job_spec(switches=False)) and (advice := standby_advice(job)):
        click.echo(f"Standby: {advice}.")
    if job and not job.elastic and not job.policy.max_full_restarts:
        click.echo(
            "After a fault this job is held, and not restarted. If its script resumes from its own "
            "checkpoint, set max_full_restarts = 3 under [policy]."
        )
