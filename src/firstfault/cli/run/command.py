"""`firstfault run`: torchrun's command line."""

import os
import shutil
import signal
import socket
import sys
import tempfile
import tomllib
import uuid
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import uvloop

from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.setup import Paths, host_name
from firstfault.cli.connect import connect
from firstfault.cli.console import Console
from firstfault.cli.options import DEFAULT_CONFIG, plain_errors
from firstfault.cli.run import local, rehearsal
from firstfault.cli.run.confinement import Confinement, UnconfinedError, confined
from firstfault.cli.run.host import LocalHost
from firstfault.cli.run.meeting import Head, Invitation, Member, meet
from firstfault.cli.run.session import FAILED, Session, Terms
from firstfault.cli.run.torchrun import Flags, substitute, torchrun_options, unabbreviated
from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import Config, load_config
from firstfault.config.job import MAX_STANDBY
from firstfault.config.loading import validate
from firstfault.config.writing import dump_toml
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.job.spec import CAUTIOUS_TIMING, MAX_RANKS, NO_TIMER_S, Policy
from firstfault.logfmt import log_to_stderr
from firstfault.rank.rehearsal import VARIABLE as REHEARSAL_VARIABLE
from firstfault.rank.rehearsal import Scratch
from firstfault.store.disk import open_private

ELASTIC_START_S = 1800.0
LAST_OUTPUT_S = 10.0  # that a command which was told to end waits for a slow reader


@dataclass(frozen=True)
class Options:
    config: Path | None
    host: str | None
    elastic: bool
    rehearse: bool
    overlay: tuple[Path, ...]
    writable: tuple[Path, ...]
    tp: int | None
    pp: int | None
    collective_timeout: float | None
    step_time: float
    startup_timeout: float | None
    sit_out: bool
    local_hosts: int
    spares: int
    standby: int
    kernel_log: Path | None


_folder = click.Path(exists=True, file_okay=False, path_type=Path)
_seconds = click.FloatRange(0, NO_TIMER_S, min_open=True)


@click.command(
    context_settings={
        "allow_interspersed_args": False,
        "show_default": True,
        "token_normalize_func": unabbreviated,
    }
)
@torchrun_options
@click.option("--config", type=click.Path(path_type=Path), help="Join this cluster as one host.")
@click.option("--host", help="With --config: this host's name.  [default: the machine's]")
@click.option("--elastic", is_flag=True, help="The script uses firstfault.torch.")
@click.option(
    "--rehearse",
    is_flag=True,
    help="With --elastic: try a few steps of each loop through faults, in a scratch folder.",
)
@click.option(
    "--overlay",
    type=_folder,
    multiple=True,
    help="With --rehearse: one more folder in which writes succeed, and are thrown away.",
)
@click.option(
    "--writable",
    type=_folder,
    multiple=True,
    help="With --rehearse: a folder whose real files the script may change.",
)
@click.option("--tp", type=click.IntRange(1), help="Ranks in a tensor group, if known.")
@click.option("--pp", type=click.IntRange(1), help="Stages in a pipeline, if known.")
@click.option(
    "--collective-timeout",
    type=_seconds,
    help="Seconds of stall that the job rides out, in a group that the script gave no time-out."
    "  [default: PyTorch's own, or 600 with --elastic]",
)
@click.option("--step-time", type=_seconds, default=2.0, help="Seconds in a usual step.")
@click.option(
    "--startup-timeout",
    type=_seconds,
    help="Seconds that a rank may keep others waiting for its first operation."
    "  [default: PyTorch's own, or 1800 with --elastic]",
)
@click.option(
    "--sit-out/--no-sit-out",
    default=Policy().sit_out,
    help="With --elastic: train on without a stalled replica.",
)
@click.option(
    "--local-hosts",
    type=click.IntRange(1, 256),
    default=1,
    help="Play this many hosts on this machine, each with --nproc-per-node ranks.",
)
@click.option("--spares", type=click.IntRange(0, 256), default=0, help="Play this many spares too.")
@click.option(
    "--standby",
    type=click.IntRange(0, MAX_STANDBY),
    default=0,
    help="With --elastic: run this many replicas more than a step needs, on the first spares.",
)
@click.option("--kernel-log", type=click.Path(path_type=Path), help="In place of /dev/kmsg.")
@click.argument("script")
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def run(script: str, arguments: tuple[str, ...], **given: Any) -> None:
    """Launch SCRIPT as torchrun would, and watch it.

    A rank that dies or hangs gets a verdict, and the job is restarted up to --max-restarts times.
    Without --config the coordinator is started too, on this machine. Exits 0 once the job has
    finished.
    """
    log_to_stderr()
    options = Options(**{name: given.pop(name) for name in Options.__dataclass_fields__})
    flags = Flags.of(given)
    if arguments[:1] == ("--",):  # which torchrun's parser takes for its own
        arguments = arguments[1:]
    command = [*_interpreter(script, flags), script, *arguments]
    console, status = Console(flags.local_ranks_filter), None
    try:
        with plain_errors(Rejected, Unreachable), ExitStack() as stack:
            stack.enter_context(local.leaving_no_process())
            status = _launch(command, Path(script).parent, flags, options, console, stack)
    except KeyboardInterrupt:
        status = 128 + signal.SIGINT
    finally:
        is_whole = console.close(None if status in (0, FAILED) else LAST_OUTPUT_S)
    sys.exit(status or (0 if is_whole else FAILED))


def _launch(
    command: list[str],
    home: Path,
    flags: Flags,
    options: Options,
    console: Console,
    stack: ExitStack,
) -> int:
    """`home` is the script's folder."""
    terms = Terms(lasting=True, shutdown_s=flags.shutdown_timeout, signals=flags.signals_to_handle)
    if options.rehearse:
        _check_rehearsal(flags, options)
        options = replace(options, sit_out=False)  # every replica is to meet each fault
    elif options.overlay or options.writable:
        raise click.UsageError("--overlay and --writable go with --rehearse")
    if options.config:
        path, config, port = options.config, load_config(options.config), None
        _check_agreement(config, flags, options)
        hosts = [host_name(config, options.host or _listed_host(config, flags))]
    else:
        try:
            path, hosts, port, terms = _own_cluster(flags, options, terms, console, stack)
        except TimeoutError as error:
            console.say(f"giving up: {error}")
            return FAILED
        config = load_config(path)
        console.say(f"logs and evidence are in {path.parent}; see `firstfault status -c {path}`")
    console.ranks_per_host = config.job.ranks_per_host if config.job else 1
    environment = _environment(path, flags, len(hosts) * console.ranks_per_host)
    if not options.config:
        environment["TORCHELASTIC_RUN_ID"] = _run_id(flags)
    scratch = Scratch(path.parent / "rehearsal") if options.rehearse else None
    if scratch:
        scratch.folder.mkdir()
        stack.callback(shutil.rmtree, scratch.folder, ignore_errors=True)
        confinement = _confine(home, path.parent, options, stack)
        command = [*confinement.prefix, *command]
        environment |= confinement.environment
        environment[REHEARSAL_VARIABLE] = str(scratch.folder)
        console.say(rehearsal.opening(confinement.overlays))
    launcher = partial(
        Subprocesses, config, command, environment, terms.shutdown_s,
        stdin=None, expand=substitute, first_port=port, console=console.copy_for,
        role=terms.meeting.alike if terms.meeting else tuple,
    )  # fmt: skip
    is_alone = not options.config and (flags.nnodes or 1) == 1
    stand_in = None if is_alone else path
    played = [
        LocalHost(config, host, _paths(config, host, options), launcher(), console, stand_in)
        for host in hosts
    ]
    client = connect(path, (), None, is_private=not options.config)
    status = uvloop.run(Session(played, client, console, terms).run())
    if scratch:
        status, words = rehearsal.conclusion(scratch, status)
        console.say(words)
    return status


def _check_rehearsal(flags: Flags, options: Options) -> None:
    if not options.elastic:
        raise click.UsageError(
            "--rehearse needs --elastic, and a script that uses firstfault.torch"
        )
    if options.config or (flags.nnodes or 1) > 1:
        raise click.UsageError("--rehearse plays every host, so use --local-hosts in one command")
    if _tables(flags, options, options.local_hosts)["job"]["dp"] < 2:
        raise click.UsageError("--rehearse needs two replicas or more, as with --local-hosts 2")


def _confine(home: Path, run_folder: Path, options: Options, stack: ExitStack) -> Confinement:
    usual = Path.cwd(), home, Path(os.path.expanduser("~"))
    try:
        return stack.enter_context(
            confined([*usual, *options.overlay], [run_folder, *options.writable])
        )
    except UnconfinedError as error:
        raise click.UsageError(
            f"--rehearse cannot keep the script from changing real files on this machine, since "
            f"{error}; allow user namespaces, or use Linux 6.2 or later with Landlock on"
        ) from None


def _interpreter(script: str, flags: Flags) -> list[str]:
    if flags.no_python:
        if not shutil.which(script):
            raise click.UsageError(f"{script!r} is not a program that can be run")
        return []
    if not flags.module and not Path(script).exists():
        raise click.UsageError(f"there is no script {script!r}")
    python = os.environ.get("PYTHON_EXEC", sys.executable)
    return [python, "-u", *(["-m"] if flags.module else [])]


def _listed_host(config: Config, flags: Flags) -> str | None:
    if flags.node_rank is None or config.job is None:
        return None
    if flags.node_rank >= len(config.job.hosts):
        raise click.UsageError(
            f"--node-rank must be below {len(config.job.hosts)}, the job's hosts"
        )
    return config.job.hosts[flags.node_rank]


def _check_agreement(config: Config, flags: Flags, options: Options) -> None:
    """The cluster's file describes the job. A flag that says otherwise is a mistake."""
    source = click.get_current_context().get_parameter_source
    own = set(Options.__dataclass_fields__) - {"config", "host", "elastic"}
    for name in sorted(own | {"max_restarts"}):
        if source(name) is click.core.ParameterSource.COMMANDLINE:
            raise click.UsageError(f"with --config, set --{name.replace('_', '-')} in the file")
    if (job := config.job) is None:
        return
    if job.elastic != options.elastic:
        raise click.UsageError(
            "for a script that uses firstfault.torch, set job.elastic = true and pass --elastic; "
            "for an unchanged one, leave job.elastic = false and leave out --elastic"
        )
    for flag, value, expected in (
        ("--nnodes", flags.nnodes, len(job.hosts)),
        ("--nproc-per-node", flags.nproc_per_node, job.ranks_per_host),
    ):
        if value not in (None, expected):
            raise click.UsageError(f"{flag} is {value}, but the cluster's file says {expected}")


def _own_cluster(
    flags: Flags, options: Options, terms: Terms, console: Console, stack: ExitStack
) -> tuple[Path, list[str], int | None, Terms]:
    """Meets the other nodes, writes a cluster's file, and on node 0 starts its coordinator.

    Returns that file, the hosts to play, and the first MASTER_PORT unless any will do.
    """
    nodes = flags.nnodes or 1
    if nodes > 1 and options.local_hosts > 1:
        raise click.UsageError("--local-hosts plays every host, so it does not go with --nnodes")
    node, port = flags.place_on_loopback()
    data = _tables(flags, options, max(nodes, options.local_hosts))
    validate(data, Config, "the job that these flags describe")
    hosts, spares = data["job"]["hosts"], data["job"]["spares"]
    terms, meeting = replace(terms, lasting=False), None
    if nodes > 1 and port:
        invitation = Invitation(port, flags.rdzv_id, nodes, _shape(flags, options), flags.role)
        meeting = stack.enter_context(closing(meet(invitation, node, flags.rdzv_conf, console.say)))
        terms = replace(terms, join_s=flags.rdzv_conf, meeting=meeting)
        port = None if flags.rdzv_endpoint else port  # jobs may share an endpoint
    if flags.log_dir:
        flags.log_dir.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="firstfault-", dir=flags.log_dir)).absolute()
    path = folder / DEFAULT_CONFIG
    if isinstance(meeting, Member):
        own, data = data["agent"], tomllib.loads(Path(meeting.place.config).read_text("utf-8"))
        data["agent"] = own | {"master_port": data["agent"]["master_port"]}
        if meeting.place.data:
            data["agent"]["data"] = meeting.place.data
    else:
        data["credentials"] = str(folder / "credentials")
        local.keep_strangers_out(folder / "credentials", [*hosts, *spares])
    with open_private(path, "wb") as file:
        file.write(dump_toml(data).encode())
    if isinstance(meeting, Member):
        meeting.open(load_config(path).agent.data)
        return path, [hosts[meeting.place.node]], port, terms
    if isinstance(meeting, Head):
        meeting.open(path, takes_back=options.elastic or bool(flags.max_restarts))
    coordinator = stack.enter_context(local.coordinator(path, folder / "coordinator.log"))
    terms = replace(terms, coordinator=coordinator)
    return path, [*hosts[: options.local_hosts], *spares], port, terms


def _shape(flags: Flags, options: Options) -> dict[str, Any]:
    return {
        "--nnodes": flags.nnodes,
        "--nproc-per-node": flags.nproc_per_node or 1,
        "--elastic": options.elastic,
    }


def _tables(flags: Flags, options: Options, hosts: int) -> dict[str, Any]:
    per_host = flags.nproc_per_node or 1
    ranks = hosts * per_host
    # With no shape given, no two ranks can be assumed to run the same code: it is one replica.
    shaped = options.elastic or options.tp or options.pp
    tp, pp = (options.tp or 1, options.pp or 1) if shaped else (ranks, 1)
    if ranks % (tp * pp):
        raise click.UsageError(f"--tp times --pp is {tp * pp}, which does not divide {ranks} ranks")
    replicas = ranks // (tp * pp)
    alone = [socket.gethostname().partition(".")[0]]
    job = {
        "name": flags.rdzv_id or "job",
        "tp": tp,
        "pp": pp,
        "dp": replicas,
        "ranks_per_host": per_host,
        "hosts": [f"node{index}" for index in range(hosts)] if hosts > 1 else alone,
        "spares": [f"spare{index}" for index in range(options.spares)],
        "standby": options.standby,
        "elastic": options.elastic,
    }
    agent: dict[str, Any] = {}
    if options.kernel_log:
        agent["kernel_log"] = str(options.kernel_log.absolute())
    start_s, timeout_s = NO_TIMER_S, NO_TIMER_S
    if options.elastic:
        start_s, timeout_s = ELASTIC_START_S, CAUTIOUS_TIMING.collective_timeout_s
    policy: dict[str, Any] = {**_restarts(flags, options, replicas), "sit_out": options.sit_out}
    policy["join_timeout_s"] = NO_TIMER_S  # the job never begins short of a node; the run gives up
    if options.startup_timeout and not options.elastic:
        policy["startup_timeout_s"] = options.startup_timeout
    return local.tables(job, None, agent) | {
        "timing": {
            "step_s": options.step_time,
            "collective_timeout_s": options.collective_timeout or timeout_s,
            "resync_s": (options.startup_timeout or start_s) / 2,  # a rank is allowed twice this
        },
        "policy": policy,
    }


def _restarts(flags: Flags, options: Options, replicas: int) -> dict[str, int]:
    """For an unchanged script the flag means what it does to torchrun: so many in all, or none."""
    if options.elastic:
        cap = {} if flags.max_restarts is None else {"max_full_restarts": flags.max_restarts}
        # Setting a host aside would end a lone replica's job. The cap ends one that gets nowhere.
        return cap if options.spares or replicas > 1 else cap | {"max_strikes": MAX_RANKS}
    allowed = flags.max_restarts or 0
    if options.spares:
        return {"max_restarts": allowed}
    # With nowhere else to go, only a broken host is given up on. Each life strikes it once at most.
    return {"max_restarts": allowed, "max_strikes": min(allowed + 2, MAX_RANKS)}


def _run_id(flags: Flags) -> str:
    """Scripts name their output after it, so it is new wherever torchrun's would be."""
    meets_alone = (flags.nnodes or 1) == 1 and not flags.rdzv_endpoint and not flags.master_port
    return flags.rdzv_id or (str(uuid.uuid4()) if flags.standalone or meets_alone else "none")


def _paths(config: Config, host: str, options: Options) -> Paths:
    paths = Paths.of(config, host)
    several = config.job is not None and len(config.job.hosts) + len(config.job.spares) > 1
    if several and not options.config and not options.kernel_log:
        # Hosts that are played on one machine would all be blamed for one record in its log.
        return replace(paths, kernel_log=None)
    return paths


def _environment(path: Path, flags: Flags, ranks_here: int) -> dict[str, str]:
    environment = {CONFIG_VARIABLE: str(path.absolute()), "ROLE_NAME": flags.role}
    environment["TORCHELASTIC_SIGNALS_TO_HANDLE"] = ",".join(
        number.name for number in flags.signals_to_handle
    )
    if "OMP_NUM_THREADS" not in os.environ and ranks_here > 1:
        environment["OMP_NUM_THREADS"] = "1"  # or each rank would start a thread for every core
    return environment
