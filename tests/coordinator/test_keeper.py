"""An urgent batch's ack waits for no deciding process, and every decider still gets the batch."""

import os
import random
import ssl
from collections import defaultdict, deque
from contextlib import suppress

import httpx
import msgspec
import psutil
import pytest
import uvloop

from firstfault import records
from firstfault.agent.core.contract import Acknowledged
from firstfault.agent.core.outbox import Outbox
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.backlog import HARDWARE_BYTES, MAX_BATCH_BYTES
from firstfault.coordinator.core import CoordinatorCore
from firstfault.coordinator.keeping import Covered, KeeperCore, KeeperLink, ToKeeper
from firstfault.effects import Send
from firstfault.evidence.batch import seal
from firstfault.evidence.events import Event, Fault
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.holdings import Holdings
from firstfault.store.messages import LoadPage, Store
from firstfault.wire.messages import Ack, Heartbeat, Orders
from tests.coordinator.test_shell import HOSTS, JOB, Host, stored
from tests.ledger import test_coordinator_core as pure
from tests.store.batches import batch
from tests.wire.waiting import until


class Site(pure.Site):
    """Each keeper hears of its deciding process only while it is not `deaf`."""

    def __init__(self):
        self.keepers, self.pipes, self.deaf = {}, defaultdict(deque), set()
        self.effects = []
        self.outbox = Outbox(pure.NAMES, 1.0, 1 << 20, self.effects)
        super().__init__()

    def start(self, *names):
        for name in names:
            self.keepers[name] = KeeperCore(Holdings.of(self.batches[name]))
            self.pipes[name].clear()
            self.cores[name] = CoordinatorCore(
                name, pure.NAMES, pure.JOB, self.now, nonce=next(self._order),
                log=self.logs[name], urgent=self.batches[name], has_keeper=True,
            )  # fmt: skip
            self.call(name, "tick")

    def send(self, sent, *names):
        self.outbox.submit(sent, self.now_s, first=True)
        for name in names:
            self._kept(name, self.keepers[name].store.on_batch(sent.host, sent))
            self.call(name, "on_host", sent.host, sent)

    @property
    def acknowledged(self):
        return [each.batch for each in self.effects if isinstance(each, Acknowledged)]

    def _run_until(self, end_s):
        for name, core in self.cores.items():
            self._carry_out(name, core, core.to_keeper())
            self._kept(name, self.keepers[name].store.tick(self.now))
        super()._run_until(end_s)

    def _carry_out(self, name, core, effect):
        if not isinstance(effect, ToKeeper):
            super()._carry_out(name, core, effect)
        elif self.cores[name] is core:
            self.pipes[name].append(msgspec.msgpack.encode(effect))
            while self.pipes[name] and name not in self.deaf:
                keeper = self.keepers[name]
                told = msgspec.msgpack.decode(self.pipes[name].popleft(), type=ToKeeper)
                self._kept(name, keeper.follow(told.standing))
                if told.errand is not None:
                    self._kept(name, keeper.on_errand(told.party, told.errand, self.now))

    def _kept(self, name, effects):
        keeper = self.keepers[name]
        for effect in (*effects, *keeper.covered()):
            self._later(
                lambda effect=effect: self.keepers[name] is keeper and self._do(name, effect)
            )

    def _do(self, name, effect):
        store = self.keepers[name].store
        match effect:
            case Store():
                self.batches[name] += effect.batches
                self._kept(name, store.on_stored(True))
            case LoadPage():
                self._kept(name, store.on_loaded(effect, self.batches[name], None))
            case Covered():
                self.call(name, "on_covered", effect)
            case Send(message=Ack()):
                self.outbox.on_ack(name, effect.message, self.now_s)
            case Send():
                self._deliver(name, effect.to, effect.message)


@pytest.mark.parametrize("seed", range(20))
def test_a_keeper_that_hears_late_of_a_lost_disk_leaves_no_acknowledged_batch_in_a_minority(seed):
    site, draw, seq = Site(), random.Random(seed), 0
    for _ in range(6):
        lost, late, _ = draw.sample(pure.NAMES, 3)
        sent = [batch(seq := seq + 1, lane="urgent") for _ in range(10)]
        for each in sent:
            site.send(each, lost)
        site._run_until(site.now_s + 0.01)
        site.wipe(lost)
        site.start(lost)
        site.deaf = {late}
        while sent or not site.cores[lost].caught_up:
            if sent:
                site._kept(late, site.keepers[late].store.on_batch("h0", sent.pop()))
            site.deaf = site.deaf if draw.random() < 0.8 else set()
            site.run(0.1)
            assert site.now_s < 200
            for each in site.acknowledged if site.cores[lost].caught_up else ():
                assert sum(each in held for held in site.batches.values()) >= 2
        site.deaf = set()
        site.run(1)
    assert site.acknowledged


def test_a_record_that_one_keeper_alone_was_sent_reaches_every_decider_once():
    site, shown = Site(), defaultdict(list)
    for name, core in site.cores.items():
        core.decider.on_batch = lambda sent, *_, name=name: shown[name].append(sent) or []
    site.send(sent := batch(lane="urgent"), "c1")
    site.run(10)
    site.send(sent, *pure.NAMES)
    site.run(1)
    assert shown == {name: [sent] for name in pure.NAMES} == site.batches


def test_a_stream_that_has_expired_is_shown_again():
    link, post = KeeperLink(Holdings()), batch(lane="urgent")
    assert link.unseen([post]) == [post] and not link.unseen([post])
    link.on_expired(Holdings.of([post]).inventory())
    assert link.unseen([post]) == [post]


async def begin(hosts):
    def has_begun():
        for host in hosts:
            host.send(Heartbeat(7, 0, 0, 0, (), True), "urgent")
        told = {name for name, m in hosts[0].heard if isinstance(m, Orders) and m.job}
        return told == set(hosts[0].config.names)

    await until(has_begun)
    return next(m for _, m in hosts[0].heard if isinstance(m, Orders) and m.job)


def names_the_host(cluster, name, host):
    credentials = cluster.config.credentials
    address = str(cluster.config.coordinator(name).api_address)
    client = Client([address], credentials, read_tokens(credentials)["reader"])
    with suppress(Rejected, Unreachable):
        rulings = (e.record for e in client.entries(0) if isinstance(e.record, records.Ruling))
        return any(host in each.verdict.hosts for each in rulings)


@pytest.mark.processes
@pytest.mark.parametrize("then", ["resumed", "restarted"])
@pytest.mark.parametrize(("coordinators", "flood"), [(3, False), (1, True)])
def test_acks_come_while_every_decider_is_stopped_and_it_reads_all_later(
    tmp_path, coordinators, flood, then
):
    """A flood leaves the front no room for the record, and a lone coordinator has no other copy."""

    async def deliver(host, sent):
        await until(lambda: all(host.links[name, "urgent"].writable for name in names))
        host.send(sent, "urgent")
        await until(lambda: host.holders(sent) == set(names))

    async def scenario():
        hosts = [Host(cluster, name) for name in HOSTS]
        orders = await begin(hosts)
        await hosts[0].deliver(first := batch(lane="urgent"))
        deciders, sent = [cluster.processes(name)[0] for name in names], [first]
        for process in deciders:
            process.suspend()
        await until(lambda: all(each.status() == psutil.STATUS_STOPPED for each in deciders))
        size_bytes = 1 << 20
        for seq in range(2, 2 + flood * (MAX_BATCH_BYTES + 2 * HARDWARE_BYTES) // size_bytes):
            text = os.urandom(size_bytes).hex()
            sent.append(batch(seq, lane="urgent", role="hardware", text=text))
            await deliver(hosts[0], sent[-1])
        head = "h1", 7, "urgent", 1, 1, 0, 0, 0, orders.slot
        sent.append(
            seal([Event(*head, "hardware", "gpu_off_bus", "Xid 79", fault=Fault("device"))])
        )
        await deliver(hosts[1], sent[-1])
        for name, process in zip(names, deciders, strict=True):
            process.resume() if then == "resumed" else cluster.kill(name)
        if then == "restarted":
            cluster.start()
        beat = Heartbeat(7, orders.slot, orders.begun, 0, (), True, ledger=orders.ledger)

        def is_named():
            for host in hosts:
                host.send(msgspec.structs.replace(beat, mark=orders.mark), "urgent")
            return all(names_the_host(cluster, name, "h1") for name in names)

        await until(is_named)
        assert all(stored(cluster, name) == sent for name in names)

    with LocalCluster(tmp_path, coordinators, 1, HOSTS, JOB) as cluster:
        names = cluster.config.names
        cluster.start()
        uvloop.run(scenario())


class NoAck(Exception):
    pass


@pytest.mark.processes
@pytest.mark.xfail(strict=True, raises=NoAck, reason="a post travels by the deciding process")
def test_a_monitors_fatal_record_is_acknowledged_while_every_decider_is_stopped(tmp_path):
    def is_acknowledged(host):
        line = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
        with suppress(httpx.TransportError):
            return api.post("/events", json={"host": host, "id": host, "lines": [line]}).is_success

    async def scenario():
        await begin([Host(cluster, name) for name in HOSTS])
        await until(lambda: is_acknowledged("h0"))
        (decider := cluster.processes("c0")[0]).suspend()
        await until(lambda: decider.status() == psutil.STATUS_STOPPED)
        if not is_acknowledged("h1"):
            raise NoAck

    with LocalCluster(tmp_path, 1, 1, HOSTS, JOB) as cluster:
        credentials = cluster.config.credentials
        token = (credentials / "tokens/operator.token").read_text().strip()
        with httpx.Client(
            base_url=f"https://{cluster.config.coordinator('c0').api_address}/v1",
            verify=ssl.create_default_context(cafile=credentials / "ca.pem"),
            headers={"Authorization": f"Bearer {token}"},
            trust_env=False,
        ) as api:
            cluster.start()
            uvloop.run(scenario())
