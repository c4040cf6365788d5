"""torchrun's flags, in both of its spellings and from its PET_ variables."""

import os
import signal
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import Any, TypeVar

import click

from firstfault.agent.shell.launch import SHUTDOWN_S
from firstfault.wire.peers import is_loopback, parse_address

DEFAULT_MASTER_PORT = 29_500
DEFAULT_RENDEZVOUS_PORT = 29_400
DEFAULT_JOIN_S = 900.0

# These tune parts of torchrun that have no counterpart here, and change nothing for the script.
_WITHOUT_EFFECT = (
    ("rdzv-backend",), ("monitor-interval",), ("start-method",), ("local-addr",),
    ("redirects", "-r"), ("tee", "-t"), ("event-log-handler",), ("logs-specs",),
    ("duplicate-stdout-filters",), ("duplicate-stderr-filters",), ("log-line-prefix-template",),
    ("exit-barrier-timeout",),
)  # fmt: skip

_names: set[str] = set()  # of torchrun's flags, as they are declared
_Command = TypeVar("_Command", bound=Callable[..., Any])


@dataclass(frozen=True)
class Flags:
    nnodes: int | None
    nproc_per_node: int | None
    node_rank: int | None
    master_addr: str
    master_port: int | None
    standalone: bool
    rdzv_endpoint: str | None
    rdzv_id: str | None
    rdzv_conf: float  # all that is read of it: the seconds that a node waits for the others
    max_restarts: int | None
    module: bool
    no_python: bool
    role: str
    log_dir: Path | None
    local_ranks_filter: frozenset[int]
    shutdown_timeout: float
    signals_to_handle: tuple[signal.Signals, ...]

    @classmethod
    def of(cls, given: dict[str, Any]) -> "Flags":
        flags = cls(**given)
        if flags.module and flags.no_python:
            raise click.UsageError("--module needs Python, so it does not go with --no-python")
        return flags

    def place_on_loopback(self) -> tuple[int | None, int | None]:
        """This command's node, and the port that it was given. For each, None if any will do."""
        nodes, node = self.nnodes or 1, self.node_rank
        if (node or 0) >= nodes:
            raise click.UsageError(f"--node-rank must be below --nnodes, which is {nodes}")
        if self.standalone and nodes > 1:
            raise click.UsageError("--standalone is for one node; see --local-hosts")
        if nodes == 1:
            return 0, None if self.standalone else self.master_port or None
        host, port = self.master_addr, self.master_port or DEFAULT_MASTER_PORT
        if self.rdzv_endpoint:
            host, port = parse_address(self.rdzv_endpoint, DEFAULT_RENDEZVOUS_PORT)
        if not is_loopback(host):
            raise click.UsageError(
                f"{host} is not a loopback address, and several machines need credentials: "
                "run `firstfault init`, start the coordinators, and pass --config"
            )
        if node is None and not self.rdzv_endpoint:
            raise click.UsageError("with --nnodes above 1, give each command its --node-rank")
        return node, port


def substitute(argument: str, local_rank: int) -> str:
    """As torchrun treats each of the script's arguments."""
    return Template(argument).safe_substitute(local_rank=local_rank)


def _nodes(_: click.Context, __: click.Parameter, text: str | None) -> int | None:
    if text is None:
        return None
    least, _colon, most = text.partition(":")
    if not least.isdecimal() or int(least) < 1 or most not in ("", least):
        raise click.BadParameter("should be one positive number; a job here has a fixed size")
    return int(least)


def _processes(_: click.Context, __: click.Parameter, text: str | None) -> int | None:
    if text is None or (text.isdecimal() and int(text) > 0):
        return int(text) if text else None
    if text not in ("auto", "cpu", "gpu", "xpu"):
        raise click.BadParameter("should be a positive number, auto, cpu, gpu or xpu")
    devices = _devices() if text != "cpu" else 0
    if text in ("gpu", "xpu") and not devices:
        raise click.BadParameter(f"PyTorch sees no {text.upper()}")
    return devices or len(os.sched_getaffinity(0))


def _devices() -> int:
    try:
        import torch
    except ImportError:
        raise click.BadParameter("counting GPUs needs torch; give a number") from None
    return int(torch.accelerator.device_count())


def _ranks(_: click.Context, __: click.Parameter, text: str | None) -> frozenset[int]:
    try:
        return frozenset(map(int, text.split(","))) if text else frozenset()
    except ValueError:
        raise click.BadParameter("should be local ranks, such as 0,1") from None


def _join_s(_: click.Context, __: click.Parameter, text: str | None) -> float:
    pairs = (pair.partition("=") for pair in (text or "").split(","))
    given = {key.strip(): value for key, _equals, value in pairs}
    try:
        return float(given.get("join_timeout", given.get("timeout", DEFAULT_JOIN_S)))
    except ValueError:
        raise click.BadParameter("a time-out should be seconds, as in join_timeout=60") from None


def _signals(_: click.Context, __: click.Parameter, text: str) -> tuple[signal.Signals, ...]:
    names = [name.strip() for name in text.split(",")]
    for name in names:
        if name not in signal.Signals.__members__ or name in ("SIGKILL", "SIGSTOP"):
            raise click.BadParameter(f"{name!r} is not a signal that can be handled, as SIGUSR1 is")
    return tuple(signal.Signals[name] for name in names)


def unabbreviated(flag: str) -> str:
    """torchrun takes the start of a flag's name for it, such as --nproc, unless two start so."""
    found = [name for name in _names if name.startswith(flag.replace("_", "-"))]
    return (
        found[0]
        if len(found) == 1 and len(flag) > 1 and found[0] != flag.replace("_", "-")
        else flag
    )


def _option(name: str, *short: str, **settings: Any) -> Callable[[_Command], _Command]:
    _names.add(name)
    key = name.replace("-", "_")
    spellings = dict.fromkeys([f"--{name}", f"--{key}", *short])
    return click.option(*spellings, key, envvar=f"PET_{key.upper()}", **settings)


def torchrun_options(command: _Command) -> _Command:
    options: list[Callable[[_Command], _Command]] = [
        _option("nnodes", callback=_nodes, metavar="N", help="Hosts in the job.  [default: 1]"),
        _option(
            "nproc-per-node",
            callback=_processes,
            metavar="N|auto|cpu|gpu",
            help="Ranks on each.  [default: 1]",
        ),
        _option("node-rank", type=click.IntRange(0), help="Which of the hosts this is."),
        _option("master-addr", default="127.0.0.1", help="Loopback, unless there is a --config."),
        _option("master-port", type=click.IntRange(0, 65_535), help="For the ranks' store."),
        _option("standalone", is_flag=True, help="One host, on any free ports."),
        _option("rdzv-endpoint", metavar="HOST:PORT", help="With --rdzv-id, names the job."),
        _option("rdzv-conf", callback=_join_s, metavar="join_timeout=S", help="To wait for nodes."),
        _option("rdzv-id", help="The job's name."),
        _option(
            "max-restarts",
            type=click.IntRange(0),
            help="Full restarts before giving up.  [default: 0, or 3 with --elastic]",
        ),
        _option("module", "-m", is_flag=True, help="SCRIPT is a module's name."),
        _option("no-python", is_flag=True, help="SCRIPT is a program."),
        _option("role", default="default", help="Given to the ranks as ROLE_NAME."),
        _option("log-dir", type=click.Path(path_type=Path), help="Where the run's folder goes."),
        _option("local-ranks-filter", callback=_ranks, help="Show only these ranks' output."),
        _option(
            "shutdown-timeout",
            type=click.FloatRange(0),
            default=lambda: os.environ.get("TORCH_ELASTIC_SHUTDOWN_TIMEOUT", SHUTDOWN_S),
            show_default="30",
            help="Seconds from SIGTERM to SIGKILL.",
        ),
        _option(
            "signals-to-handle",
            callback=_signals,
            default="SIGTERM,SIGINT,SIGHUP,SIGQUIT",
            help="Signals that are passed on to the ranks.",
        ),
        _option("run-path", is_flag=True, hidden=True, expose_value=False),
        *(_option(*names, hidden=True, expose_value=False) for names in _WITHOUT_EFFECT),
    ]
    for option in reversed(options):
        command = option(command)
    return command
