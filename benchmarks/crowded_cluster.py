"""Real coordinators, over TLS, through a dead rack, the loss of two of them, a hang and a stall.

    python -m benchmarks.crowded_cluster FOLDER --hosts 16384

The hosts are `light_hosts`, each with its own urgent connection to every coordinator. With too few
cores the coordinators fall behind. They may then be late, but the run fails if any verdict or
sit-out is wrong, or one is missing. The stall is a wait for storage on every rank.
"""

import argparse
import asyncio
import gc
import multiprocessing
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from math import inf
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from benchmarks.light_hosts import RESYNC_S, STAGES, STEP_S, Crowd, Trouble, job_of
from firstfault import records
from firstfault.config.cluster import Config
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.process import allow_many_files
from firstfault.job import hostlist
from firstfault.job.spec import Job, Timing, slack_for
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.wire.frames import frame
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack, Ask, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

COORDINATORS, FRONTS = 5, 4
HOSTS_PER_DRIVER = 3300  # so that its connections fit a limit of 20,000 descriptors
CONNECTING_HOSTS = 16  # at a time
SLOT_S, PATIENCE_S = 0.02, 180.0
NICENESS = 5  # of coordinators, so that it is they who fall behind, and not the hosts
TOLD = Ack | Ask | Orders | Members

_forking = multiprocessing.get_context("fork")


async def drive(job: Job, names: tuple[str, ...], config: Config, control: Connection) -> None:
    crowd, links = Crowd(job, names, time.monotonic(), time.time_ns()), {}
    crowd.stepped_at_s = control.recv()

    def hear(name: str, message: object) -> None:
        if isinstance(message, Orders | Ask):
            crowd.hear(name, message, time.monotonic())

    for number, name in enumerate(names):
        network, on_message = Network(Peer("host", name), config.credentials), partial(hear, name)
        links[name] = [
            network.link(to.urgent_address(name), Peer("coordinator", to.name), TOLD, on_message)
            for to in config.coordinators
        ]
        while number % CONNECTING_HOSTS == 0 and not all(each.connected for each in links[name]):
            await asyncio.sleep(0.002)
    gc.freeze()
    gc.disable()
    control.send(None)
    await asyncio.to_thread(control.recv)  # all drivers are connected
    while True:
        while control.poll():
            if isinstance(word := control.recv(), Trouble):
                crowd.troubles.append(word)
            else:  # which coordinator's links to tell of
                control.send(all(each[word].connected for each in links.values()))
        for name, message in crowd.say(time.monotonic()):
            data = frame(message)
            for link in links[name]:
                link.send(data)
        await asyncio.sleep(SLOT_S)


class Watch:
    def __init__(self, cluster: LocalCluster, drivers: list[Connection]) -> None:
        self.cluster, self.drivers, self.problems = cluster, drivers, list[str]()
        credentials = cluster.folder / "credentials"
        token, tables = read_tokens(credentials)["reader"], cluster.config.coordinators
        self.clients = {
            each.name: Client([str(each.api_address)], credentials, token) for each in tables
        }
        self.entries: list[records.Entry] = []

    def wait_for(self, what: str, found: Callable[[], object]) -> float:
        began_s = time.monotonic()
        while time.monotonic() < began_s + PATIENCE_S:
            with suppress(Rejected, Unreachable):
                if found():
                    return time.monotonic() - began_s
            time.sleep(0.5)
        self.problems.append(f"{what}: not within {PATIENCE_S:.0f} s")
        return inf

    def recorded(self, kind: type, since: int = 0) -> list[records.Entry]:
        self.entries += self.clients["c4"].entries(len(self.entries))
        return [entry for entry in self.entries[since:] if isinstance(entry.record, kind)]

    def cpu_s(self) -> tuple[float, float]:
        """Of one coordinator's deciding process, and of its fronts."""
        used_s = [sum(each.cpu_times()[:2]) for each in self.cluster.processes("c4")]
        return used_s[0], sum(used_s[1 : 1 + FRONTS])

    @contextmanager
    def phase(self, title: str) -> Iterator[list[str]]:
        began_s, before_s, notes = time.monotonic(), self.cpu_s(), list[str]()
        yield notes
        for_s = time.monotonic() - began_s
        deciding, fronts = (
            (s - earlier_s) / for_s for s, earlier_s in zip(self.cpu_s(), before_s, strict=True)
        )
        notes.append(
            f"{deciding:.2f} core deciding and {fronts:.2f} in its fronts, over {for_s:.0f} s"
        )
        with suppress(Rejected, Unreachable):
            notes += (text for text in self.clients["c4"].status().attention if "behind" in text)
        print(f"{title}: {'; '.join(notes)}", flush=True)

    def suffer(self, title: str, kind: str, hosts: tuple[str, ...]) -> None:
        with self.phase(title) as notes:
            since, from_s, from_ns = len(self.entries), time.monotonic(), time.time_ns()
            for driver in self.drivers:
                driver.send(Trouble(kind, frozenset(hosts), from_s))
            for what, sought in (("sits out", records.SitOut), ("is named", records.Ruling)):
                if self.wait_for(f"{title} {what}", partial(self.recorded, sought, since)) < inf:
                    after_s = (self.recorded(sought, since)[0].wall_ns - from_ns) / 1e9
                    notes.append(f"{what} after {after_s:.1f} s")

    def has_heard_all(self, name: str, but: tuple[str, ...]) -> bool:
        """A host that waits to be greeted is not shown as unheard, so the hosts are asked too."""
        for driver in self.drivers:
            driver.send(list(self.clients).index(name))
        if not min([driver.recv() for driver in self.drivers]):
            return False
        status = self.clients[name].status()
        is_behind = any("behind" in text for text in status.attention)
        return status.step > 0 and set(status.unheard) == set(but) and not is_behind

    def judge(self, faulty: set[str]) -> None:
        named = [each.record.verdict for each in self.recorded(records.Ruling)]
        out = [host for each in self.recorded(records.SitOut) for host in each.record.hosts]
        self.problems += (f"{host} is sound, and sat out" for host in out if host not in faulty)
        self.problems += (
            f"a false verdict: {verdict.findings[0].summary}"
            for verdict in named
            if not (verdict.hosts and faulty.issuperset(verdict.hosts))
        )


def play(watch: Watch, job: Job) -> None:
    rack, hung = job.hosts[STAGES : 2 * STAGES], job.hosts[3 * STAGES + 5]

    def has_begun() -> bool:
        healed = watch.recorded(records.Healed)
        return sum(len(each.record.replicas) for each in healed) >= job.dp

    print(f"the job trains after {watch.wait_for('the start', has_begun):.0f} s", flush=True)
    with watch.phase("calm"):
        time.sleep(STEP_S)
    watch.suffer("a dead rack", "dead", rack)
    with watch.phase("two coordinators are lost") as notes:
        for name in ("c0", "c1"):
            watch.cluster.kill(name)
        time.sleep(5.0)
        start(watch.cluster, "c0", "c1")
        heard_s = watch.wait_for("greeting", partial(watch.has_heard_all, "c0", rack))
        notes.append(f"one has heard every host {heard_s:.1f} s after its start")
    watch.suffer("a hang", "hangs", (hung,))
    with watch.phase("until both have their plans"):
        watch.wait_for("the plans", lambda: len(watch.recorded(records.Replan)) >= 2)
    watch.judge({*rack, hung})
    for driver in watch.drivers:
        driver.send(Trouble("reads", frozenset(), time.monotonic()))
    with watch.phase("a stall"):
        time.sleep(30.0)


def start(cluster: LocalCluster, *names: str) -> None:
    cluster.start(*names)
    for name in names:
        cluster.processes(name)[0].nice(NICENESS)  # before it forks


def site_of(
    stack: ExitStack, folder: Path, hosts: int, coordinators: int, fronts: int
) -> tuple[Watch, Job]:
    """Returns once every host is connected."""
    job = job_of(hosts, 3 * STAGES, Timing(STEP_S, 600.0, RESYNC_S, slack_for(hosts)))
    names = job.hosts + job.spares
    members = {"hosts": hostlist.compress(job.hosts), "spares": hostlist.compress(job.spares)}
    tables = {
        "job": {"tp": job.tp, "pp": job.pp, "dp": job.dp, "elastic": True} | members,
        "timing": {"step_s": STEP_S, "collective_timeout_s": 600.0, "resync_s": RESYNC_S},
    }
    folder.mkdir(parents=True)
    cluster = stack.enter_context(LocalCluster(folder, coordinators, fronts, names, tables))
    start(cluster, *cluster.config.names)
    drivers, count, born_s = [], -(-len(names) // HOSTS_PER_DRIVER), time.monotonic()
    for index in range(count):
        ours, theirs = _forking.Pipe()
        share = partial(drive, job, names[index::count], cluster.config, theirs)
        process = _forking.Process(target=lambda share=share: uvloop.run(share()))
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        ours.send(born_s)
        drivers.append(ours)
    for driver in drivers:
        driver.recv()
    for driver in drivers:
        driver.send(None)
    return Watch(cluster, drivers), job


def main(folder: Path, hosts: int) -> None:
    allow_many_files()
    with ExitStack() as stack:
        watch, job = site_of(stack, folder, hosts, COORDINATORS, FRONTS)
        play(watch, job)
    if watch.problems:
        raise SystemExit("\n".join(watch.problems))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="It must not exist yet.")
    parser.add_argument("--hosts", type=int, default=16_384)
    main(**vars(parser.parse_args()))
