"""The ingest benchmark: real coordinators over TLS, driven by one connection set for each host.

A run passes only if every event offered was acknowledged, every coordinator ends up holding
exactly those batches, and each storm's verdict names the host that failed.
"""

import multiprocessing
import signal
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Literal

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from firstfault.config.job import TimingTable
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.process import allow_many_files
from firstfault.evidence.batch import unseal
from firstfault.job import hostlist
from firstfault.report.models import EventQuery
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.sim.bench.driver import Tally, checksum, drive
from firstfault.sim.bench.traffic import STEP_S, Traffic
from firstfault.store.segments import read_segment, segment_numbers
from firstfault.wire.tls import authority_path

Loss = Literal["none", "kill", "freeze"]

CONNECT_S = 300.0
REFILL_S = 120.0
LOSS_AT_S, LOSS_FOR_S = 1.0, 5.0  # in each round
QUERY_GAP_S = 0.05

_forking = multiprocessing.get_context("fork")


class BenchError(Exception):
    """The run could not be carried out."""


@dataclass
class Result:
    offered: int = 0
    acknowledged: int = 0
    batches: int = 0
    elapsed_s: float = 0.0  # from the first event to the last acknowledgement
    driver_behind_s: float = 0.0
    refill_s: float = 0.0  # after the load, until every coordinator held everything
    delays_s: dict[str, list[float]] = field(default_factory=dict)
    memory_mib: dict[str, float] = field(default_factory=dict)  # of the largest, at the end
    cores: dict[str, float] = field(default_factory=dict)  # of the last coordinator
    calm_cores: dict[str, float] = field(default_factory=dict)  # the same, before the load
    disk_mib: float = 0.0  # at each coordinator
    problems: list[str] = field(default_factory=list)


def run(
    traffic: Traffic, folder: Path, coordinators: int, gateways: int, drivers: int, loss: Loss
) -> Result:
    """With a `loss`, the largest minority, from the first proposer on, is lost in each round."""
    allow_many_files()
    job, result = traffic.job, Result()
    shape = {"tp": job.tp, "pp": job.pp, "dp": job.dp, "elastic": job.elastic}
    members = {"hosts": hostlist.compress(job.hosts), "spares": hostlist.compress(job.spares)}
    timing = {key: getattr(job.timing, key) for key in TimingTable.model_fields}
    tables = {"job": shape | members, "timing": timing}
    with ExitStack() as stack:
        cluster = stack.enter_context(
            LocalCluster(folder, coordinators, gateways, job.hosts + job.spares, tables)
        )
        cluster.start()
        controls = [_start(stack, traffic, cluster, index, drivers) for index in range(drivers)]
        _collect(controls, CONNECT_S)
        client = _client(cluster)
        tallies = _load(traffic, cluster, controls, client, loss, result)
        _sum_up(traffic, tallies, result)
        try:
            blamed = [row.hosts for row in client.incidents()]
        except (Rejected, Unreachable) as error:
            raise BenchError("\n".join([str(error), *cluster.complaints()])) from error
        if sorted(blamed) != sorted((root,) for root in traffic.roots):
            result.problems.append(f"{traffic.roots} failed, and the verdicts name {blamed}")
        _await_refill(cluster, result)
        memories = [_usage(cluster, name, _memory_mib) for name in cluster.config.names]
        result.memory_mib = max(memories, key=lambda parts: sum(parts.values()))
        result.problems += cluster.complaints()
    _read_back(cluster, sum(tally.checksum for tally in tallies), drivers, result)
    return result


def _start(
    stack: ExitStack, traffic: Traffic, cluster: LocalCluster, index: int, drivers: int
) -> Connection:
    ours, theirs = _forking.Pipe()
    process = _forking.Process(target=drive, args=(traffic, cluster.config, index, drivers, theirs))
    process.start()
    theirs.close()
    stack.callback(process.join)
    stack.callback(process.kill)
    return ours


def _collect(controls: Sequence[Connection], timeout_s: float) -> list[Any]:
    deadline_s = time.monotonic() + timeout_s
    try:
        if all(control.poll(max(0.0, deadline_s - time.monotonic())) for control in controls):
            return [control.recv() for control in controls]
    except EOFError:
        raise BenchError("a driver process ended early") from None
    raise BenchError(f"the drivers did not report within {timeout_s:.0f} s")


def _client(cluster: LocalCluster) -> Client:
    credentials = cluster.folder / "credentials"
    token = read_tokens(credentials)["reader"]
    return Client([str(cluster.config.coordinators[-1].api_address)], credentials, token)


def _load(
    traffic: Traffic,
    cluster: LocalCluster,
    controls: Sequence[Connection],
    client: Client,
    loss: Loss,
    result: Result,
) -> list[Tally]:
    time.sleep(2.0)  # the job's first records settle
    calm_s, total_s = traffic.calm_steps * STEP_S, traffic.rounds * traffic.round_s
    start_s = time.monotonic() + calm_s + 0.5
    for control in controls:
        control.send(start_s)
    if calm_s:
        cpu_before_s = _cpu_s(cluster)
        time.sleep(calm_s)
        result.calm_cores = _cores_since(cluster, cpu_before_s, calm_s)
    cpu_before_s = _cpu_s(cluster)
    asker = threading.Thread(
        target=_ask, args=(client, traffic, start_s + total_s, result), daemon=True
    )
    asker.start()
    lost = cluster.config.names[: len(cluster.config.names) // 2] if loss != "none" else ()
    for index in range(traffic.rounds):
        time.sleep(max(0.0, start_s + index * traffic.round_s + LOSS_AT_S - time.monotonic()))
        for name in lost:
            cluster.kill(name) if loss == "kill" else cluster.signal(name, signal.SIGSTOP)
        time.sleep(LOSS_FOR_S if lost else 0.0)
        for name in lost:
            cluster.start(name) if loss == "kill" else cluster.signal(name, signal.SIGCONT)
    asker.join()
    result.cores = _cores_since(cluster, cpu_before_s, total_s)
    return _collect(controls, CONNECT_S)


def _usage(
    cluster: LocalCluster, name: str, measure: Callable[[psutil.Process], float]
) -> dict[str, float]:
    decider, *rest, keeper, api = map(measure, cluster.processes(name))
    fronts = len(cluster.config.coordinator(name).urgent_ports)
    parts = {"fronts": sum(rest[:fronts]), "gateways": sum(rest[fronts:])}
    return {"decider": decider, **parts, "keeper": keeper, "api": api}


def _cpu_s(cluster: LocalCluster) -> dict[str, float]:
    return _usage(cluster, cluster.config.names[-1], lambda each: sum(each.cpu_times()[:2]))


def _cores_since(cluster: LocalCluster, before: dict[str, float], for_s: float) -> dict[str, float]:
    return {part: (used_s - before[part]) / for_s for part, used_s in _cpu_s(cluster).items()}


def _memory_mib(process: psutil.Process) -> float:
    """Its proportional set size, in which shared pages count once."""
    return process.memory_full_info().pss / 2**20


def _ask(client: Client, traffic: Traffic, until_s: float, result: Result) -> None:
    """An operator's queries, one after another."""
    events = partial(client.events, EventQuery(hosts=traffic.job.hosts[-1]))
    queries: list[Callable[[], object]] = [client.status, client.incidents, events]
    while time.monotonic() < until_s:
        for query in queries:
            asked_s = time.monotonic()
            try:
                query()
            except (Rejected, Unreachable) as error:
                result.problems.append(f"a query failed: {error}")
            result.delays_s.setdefault("query", []).append(time.monotonic() - asked_s)
            time.sleep(QUERY_GAP_S)


def _sum_up(traffic: Traffic, tallies: Sequence[Tally], result: Result) -> None:
    for tally in tallies:
        result.offered += tally.offered
        result.acknowledged += tally.acknowledged
        result.batches += tally.batches
        result.elapsed_s = max(result.elapsed_s, tally.finished_s)
        result.driver_behind_s = max(result.driver_behind_s, tally.behind_s)
        for kind, delays_s in tally.delays_s.items():
            result.delays_s.setdefault(kind, []).extend(delays_s)
    for index in range(traffic.storms):
        if all(index + 1 in tally.ordered_s for tally in tallies):
            ordered_s = [at_s for tally in tallies for at_s in tally.ordered_s[index + 1]]
            for kind, at_s in (("first orders", min(ordered_s)), ("orders", max(ordered_s))):
                result.delays_s.setdefault(kind, []).append(at_s - index * traffic.round_s)
        else:
            result.problems.append(f"the plan for storm {index + 1} did not reach every driver")
    if result.acknowledged != result.offered:
        result.problems.append(f"{result.offered - result.acknowledged} were never acknowledged")


def _await_refill(cluster: LocalCluster, result: Result) -> None:
    """What the coordinators say of themselves only decides when to read their disks."""
    start_s, credentials = time.monotonic(), cluster.folder / "credentials"
    trusted = ssl.create_default_context(cafile=authority_path(credentials))
    headers = {"Authorization": f"Bearer {read_tokens(credentials)['reader']}"}
    with httpx.Client(verify=trusted, headers=headers, trust_env=False) as http:
        for table in cluster.config.coordinators:
            url = f"https://{table.api_address}/metrics"
            while _stored(http, url) < result.offered and time.monotonic() - start_s < REFILL_S:
                time.sleep(0.25)
    result.refill_s = time.monotonic() - start_s
    result.disk_mib = sum(path.stat().st_size for path in table.data.glob("*/*.log")) / 2**20


def _stored(http: httpx.Client, url: str) -> float:
    try:
        families = text_string_to_metric_families(http.get(url).raise_for_status().text)
    except httpx.HTTPError:
        return 0  # it has only just been started again
    found = [family for family in families if family.name == "firstfault_events_stored"]
    return sum(sample.value for family in found for sample in family.samples)


def _read_back(cluster: LocalCluster, expected: int, processes: int, result: Result) -> None:
    """Every payload must match at every coordinator. The last one's are unpacked as well."""
    tables = cluster.config.coordinators
    with _forking.Pool(processes) as pool:
        for table in tables:
            segments = [
                (folder, number, table is tables[-1])
                for folder in table.data.glob("*/")
                for number in segment_numbers(folder)
            ]
            found = pool.starmap(_add_up, segments, chunksize=1)
            events, total = sum(each[0] for each in found), sum(each[1] for each in found)
            if (events, total) != (result.offered, expected):
                held = f"{events} events" if events != result.offered else "other bytes"
                result.problems.append(f"{table.name} holds {held}; {result.offered} were sent")


def _add_up(folder: Path, number: int, unpack: bool) -> tuple[int, int]:
    batches = read_segment(folder, number)
    events = sum(len(unseal(batch)) if unpack else batch.count for batch in batches)
    return events, sum(map(checksum, batches))
