"""Real coordinator processes, over TLS, spoken to as agents and operators would."""

import asyncio
import os
import shutil
import signal
import ssl
import subprocess
import sys
from functools import partial

import httpx
import psutil
import pytest
import uvloop
from msgspec.structs import replace

from firstfault.coordinator.process import allow_many_files
from firstfault.coordinator.rounds import HOSTS_FOR_ROUNDS
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.reader import EvidenceReader
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Ask, Heartbeat, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer
from tests.store.batches import batch
from tests.wire.waiting import until

pytestmark = pytest.mark.processes

HOSTS = ["h0", "h1", "h2", "h3"]
JOB = {
    "job": {"dp": 4, "ranks_per_host": 1, "hosts": HOSTS, "elastic": True},
    "timing": {"step_s": 0.5, "collective_timeout_s": 3.0, "resync_s": 1.0},
}


class Host:
    """Speaks the agent's protocol, and remembers every reply."""

    def __init__(self, cluster, name):
        self.config, self.heard, self.closed = cluster.config, [], []
        network = Network(Peer("host", name), self.config.credentials)
        self.links = {
            (table.name, lane): network.link(
                address,
                Peer("coordinator", table.name),
                Ack | Ask | Orders,
                partial(lambda sender, message: self.heard.append((sender, message)), table.name),
                on_close=partial(self.closed.append, (table.name, lane)),
            )
            for table in self.config.coordinators
            for lane, address in (
                ("urgent", table.urgent_address(name)),
                ("bulk", table.bulk_address(name)),
            )
        }

    def send(self, message, lane, to=None):
        for name in to or self.config.names:
            self.links[name, lane].send(frame(message))

    def holders(self, sent):
        return {
            name
            for name, ack in self.heard
            if isinstance(ack, Ack) and ack.lane == sent.lane and sent.first in ack.firsts
        }

    async def deliver(self, sent, to=None):
        to = to or self.config.names
        await until(lambda: self.send(sent, sent.lane, to) or self.holders(sent) >= set(to))


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, 3, 2, HOSTS, JOB) as cluster:
        yield cluster


def stored(cluster, name):
    return list(EvidenceReader(cluster.config.coordinator(name).data).batches())


def test_the_job_begins_and_each_batch_is_stored_once(cluster):
    async def scenario():
        hosts = [Host(cluster, name) for name in HOSTS]
        urgent, bulk = batch(lane="urgent"), batch(count=50)
        for sent in (urgent, bulk, urgent, bulk):
            hosts[0].heard.clear()
            await hosts[0].deliver(sent)

        def begun():
            for host in hosts:
                host.send(Heartbeat(7, 0, 0, 0, (), True), "urgent")
            return all(any(isinstance(m, Orders) and m.job for _, m in h.heard) for h in hosts)

        await until(begun)
        for name in cluster.config.names:
            assert stored(cluster, name) == [urgent, bulk]

    cluster.start()
    uvloop.run(scenario())


def test_nothing_is_acknowledged_before_catching_up(cluster):
    async def scenario():
        host = Host(cluster, "h0")
        batches = [batch(lane="urgent"), batch()]
        await until(lambda: all(host.links["c0", sent.lane].connected for sent in batches))
        for sent in batches:
            host.send(sent, sent.lane, ["c0"])
        await until(lambda: stored(cluster, "c0") == batches)
        await asyncio.sleep(0.3)
        assert host.heard == []
        cluster.start("c1", "c2")
        await until(lambda: all(host.holders(sent) == {"c0"} for sent in batches))

    cluster.start("c0")
    uvloop.run(scenario())


def test_an_emptied_disk_gets_back_both_lanes_and_the_urgent_one_first(cluster):
    async def scenario():
        host = Host(cluster, "h0")
        before = [batch(lane="urgent"), batch(count=9)]
        for sent in before:
            await host.deliver(sent)
        cluster.kill("c2")
        shutil.rmtree(cluster.config.coordinator("c2").data)
        missed = [batch(2, lane="urgent"), batch(10, 5)]
        for sent in missed:
            await host.deliver(sent, ["c0", "c1"])
        cluster.start("c2")
        await host.deliver(later := batch(15), ["c2"])
        assert [each for each in stored(cluster, "c2") if each.lane == "urgent"] == [
            before[0],
            missed[0],
        ]
        everything = sorted([*before, *missed, later], key=repr)
        for name in cluster.config.names:
            await until(lambda name=name: sorted(stored(cluster, name), key=repr) == everything)

    cluster.start()
    uvloop.run(scenario())


def test_a_full_urgent_lane_refuses_agents_and_still_catches_up(tmp_path):
    limit_bytes = 8000
    tables = JOB | {"retention": {"urgent_gib": limit_bytes / 2**30}}

    def size(name):
        return sum(p.stat().st_size for p in (tmp_path / "data" / name / "urgent").iterdir())

    async def scenario():
        host, first = Host(cluster, "h0"), 1
        await host.deliver(batch(lane="urgent"))
        while size("c2") < limit_bytes - 600:
            await host.deliver(batch(first := first + 1, lane="urgent"))
        cluster.kill("c2")
        await host.deliver(missed := batch(first + 1, 150, lane="urgent"), ["c0", "c1"])
        assert size("c2") + len(missed.payload) > limit_bytes
        cluster.start("c2")
        await host.deliver(missed, ["c2"])
        refused = batch(first + 151, lane="urgent")
        host.send(refused, "urgent", ["c2"])
        host.heard.clear()
        await host.deliver(missed, ["c2"])
        assert stored(cluster, "c2")[-1] == missed and not host.holders(refused)

    with LocalCluster(tmp_path, 3, 1, HOSTS, tables) as cluster:
        cluster.start()
        uvloop.run(scenario())


def test_a_host_that_breaks_a_rule_loses_only_its_own_connection(cluster):
    async def scenario():
        good, bad = Host(cluster, "h0"), Host(cluster, "h1")
        await good.deliver(batch())
        for lane, message in [
            ("urgent", batch(50, host="h0", lane="urgent")),
            ("bulk", batch(50, host="h0")),
            ("urgent", batch(host="h1")),
            ("bulk", replace(batch(host="h1"), count=2**63)),
            ("urgent", replace(batch(host="h1", lane="urgent"), payload=b"not zstd")),
            ("urgent", Ack(1, "urgent", (1,), {})),
        ]:
            await until(lambda lane=lane: bad.links["c0", lane].connected)
            bad.closed.clear()
            bad.send(message, lane, ["c0"])
            await until(lambda lane=lane: bad.closed == [("c0", lane)])
        await good.deliver(batch(lane="urgent"))
        assert good.closed == []
        assert stored(cluster, "c0") == [batch(lane="urgent"), batch()]

    cluster.start()
    uvloop.run(scenario())


@pytest.mark.parametrize("frozen", [slice(-2, -1), slice(1, 3)], ids=["keeper", "fronts"])
def test_one_frozen_part_acknowledges_nothing_and_stops_nobody_else(cluster, frozen):
    async def scenario():
        host = Host(cluster, "h0")
        await host.deliver(before := batch(lane="urgent"))
        processes = cluster.processes("c0")[frozen]
        for process in processes:
            process.suspend()
        await until(lambda: all(each.status() == psutil.STATUS_STOPPED for each in processes))
        host.send(during := batch(2, lane="urgent"), "urgent", ["c0"])
        await host.deliver(during, ["c1", "c2"])
        await asyncio.sleep(0.3)
        assert host.holders(during) == {"c1", "c2"}
        for process in processes:
            process.resume()
        await host.deliver(during)
        assert stored(cluster, "c0") == [before, during]

    cluster.start()
    uvloop.run(scenario())


def test_the_api_records_requests_and_posts_only_with_a_majority(cluster):
    credentials = cluster.config.credentials
    token = (credentials / "tokens/operator.token").read_text().strip()
    api = httpx.Client(
        base_url=f"https://{cluster.config.coordinator('c1').api_address}/v1",
        verify=ssl.create_default_context(cafile=credentials / "ca.pem"),
        headers={"Authorization": f"Bearer {token}"},
        timeout=60,
        trust_env=False,
    )

    async def scenario():
        hosts = [Host(cluster, name) for name in HOSTS]

        def begun():
            for host in hosts:
                host.send(Heartbeat(7, 0, 0, 0, (), True), "urgent")
            return any(name == "c1" and isinstance(m, Orders) for name, m in hosts[0].heard)

        await until(begun)
        await until(
            lambda: any(
                c.status == "LISTEN" for c in cluster.processes("c1")[-1].net_connections("tcp")
            )
        )
        assert api.post("/actions/pause", json={"reason": "test"}).is_success
        assert api.get("/status").json()["paused"]
        assert api.post(
            "/events", json={"host": "h2", "id": "a", "lines": ["all is well"]}
        ).is_success
        assert sum(len(stored(cluster, name)) for name in cluster.config.names) >= 2
        cluster.kill("c0")
        cluster.signal("c2", signal.SIGSTOP)
        assert (
            api.post("/events", json={"host": "h2", "id": "b", "lines": ["alone"]}).status_code
            == 503
        )

    cluster.start()
    uvloop.run(scenario())


@pytest.mark.parametrize(
    ("victim", "signum"),
    [(0, signal.SIGTERM), *((victim, signal.SIGKILL) for victim in (0, 1, 3, -2))],
)
def test_the_processes_end_together(tmp_path, victim, signum):
    with LocalCluster(tmp_path, 1, 2, HOSTS) as cluster:
        cluster.start()
        uvloop.run(until(lambda: "listening" in (tmp_path / "c0.log").read_text()))
        processes = cluster.processes("c0")
        assert len(processes) == 7
        assert {os.getpgid(process.pid) for process in processes} == {processes[0].pid}
        processes[victim].send_signal(signum)
        uvloop.run(until(lambda: not any(map(running, processes))))


def running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_a_start_that_cannot_work_says_why(tmp_path):
    def refusal(*arguments):
        command = [sys.executable, "-m", "firstfault", "coordinator", *arguments]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
        assert done.returncode != 0 and "Traceback" not in done.stderr
        return done.stderr

    with LocalCluster(tmp_path, 1, 2, HOSTS) as cluster:
        cluster.start()
        uvloop.run(until(lambda: "listening" in (tmp_path / "c0.log").read_text()))
        assert "--name must be one of c0" in refusal("--name", "c9")
        assert "another coordinator is using" in refusal()
        cluster.path.with_name("other.toml").write_text(
            cluster.path.read_text() + 'data = "other"\n'
        )
        assert "Address already in use" in refusal("--config", "other.toml")
    with LocalCluster(tmp_path, 1, 1, HOSTS):
        assert "was written with 2 bulk_ports" in refusal()
        (tmp_path / "credentials/coordinator/c0.pem").unlink()
        assert "c0.pem: No such file" in refusal()


@pytest.mark.parametrize("replaced", [False, True])
def test_a_coordinator_whose_folder_is_taken_from_under_it_ends(cluster, replaced):
    async def scenario():
        await Host(cluster, "h0").deliver(batch())
        deciding, data = cluster.processes("c0")[0], cluster.config.coordinator("c0").data
        cluster.signal("c0", signal.SIGSTOP)
        moved = data.rename(data.with_name("moved"))
        if replaced:
            shutil.copytree(moved, data)
        cluster.signal("c0", signal.SIGCONT)
        await until(lambda: deciding.status() == psutil.STATUS_ZOMBIE)

    cluster.start()
    uvloop.run(scenario())
    assert "was removed or replaced while c0 ran" in (cluster.folder / "c0.log").read_text()


def test_gateways_that_work_in_rounds_acknowledge_every_host_and_fill_a_peer(tmp_path):
    names = [f"h{index}" for index in range(HOSTS_FOR_ROUNDS + 2)]

    async def scenario():
        hosts = {name: Host(cluster, name) for name in names}
        await until(lambda: all(e.connected for h in hosts.values() for e in h.links.values()))
        sent = [batch(first, host=name) for name in names for first in (1, 2)]
        await asyncio.gather(*(hosts[each.host].deliver(each, ["c0"]) for each in sent))
        await until(lambda: sorted(stored(cluster, "c1"), key=repr) == sorted(sent, key=repr))

    allow_many_files()
    with LocalCluster(tmp_path, 3, 1, names) as cluster:
        cluster.start()
        uvloop.run(scenario())
