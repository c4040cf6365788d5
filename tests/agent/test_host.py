"""Real agents, with real ranks, sockets and files, against a scripted coordinator."""

import os
import shutil
import signal
import socket
import sys
from contextlib import asynccontextmanager, suppress

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.rank_processes import RankProcesses
from firstfault.agent.shell.setup import Paths, Seams
from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.evidence.batch import Batch, unseal
from firstfault.job.ledgers import renewed
from firstfault.job.view import MASTER_PORTS, View
from firstfault.wire.credentials import write_credentials
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Ask, Heartbeat
from firstfault.wire.network import Allowed, Network
from firstfault.wire.peers import Address, Peer
from firstfault.wire.tls import CredentialsError
from firstfault.wire.trust import Trust
from tests.agent.driver import JOB, XID_79, orders
from tests.wire.waiting import until

# It waits in an operation for ever, and prints each view that it is given.
RANK = """
import os, select, time
from firstfault.rank.client import RankClient
from firstfault.rank.progress import Progress
from firstfault.rank.run_folder import Assignment
from firstfault.evidence.positions import Op
client = RankClient(Assignment.from_environment())
pending = (Op("dp@0:4:2", 1, "all_reduce"),)
client.publish(Progress(0, 0, 1, "running", pending, {}, time.monotonic(), trained=True))
while True:
    print(f"pid {os.getpid()} of {os.environ['WORLD_SIZE']} has view {client.orders()[1].number}", flush=True)
    select.select([client], [], [])
"""


def free_udp_address():
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind(("127.0.0.1", 0))
        return "{}:{}".format(*sock.getsockname())


class Cluster:
    def __init__(self, folder):
        self.folder, self.acknowledging = folder, True
        self.events, self.ledgers, self.beats, self.agents = {}, {}, {}, []

    async def listen(self, secure, agent):
        credentials = self.folder / "credentials" if secure else None
        if credentials:
            write_credentials(credentials, {"c0": "127.0.0.1"}, ["h0", "h1", "s0"])
        network = Network(Peer("coordinator", "c0"), credentials)
        accepts = {"host": Allowed(Heartbeat | Batch | Trust)}
        self.urgent, self.bulk = [
            await network.listen(Address("127.0.0.1", 0), accepts, self.hear) for _ in range(2)
        ]
        ports = {
            "urgent_ports": [self.urgent.address.port],
            "bulk_ports": [self.bulk.address.port],
            "api_port": 1,
        }
        tables = {
            "credentials": credentials,
            "coordinator": [{"name": "c0", **ports}],
            "network": {"addresses": {host: free_udp_address() for host in ("h0", "h1", "s0")}},
            "agent": {"master_port": free_ports(MASTER_PORTS), **agent},
        }
        self.config = validate(tables, Config)

    def hear(self, connection, message):
        if isinstance(message, Heartbeat):
            self.beats[connection.peer.name] = message
        elif self.acknowledging and isinstance(message, Batch):
            self.events.update({event.id: event for event in unseal(message)})
            self.ledgers.update({event.id: message.ledger for event in unseal(message)})
            connection.send(
                frame(Ack(message.incarnation, message.lane, (message.first,), {"c0": 1}))
            )

    async def start(self, host, command=(sys.executable, "-c", RANK), seams=None):
        folder = self.folder / host
        paths = Paths(folder / "state", folder / "run", folder / "kern.log")
        agent = HostAgent(self.config, host, paths, Subprocesses(self.config, command), seams=seams)
        # A predecessor's last heartbeat may still be on its way.
        await until(lambda: self.urgent.to(Peer("host", host)) is None)
        self.beats.pop(host, None)
        await agent.start()
        self.agents.append(agent)
        await until(lambda: host in self.beats)
        return agent

    def tell(self, host, message):
        self.urgent.to(Peer("host", host)).send(frame(message))

    def found(self, words):
        return [event for event in self.events.values() if words in event.text]

    def faults(self):
        return [event for event in self.events.values() if event.fault]

    def latest(self, host):
        snapshots = [e for e in self.events.values() if e.host == host and e.snapshot]
        return max(snapshots, key=lambda event: event.hlc) if snapshots else None

    async def train(self, *command, job=JOB):
        agent = await self.start("h0", *command)
        self.tell("h0", orders(job=job))
        await until(lambda: len(self.found("of 4 has view 0")) == 2)
        return agent, {event.rank: int(event.text.split()[1]) for event in self.found("view 0")}


@asynccontextmanager
async def cluster_in(folder, secure=False, **agent):
    cluster, before = Cluster(folder), set(psutil.Process().children(recursive=True))
    await cluster.listen(secure, agent)
    try:
        yield cluster
    finally:
        for each in (*cluster.agents, cluster.urgent, cluster.bulk):
            each.close()
        for child in set(psutil.Process().children(recursive=True)) - before:
            with suppress(psutil.NoSuchProcess):
                child.kill()


def test_ranks_get_each_view_and_are_replaced_by_their_next_generation(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            _, pids = await cluster.train()
            cluster.tell("h0", orders(2, View(number=1)))
            await until(lambda: len(cluster.found("has view 1")) == 2)

            cluster.tell("h0", orders(3, View(number=2, epoch=1, regroup=2, lineage=1)))
            await until(
                lambda: (
                    [(d.generation, d.phase) for d in cluster.beats["h0"].duties]
                    == [(1, "training")]
                )
            )
            assert not any(map(psutil.pid_exists, pids.values()))
            assert not cluster.faults()
            assert not list((tmp_path / "h0" / "run").glob("*-g0.*"))

    uvloop.run(scenario())


def test_a_successor_finds_a_rank_that_its_predecessor_had_yet_to_write_down(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent, pids = await cluster.train()
            agent.close()
            written = list(agent._paths.run.glob("*.pid"))
            assert len(written) == 2
            for path in written:
                path.unlink()

            await cluster.start("h0")
            cluster.tell("h0", orders(2, View(number=1)))
            await until(lambda: len(cluster.found("has view 1")) == 2)
            assert cluster.faults() == []
            os.kill(pids[1], signal.SIGKILL)
            await until(cluster.faults)
            assert [event.fault.ranks for event in cluster.faults()] == [(1,)]

    uvloop.run(scenario())


@pytest.mark.parametrize(
    "dies_in", [RankProcesses, Subprocesses], ids=["no board yet", "a blank board"]
)
def test_a_successor_starts_a_rank_that_its_predecessor_only_meant_to(tmp_path, dies_in):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            meant = []
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(dies_in, "start", lambda *rank: meant.append(rank))
                patch.setattr(RankProcesses, "empty", False)  # a killed agent leaves its run folder
                agent = await cluster.start("h0")
                cluster.tell("h0", orders())
                await until(lambda: len(meant) == 2)
                agent.close()

            await cluster.train()
            assert cluster.faults() == []

    uvloop.run(scenario())


def test_a_successor_adopts_the_ranks_and_misses_nothing(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            kernel_log = tmp_path / "h0" / "kern.log"
            kernel_log.parent.mkdir()
            kernel_log.write_text(f"{XID_79}\n")
            agent, pids = await cluster.train()
            cluster.acknowledging = False
            agent.feed(["spooled"])
            agent.close()
            with kernel_log.open("a") as log:
                log.write("printed meanwhile\n")
            os.kill(pids[0], signal.SIGKILL)
            cluster.acknowledging = True

            await cluster.start("h0")
            cluster.tell("h0", orders(2, View(number=1)))
            await until(
                lambda: (
                    cluster.faults() and cluster.found("has view 1") and cluster.found("spooled")
                )
            )
            assert [(e.fault.cause, e.fault.ranks) for e in cluster.faults()] == [("killed", (0,))]
            assert [event.text.split()[1] for event in cluster.found("has view 1")] == [
                str(pids[1])
            ]
            await until(lambda: cluster.found("meanwhile"))
            assert len(cluster.found("meanwhile")) == 1 and len(cluster.found("has view 0")) == 2

            os.kill(pids[1], signal.SIGKILL)
            await until(lambda: len(cluster.faults()) == 2)

    uvloop.run(scenario())


def test_an_agent_with_an_emptied_disk_owns_up_to_the_old_ranks_until_it_has_ended_them(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent, pids = await cluster.train()
            agent.close()
            shutil.rmtree(agent._paths.state)

            await cluster.start("h0")
            assert cluster.beats["h0"].duties  # so it is no spare
            moved_out = View(number=2, epoch=1, regroup=2, lineage=1, moved={0: "s0"})
            cluster.tell("h0", orders(3, moved_out))
            await until(lambda: not cluster.beats["h0"].duties)
            assert not any(map(psutil.pid_exists, pids.values()))

    uvloop.run(scenario())


# It knows nothing of firstfault. It exits with the status that appears in a file.
PLAIN_RANK = """
echo "pid $$ of $WORLD_SIZE has view 0"
until [ -s "$0" ]; do sleep 0.02; done
exit "$(cat "$0")"
"""


@pytest.mark.parametrize("agent_runs", [True, False], ids=["adopted", "with no agent"])
@pytest.mark.parametrize(
    ("ending", "phase", "faults"),
    [
        (0, "finished", set()),
        (-signal.SIGTERM, "terminated", set()),
        (3, "down", {"exited with status 3"}),
        (-signal.SIGKILL, "down", {"was killed by signal 9"}),
    ],
)
def test_a_successor_knows_how_any_program_ended(tmp_path, agent_runs, ending, phase, faults):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            command = ("sh", "-c", PLAIN_RANK, str(tmp_path / "status"))
            agent, pids = await cluster.train(command, job=replace(JOB, elastic=False))
            waiters = [psutil.Process(pid).parent() for pid in pids.values()]
            agent.close()
            if agent_runs:
                await cluster.start("h0")
            if ending >= 0:
                (tmp_path / "status").write_text(str(ending))
            else:
                for waiter, pid in zip(waiters, pids.values(), strict=True):
                    waiter.terminate()  # as when a scheduler signals every process of a job
                    os.kill(pid, -ending)
            if not agent_runs:
                psutil.wait_procs(waiters)
                await cluster.start("h0")

            await until(lambda: [duty.phase for duty in cluster.beats["h0"].duties] == [phase])
            await until(lambda: cluster.agents[-1].idle and not cluster.agents[-1].unacknowledged)
            assert {event.text.split(" ", 2)[2] for event in cluster.faults()} == faults

    uvloop.run(scenario())


def test_a_rank_outlives_its_waiter_and_is_still_watched(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            _, pids = await cluster.train()
            waiter = psutil.Process(pids[0]).parent()
            waiter.kill()
            try:
                await until(lambda: not waiter.is_running())
                cluster.tell("h0", orders(2, View(number=1)))
                await until(lambda: len(cluster.found("has view 1")) == 2)
                assert not cluster.faults()
            finally:
                os.kill(pids[0], signal.SIGKILL)
            await until(cluster.faults)
            assert [(e.fault.cause, e.fault.ranks) for e in cluster.faults()] == [("killed", (0,))]

    uvloop.run(scenario())


@pytest.mark.parametrize("restarted", [True, False], ids=["restarted", "running"])
def test_a_new_ledger_gets_new_ranks_and_no_fault_from_the_old_job(tmp_path, restarted):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("h0")
            cluster.tell("h0", orders(9, View(number=4), ledger=1))
            await until(lambda: len(cluster.found("has view 4")) == 2)
            pids = [int(event.text.split()[1]) for event in cluster.found("has view 4")]
            cluster.acknowledging = False
            os.kill(pids[0], signal.SIGKILL)
            await until(lambda: cluster.beats["h0"].duties[0].phase == "down")
            if restarted:
                agent.close()
                await cluster.start("h0")
            assert cluster.beats["h0"].ledger == 1

            cluster.tell("h0", orders(ledger=2))
            await until(lambda: cluster.beats["h0"].ledger == 2)
            cluster.acknowledging = True
            await until(lambda: len(cluster.found("has view 0")) == 2)
            await until(lambda: cluster.beats["h0"].duties[0].phase == "training")
            await until(lambda: not cluster.agents[-1].unacknowledged)
            assert not any(map(psutil.pid_exists, pids))
            assert not cluster.faults()

    uvloop.run(scenario())


def test_a_ledger_that_begins_anew_is_told_the_fatal_record_and_is_not_left_again(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("h0")
            cluster.tell("h0", orders(9, running=False, ledger=5))
            await until(lambda: cluster.beats["h0"].slot == 9)
            agent.feed([XID_79])
            await until(cluster.faults)
            cluster.tell("h0", orders(2, running=False, ledger=(anew := renewed(5, 0))))
            cluster.tell("h0", orders(10, running=False, ledger=5))  # from one that lags
            cluster.tell("h0", replace(orders(3, running=False, ledger=anew), job=None))
            await until(lambda: cluster.beats["h0"].slot == 3 and len(cluster.faults()) == 2)
            assert cluster.beats["h0"].broken
            cluster.tell("h0", orders(4, running=False, ledger=anew, released={"h0": 4}))
            await until(lambda: not cluster.beats["h0"].broken)

    uvloop.run(scenario())


def test_a_ledger_that_begins_anew_is_given_the_lines_that_were_on_their_way(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("h0")
            cluster.tell("h0", orders(9, running=False, ledger=5))
            await until(lambda: cluster.beats["h0"].slot == 9)
            cluster.acknowledging = False
            agent.feed(["eth0: a line"])
            cluster.tell("h0", orders(2, running=False, ledger=renewed(5, 0)))
            await until(lambda: cluster.beats["h0"].slot == 2)
            cluster.acknowledging = True
            await until(lambda: cluster.found("eth0: a line"))

    uvloop.run(scenario())


def test_an_unrelated_ledger_is_told_the_fatal_record_by_an_agent_that_has_restarted(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("h0")
            cluster.tell("h0", orders(9, running=False, ledger=5))
            await until(lambda: cluster.beats["h0"].slot == 9)
            agent.feed([XID_79])
            await until(lambda: cluster.faults() and not agent.unacknowledged)
            agent.close()
            await cluster.start("h0")
            await until(lambda: cluster.beats["h0"].begun == 0)
            cluster.tell("h0", orders(2, running=False, ledger=6))
            await until(lambda: cluster.beats["h0"].slot == 2)
            assert cluster.beats["h0"].broken
            await until(lambda: [event.slot for event in cluster.faults()] == [9, 2])
            cluster.tell("h0", orders(3, running=False, ledger=6, released={"h0": 3}))
            await until(lambda: not cluster.beats["h0"].broken)

    uvloop.run(scenario())


@pytest.mark.parametrize("remembers", [True, False])
def test_a_spool_whose_emptying_was_lost_gives_a_new_ledger_no_old_record(tmp_path, remembers):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent, state = await cluster.start("h0"), tmp_path / "h0/state"
            cluster.tell("h0", orders(9, running=False, ledger=5))
            await until(lambda: cluster.beats["h0"].slot == 9)
            cluster.acknowledging = False
            agent.feed([XID_79])
            await until(lambda: agent.unacknowledged)
            on_disk = (state / "spool.log").read_bytes()
            cluster.tell("h0", orders(2, running=False, ledger=6))
            await until(lambda: cluster.beats["h0"].slot == 2)
            agent.close()
            (state / "spool.log").write_bytes(on_disk)
            if not remembers:  # as a full disk leaves it
                (state / "memory").unlink()
            agent = await cluster.start("h0")
            cluster.tell("h0", orders(3, running=False, ledger=6))
            await until(lambda: cluster.beats["h0"].slot == 3)
            cluster.acknowledging = True
            await until(lambda: not agent.unacknowledged)
            old = {cluster.ledgers[event.id] for event in cluster.faults() if event.slot == 9}
            assert old == (set() if remembers else {5})

    uvloop.run(scenario())


def test_an_agent_leaves_its_shared_memory_only_for_ranks(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            (await cluster.train())[0].close()
            assert (tmp_path / "h0" / "run").exists()
            successor = await cluster.start("h0")
            cluster.tell("h0", orders(2, running=False))
            await until(lambda: successor.idle)
            successor.close()
            assert not (tmp_path / "h0" / "run").exists()

    uvloop.run(scenario())


def test_a_stopped_rank_is_not_shown_waiting_for_its_peers(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            _, pids = await cluster.train()
            os.kill(pids[1], signal.SIGSTOP)

            def waiting():
                event = cluster.latest("h0")
                return event and [bool(position.pending) for position in event.snapshot.positions]

            await until(lambda: waiting() == [True, False])

    uvloop.run(scenario())


def test_a_command_that_cannot_run_is_a_fault_that_says_why(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            await cluster.start("h0", command=[str(tmp_path / "missing")])
            cluster.tell("h0", orders())
            await until(cluster.faults)
            assert "No such file or directory" in cluster.faults()[0].text

    uvloop.run(scenario())


@pytest.mark.parametrize("secure", [False, True], ids=["plain", "encrypted"])
def test_probes_tell_an_answer_from_a_dead_agent_and_a_dead_path(tmp_path, secure):
    async def scenario():
        async with cluster_in(tmp_path, secure) as cluster:
            blocked = set()
            await cluster.start("h0", seams=Seams(gate=lambda peer, _: peer.name not in blocked))
            target = await cluster.start("s0")
            target.feed([XID_79])
            with socket.socket(type=socket.SOCK_DGRAM) as sock:
                for junk in (b"", b"junk", os.urandom(2000)):
                    sock.sendto(junk, cluster.config.network.probe_address("s0"))

            def result_is(expected):
                cluster.tell("h0", Ask(relay=("s0",)))
                event = cluster.latest("h0")
                return event and [probe.result for probe in event.snapshot.probes] == [expected]

            await until(lambda: result_is("answered"))
            assert cluster.latest("h0").relayed[0].text == XID_79
            target.close()
            await until(lambda: result_is("refused"))
            blocked.add("s0")
            await until(lambda: result_is("silent"))

    uvloop.run(scenario())


def test_probes_beyond_loopback_need_credentials(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            cluster.config.network.addresses["h0"] = "h0.invalid"
            with pytest.raises(CredentialsError, match="not a loopback address"):
                await cluster.start("h0")

    uvloop.run(scenario())


def test_an_idle_host_is_as_healthy_as_its_check_says(tmp_path):
    async def scenario():
        check = ["test", "-e", str(tmp_path / "sound; true")]
        async with cluster_in(tmp_path, health_check=check, health_interval_s=0.05) as cluster:
            await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: cluster.beats["s0"].begun)
            assert not cluster.beats["s0"].healthy
            (tmp_path / "sound; true").touch()
            await until(lambda: cluster.beats["s0"].healthy)
            (tmp_path / "sound; true").unlink()
            await until(lambda: not cluster.beats["s0"].healthy)

    uvloop.run(scenario())


def test_closing_an_agent_leaves_no_descriptor_open(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            (await cluster.start("h1")).close()
            await until(lambda: not cluster.urgent.connections and not cluster.bulk.connections)
            before = psutil.Process().num_fds()
            agent, _ = await cluster.train()
            agent.close()
            await until(lambda: psutil.Process().num_fds() <= before)

    uvloop.run(scenario())


def test_a_fatal_line_is_bookmarked_by_the_time_that_it_is_heard_of(tmp_path, monkeypatch):
    monkeypatch.setattr("firstfault.agent.shell.host.BOOKMARK_S", 3600.0)

    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            kernel_log = tmp_path / "s0" / "kern.log"
            kernel_log.parent.mkdir()
            kernel_log.touch()
            agent = await cluster.start("s0")
            with kernel_log.open("a") as log:
                log.write(f"{XID_79}\n")
            await until(cluster.faults)
            assert agent._spool.bookmarks.cursors[str(kernel_log)].offset == len(XID_79) + 1

    uvloop.run(scenario())
