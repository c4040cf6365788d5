"""`firstfault doctor`: finds, before a fault does, what would keep the system from working."""

from __future__ import annotations

import os
import resource
import shutil
import socket
import ssl
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import click
from msgspec import Struct

from firstfault.cli import render
from firstfault.cli.connect import (
    EXIT_REFUSED,
    config_option,
    connect,
    json_option,
    print_json,
)
from firstfault.cli.options import DEFAULT_CONFIG
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.report.models import Status
from firstfault.report.standbys import advice as standby_advice
from firstfault.report.words import count
from firstfault.wire import tls
from firstfault.wire.peers import Peer, is_loopback

if TYPE_CHECKING:
    from firstfault.config.cluster import Config, CoordinatorTable

EXPIRY_WARNING_DAYS = 30
HANDSHAKE_S = 5.0
SPARE_FILES = 1024  # that a coordinator may need beyond one for each host

Level = Literal["ok", "warn", "FAIL"]
_COLOURS = {"ok": "green", "warn": "yellow", "FAIL": "red"}


class Check(Struct, frozen=True):
    level: Level
    about: str
    text: str


@click.command()
@config_option
@click.option("--offline", is_flag=True, help="Do not ask the coordinators.")
@json_option
def doctor(config: Path | None, offline: bool, as_json: bool) -> None:
    """Check a configuration, this machine and the coordinators. Exits with 1 if a check fails."""
    checks = []
    for check in _checks(config or DEFAULT_CONFIG, offline):
        checks.append(check)
        if not as_json:
            level = click.style(f"{check.level:<4}", fg=_COLOURS[check.level])
            click.echo(f"{level}  {check.about:<13} {render.inert(check.text)}")
    if as_json:
        print_json(checks)
    raise SystemExit(EXIT_REFUSED if any(check.level == "FAIL" for check in checks) else 0)


def _checks(path: Path, offline: bool) -> Iterator[Check]:
    from firstfault.config.cluster import load_config
    from firstfault.config.loading import ConfigError

    try:
        config = load_config(path)
        job = config.job_spec()
    except ConfigError as error:
        yield from (Check("FAIL", error.source, problem) for problem in error.problems)
        return
    yield Check("ok", "configuration", f"{path} is valid")
    yield from _sizing(config, job)
    me = {socket.gethostname(), socket.gethostname().partition(".")[0]}
    local = [table for table in config.coordinators if table.host in me or _is_here(table.host)]
    hosts = sorted(me.intersection(config.job.hosts + config.job.spares)) if config.job else []
    if config.credentials and not hosts:  # with no [job], only its certificate marks a host
        folder = config.credentials
        hosts = [n for n in sorted(me) if tls.certificate_path(folder, Peer("host", n)).exists()]
    if config.credentials and not (hosts or local):  # its agent may go by another name
        certified = [each.stem for each in (config.credentials / "host").glob("*.pem")]
        hosts = certified if len(certified) == 1 else []
    if not (hosts or local):
        skipped = "so its certificate, disks, limits and programs are not checked"
        yield Check("warn", "machine", f"this is none of the coordinators or hosts, {skipped}")
    if config.credentials:
        peers = [Peer("coordinator", table.name) for table in local]
        yield from _credentials(config.credentials, peers + [Peer("host", host) for host in hosts])
    for table in local:
        yield from _as_coordinator(config, table)
    if hosts:
        yield from _as_host(config)
        yield from _privileges(config, hosts[0])
    if offline:
        return
    if config.credentials and hosts:
        me_as_host = Peer("host", hosts[0])
        yield from (_greet(config.credentials, me_as_host, each) for each in config.coordinators)
    if not (config.credentials and hosts) or _has_a_token(config.credentials):
        yield from _cluster(path, config)


def _is_here(host: str) -> bool:
    """Whether that name or address stands for one of this machine's own."""
    import psutil

    own = {each.address for port in psutil.net_if_addrs().values() for each in port}
    with suppress(OSError, UnicodeError):
        return is_loopback(host) or any(at[4][0] in own for at in socket.getaddrinfo(host, None))
    return False


def _sizing(config: Config, job: Job | None) -> Iterator[Check]:
    machines = {table.host for table in config.coordinators}
    if len(machines) < 3:
        where = count(len(machines), "machine")
        yield Check("warn", "coordinators", f"they are on {where}; use five to survive losing two")
    if len(config.names) % 2 == 0:
        found = f"there are {len(config.names)}, which survive no more losses than one fewer would"
        yield Check("warn", "coordinators", found)
    if job is None:
        return
    topology = Topology(job)
    tied = topology.closure([0])
    places = {place for replica in tied for place in topology.places_of(replica)}
    if not job.elastic:
        yield Check("ok", "job", "it is not elastic, so every fault restarts all of it")
    elif job.dp - len(tied) < job.min_replicas:
        yield Check("warn", "job", "with this shape, every fault restarts the whole job")
    else:
        yield Check(
            "ok", "job", f"a fault restarts {len(places)} of {count(len(job.hosts), 'host')}"
        )
    if not job.spares:
        yield Check("warn", "spares", "there are none, so a broken host cannot be replaced")
    elif job.elastic and len(job.spares) < len(places):
        yield Check("warn", "spares", f"with under {len(places)}, only the root itself is swapped")
    if advice := standby_advice(job):
        yield Check("ok", "standby", advice)
    if job.timing.collective_timeout_s <= job.timing.step_s:
        yield Check("warn", "timing", "collective_timeout_s is no longer than a step")


def _credentials(folder: Path, peers: list[Peer]) -> Iterator[Check]:
    from firstfault.wire.keyring import read_certificates, read_trust

    for peer in peers:
        path = tls.certificate_path(folder, peer)
        try:
            tls.client_context(folder, peer)
            read_trust(folder, peer)
            own, trusted = read_certificates(path)[0], read_certificates(tls.authority_path(folder))
            chain = [own, *(each for each in trusted if each.subject == own.issuer)]
            expiry = min(each.not_valid_after_utc for each in chain)
        except ValueError as error:
            yield Check("FAIL", "credentials", str(error))
            continue
        days = (expiry - datetime.now(UTC)).days
        level: Level = "FAIL" if days < 0 else "warn" if days < EXPIRY_WARNING_DAYS else "ok"
        yield Check(level, "credentials", f"{peer}'s certificate is valid until {expiry:%Y-%m-%d}")
        if path.stat().st_mode & 0o007:
            yield Check("warn", "credentials", f"any user can read {path}, which holds a key")


def _as_coordinator(config: Config, table: CoordinatorTable) -> Iterator[Check]:
    folder = next(path for path in (table.data, *table.data.absolute().parents) if path.exists())
    free_gib = shutil.disk_usage(folder).free / (1 << 30)
    kept_gib = config.retention.urgent_gib + config.retention.bulk_gib
    if not os.access(folder, os.W_OK):
        yield Check("FAIL", table.name, f"this user cannot write to {folder}")
    elif free_gib < kept_gib:
        room = f"{folder} has {free_gib:.0f} GiB free, and [retention] allows {kept_gib:.0f}"
        yield Check("warn", table.name, room)
    needed = SPARE_FILES + (len(config.job.hosts + config.job.spares) if config.job else 0)
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if 0 <= limit < needed:
        yield Check("FAIL", table.name, f"it may open {limit} files, and needs {needed}")
    if config.hooks.drain and not shutil.which(config.hooks.drain[0]):
        yield Check("FAIL", table.name, f"hooks.drain: there is no program {config.hooks.drain[0]}")


def _as_host(config: Config) -> Iterator[Check]:
    agent = config.agent
    try:
        agent.kernel_log.open("rb").close()
        yield Check("ok", "agent", f"{agent.kernel_log} is readable")
    except OSError as error:
        effect = "so device faults would show only as exits and stalls"
        yield Check("warn", "agent", f"cannot read {agent.kernel_log} ({error.strerror}), {effect}")
    for key, command in (("command", agent.command), ("health_check", agent.health_check)):
        if command and not shutil.which(command[0]):
            yield Check("FAIL", "agent", f"agent.{key}: there is no program {command[0]}")


def _privileges(config: Config, host: str) -> Iterator[Check]:
    """Of the agent that runs here, since this command's own say nothing of those."""
    from firstfault.agent.shell.setup import RANK_CREDENTIALS, run_folder_of
    from firstfault.agent.shell.stand_in import has_priority
    from firstfault.rank.run_folder import CREDENTIALS

    run = run_folder_of(config, host)
    if (is_first := has_priority(run)) is None:
        yield Check("ok", "agent", "none is seen to run here, so its privileges are not checked")
        return
    theirs = (run / CREDENTIALS).resolve().name if config.credentials else ""
    if is_first:
        yield Check("ok", "agent", "its stand-in has real-time priority")
    else:
        effect = "so this host can look frozen when it is short of CPU; grant CAP_SYS_NICE"
        yield Check("warn", "agent", f"its stand-in has no real-time priority, {effect}")
    if theirs == RANK_CREDENTIALS:
        yield Check("ok", "agent", "ranks run as another user, who cannot read this host's key")
    elif theirs:
        effect = "so a script can read this host's key; start it as root with --user"
        yield Check("warn", "agent", f"ranks run as its own user, {effect}")


def _has_a_token(folder: Path) -> bool:
    from firstfault.coordinator.api.tokens import read_tokens

    return bool(os.environ.get("FIRSTFAULT_TOKEN", "").strip() or read_tokens(folder))


def _greet(folder: Path, me: Peer, table: CoordinatorTable) -> Check:
    """Connects as this host's agent does. It waits to be greeted, and says nothing itself."""
    address = table.urgent_address(me.name)
    try:
        context = tls.client_context(folder, me)
        with (
            socket.create_connection((address.host, address.port), HANDSHAKE_S) as plain,
            context.wrap_socket(plain) as secured,
        ):
            found = tls.peer_of(secured.getpeercert())
            is_accepted = False
            with suppress(ssl.SSLError, ConnectionError):
                is_accepted = bool(secured.recv(1))
    except ssl.SSLCertVerificationError as error:
        return Check("FAIL", table.name, f"{address}: {tls.why_untrusted(error)}")
    except (OSError, ValueError) as error:
        return Check("FAIL", table.name, f"{address}: {error}")
    if found != Peer("coordinator", table.name):
        return Check("FAIL", table.name, f"its address is answered by {found}")
    if not is_accepted:
        return Check("FAIL", table.name, f"{address}: {tls.TURNED_AWAY}")
    return Check("ok", table.name, "this host reaches it, and each trusts the other's certificate")


def _file_against_ledger(config: Config, status: Status) -> Iterator[Check]:
    in_file, members = config.locations, status.quorum.members if status.quorum else ()
    for each in members:
        if each.name not in in_file or each.location not in (None, in_file[each.name]):
            where = f" at {each.location.peer_address}" if each.location else ""
            yield Check(
                "warn", each.name, f"the coordinators have it{where}, and this file does not"
            )


def _own_trouble(status: Status) -> str:
    quorum = status.quorum
    me = next((m for m in quorum.members if m.name == quorum.name), None) if quorum else None
    if me and me.trouble:
        return f"it casts no vote: it {me.trouble}"
    if me and me.store_trouble:
        return f"it cannot store evidence: {me.store_trouble}"
    return quorum.warning or quorum.mixed_credentials if quorum else ""


def _cluster(path: Path, config: Config) -> Iterator[Check]:
    from concurrent.futures import ThreadPoolExecutor

    def ask(table: CoordinatorTable) -> Status | str:
        try:
            return connect(path, [str(table.api_address)], None, only_reads=True).status()
        except (Unreachable, Rejected, ValueError) as error:
            return str(error).split("\n")[-1].strip()

    with ThreadPoolExecutor(len(config.coordinators)) as pool:
        answers = dict(zip(config.names, pool.map(ask, config.coordinators), strict=True))
    for name, answer in answers.items():
        if isinstance(answer, str):
            yield Check("FAIL", name, answer)
        elif answer.coordinator != name:
            yield Check("FAIL", name, f"its address is answered by {answer.coordinator}")
        elif answer.quorum and answer.quorum.waiting_for:
            yield Check("FAIL", name, answer.quorum.waiting_for)
        elif trouble := _own_trouble(answer):
            yield Check("FAIL", name, trouble)
        else:
            yield Check("ok", name, f"it votes, and holds {count(answer.slot, 'ledger slot')}")
    if found := [answer for answer in answers.values() if isinstance(answer, Status)]:
        status = max(found, key=lambda answer: answer.slot)
        yield from _file_against_ledger(config, status)
        yield Check("ok" if status.condition == "training" else "warn", "status", status.headline)
        yield from (Check("warn", "status", text) for text in status.attention + status.notes)
        if status.unheard:
            yield Check("warn", "agents", f"not heard from: {render.hosts(status.unheard)}")
