"""A cluster's file. Every coordinator, agent and operator reads the same one."""

import re
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

from pydantic import AfterValidator, BeforeValidator, Field

from firstfault.config.agent import AgentTable
from firstfault.config.endpoints import API_PORT_OFFSET, DEFAULT_HOST, DEFAULT_PORT
from firstfault.config.hooks import HooksTable
from firstfault.config.job import JobTable, PolicyTable, RealTimingTable
from firstfault.config.loading import FilePath, Name, Table, load
from firstfault.job import hostlist
from firstfault.job.spec import Job
from firstfault.wire.members import MAX_COORDINATORS, Location
from firstfault.wire.peers import Address, is_ip_address, is_loopback, parse_address

DEFAULT_FRONTS = DEFAULT_GATEWAYS = 4
MAX_GATEWAYS = 64
LEAST_LEDGER_GIB = 10.0  # that a ledger with no limit of its own may take, however full its disk
MAX_GIB = 1 << 30

Port = Annotated[int, Field(ge=1, le=65_535)]


def _machine(host: str) -> str:
    if host in ("0.0.0.0", "::") or not (is_ip_address(host) or hostlist.is_host_name(host)):
        raise ValueError("should be the name or IP address at which others reach it, with no port")
    return host


def _endpoint(text: str) -> str:
    parse_address(text, DEFAULT_PORT)
    return text


class CoordinatorTable(Table):
    name: Name
    host: Annotated[str, AfterValidator(_machine)] = DEFAULT_HOST
    port: Port  # for the other coordinators
    api_port: Port
    urgent_ports: tuple[Port, ...] = Field(min_length=1, max_length=MAX_GATEWAYS)
    bulk_ports: tuple[Port, ...] = Field(min_length=1, max_length=MAX_GATEWAYS)
    data: FilePath

    @property
    def location(self) -> Location:
        return Location(self.host, self.port, self.api_port, self.urgent_ports, self.bulk_ports)

    @property
    def peer_address(self) -> Address:
        return self.location.peer_address

    @property
    def api_address(self) -> Address:
        return self.location.api_address

    def urgent_address(self, host: str) -> Address:
        return self.location.urgent_address(host)

    def bulk_address(self, host: str) -> Address:
        return self.location.bulk_address(host)


def _with_defaults(table: Any) -> Any:
    """Fills in the keys whose defaults follow from other keys."""
    if not isinstance(table, dict):
        return table
    port = table.get("port")
    base = port if isinstance(port, int) and 0 < port <= 65_535 else DEFAULT_PORT
    defaults = {
        "port": base,
        "api_port": base + API_PORT_OFFSET,
        "bulk_ports": [base + 2 + shard for shard in range(DEFAULT_GATEWAYS)],
        "urgent_ports": [base + 2 + DEFAULT_GATEWAYS + front for front in range(DEFAULT_FRONTS)],
        "data": f"data/{table.get('name')}",
    }
    return defaults | table


class RetentionTable(Table):
    keep_hours: float = Field(default=24.0, gt=0)
    urgent_gib: float = Field(default=10.0, gt=0, le=MAX_GIB)
    bulk_gib: float = Field(default=100.0, gt=0, le=MAX_GIB)
    ledger_gib: float | None = Field(default=None, gt=0, le=MAX_GIB)


def dns_label(host: str) -> str:
    """The name itself, if it is one label. Otherwise a digest keeps it apart from similar ones."""
    label = re.sub("[^a-z0-9]", "-", host.lower())[:63].rstrip("-")
    return host if label == host else f"{label[:54]}-{zlib.crc32(host.encode()):08x}"


class NetworkTable(Table):
    """Where hosts reach each other on the training network."""

    host_address: str = "{host}"
    probe_port: Port = 7500
    addresses: dict[Name, Annotated[str, AfterValidator(_endpoint)]] = Field(default_factory=dict)

    def probe_address(self, host: str) -> Address:
        text = self.addresses.get(host) or self._by_pattern(host)
        return parse_address(text, self.probe_port)

    def _by_pattern(self, host: str) -> str:
        text = self.host_address.replace("{host}", host)
        return text.replace("{label}", dns_label(host)) if "{label}" in text else text

    def problems(self) -> Iterator[tuple[str, str]]:
        try:
            parse_address(self._by_pattern("h0"), self.probe_port)
        except ValueError as error:
            yield "host_address", f"{error}; {{host}} stands for a host's name"


class Config(Table):
    credentials: FilePath | None = None
    coordinators: tuple[Annotated[CoordinatorTable, BeforeValidator(_with_defaults)], ...] = Field(
        alias="coordinator", min_length=1, max_length=MAX_COORDINATORS
    )
    job: JobTable | None = None
    timing: RealTimingTable = Field(default_factory=RealTimingTable)
    policy: PolicyTable = Field(default_factory=PolicyTable)
    retention: RetentionTable = Field(default_factory=RetentionTable)
    network: NetworkTable = Field(default_factory=NetworkTable)
    agent: AgentTable = Field(default_factory=dict, validate_default=True)
    hooks: HooksTable = Field(default_factory=dict, validate_default=True)

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(coordinator.name for coordinator in self.coordinators)

    @property
    def locations(self) -> dict[str, Location]:
        return {table.name: table.location for table in self.coordinators}

    def coordinator(self, name: str) -> CoordinatorTable:
        if name not in self.names:
            raise ValueError(f"no coordinator is named {name!r}; there are {', '.join(self.names)}")
        return self.coordinators[self.names.index(name)]

    def job_spec(self, *, switches: bool = True) -> Job | None:
        """With `switches` it reads the job's `topology` file, and so may raise ConfigError."""
        if self.job is None:
            return None
        job = self.job.with_tables(self.timing, self.policy)
        return self.job.with_switches(job) if switches else job

    def problems(self) -> Iterator[tuple[str, str]]:
        remote = [table.host for table in self.coordinators if not is_loopback(table.host)]
        if remote and self.credentials is None:
            reason = f"{remote[0]} is not a loopback address"
            yield "credentials", f"is required, since {reason}; `firstfault init` writes them"
        hosts = {*self.job.hosts, *self.job.spares} if self.job else set()
        gateways = len(self.coordinators[0].bulk_ports)
        for index, table in enumerate(self.coordinators):
            if table.name in hosts:
                yield f"coordinator[{index}].name", f"{table.name} is also the name of a host"
            if len(table.bulk_ports) != gateways:
                yield f"coordinator[{index}].bulk_ports", f"should list {gateways}, like the first"
        yield from self._clashes()

    def _clashes(self) -> Iterator[tuple[str, str]]:
        taken: dict[object, str] = {}
        for index, table in enumerate(self.coordinators):
            machine = "loopback" if is_loopback(table.host) else table.host
            claims: list[tuple[str, object]] = [
                ("name", table.name),
                ("data", (machine, table.data)),
                ("port", table.peer_address),
                ("api_port", table.api_address),
                *(("urgent_ports", Address(table.host, port)) for port in table.urgent_ports),
                *(("bulk_ports", Address(table.host, port)) for port in table.bulk_ports),
            ]
            clashes: dict[str, str] = {}
            for field, claim in claims:
                key = f"coordinator[{index}].{field}"
                if claim in taken:
                    clashes.setdefault(key, f"clashes with {taken[claim]}")
                taken.setdefault(claim, key)
            yield from clashes.items()


def load_config(path: Path) -> Config:
    return load(path, Config)
