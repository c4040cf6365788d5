"""A front and the deciding process's end of it, over a real socket pair."""

import asyncio
import socket
import time
from contextlib import ExitStack, asynccontextmanager
from itertools import pairwise

import pytest
import uvloop
from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.coordinator import backlog, front
from firstfault.coordinator.calls import ToKeep
from firstfault.coordinator.front import HOSTS_FOR_ROUNDS, IDLE_ROUND_S, RUN_MESSAGES, Front
from firstfault.coordinator.front_links import FrontLinks
from firstfault.coordinator.machine import Machine
from firstfault.wire.frames import VERSION, Hello, frame
from firstfault.wire.limits import MAX_COORDINATOR_FRAME_BYTES, MAX_HOST_FRAME_BYTES
from firstfault.wire.members import Members
from firstfault.wire.messages import Ask, Heartbeat
from firstfault.wire.network import Network, bind
from firstfault.wire.peers import Address, Peer
from firstfault.wire.pipe import Pipe
from tests.store.batches import batch
from tests.wire.waiting import until

CONFIG = validate({"coordinator": [{"name": "c0"}]}, Config)
BEAT = Heartbeat(7, 0, 0, 0, (), True)


def untaken(repeats):
    return repeats.each()


class Site:
    slow_s = 0.0

    def __init__(self):
        self.taken, self.told, self.closed, self.lost, self.links = [], [], [], [], []
        self.kept = []
        self.sock = bind(Address("127.0.0.1", 0))
        self.front = Front(CONFIG, "c0", Machine(), lambda: None)
        self.keeper = Pipe(ToKeep, self.kept.append, lambda: None)
        self.fronts = FrontLinks(1, untaken, self.take, lambda: None, self.lost.append)

    def take(self, host, message):
        if message == Heartbeat(13, 0, 0, 0, (), True):
            raise KeyError("a bug")
        time.sleep(self.slow_s)
        self.taken.append((host, message))

    async def host(self, name):
        opened = asyncio.Event()
        link = Network(Peer("host", name), None).link(
            Address(*self.sock.getsockname()),
            Peer("coordinator", "c0"),
            Ask | Members,
            lambda message: self.told.append((name, message)),
            opened.set,
            lambda: self.closed.append(name),
        )
        self.links.append(link)
        await opened.wait()
        return link


@asynccontextmanager
async def running():
    site, (ours, theirs), (keepers, to_keeper) = Site(), socket.socketpair(), socket.socketpair()
    task = asyncio.create_task(site.front.run(site.sock, to_keeper, theirs))
    await asyncio.gather(site.fronts.open([ours]), site.keeper.open(keepers))
    yield site
    task.cancel()
    for link in site.links:
        link.close()


def test_a_message_for_many_hosts_reaches_each_of_them_once_and_nobody_else():
    async def scenario():
        async with running() as site:
            names = [f"h{index}" for index in range(150)]
            for name in names:
                (await site.host(name)).send(frame(BEAT))
            await until(lambda: len(site.taken) == len(names))
            site.fronts.tell(("absent", *names[1:]), plan := Ask(report=True))
            site.fronts.tell(("h0",), last := Ask())
            site.fronts.flush()
            await until(lambda: len(site.told) == len(names))
            assert dict(site.told) == {"h0": last} | dict.fromkeys(names[1:], plan)

    uvloop.run(scenario())


@pytest.mark.parametrize("hosts", [1, HOSTS_FOR_ROUNDS])
def test_a_front_says_that_it_has_read_so_far_only_once_it_has_passed_all_that_on(hosts):
    async def scenario():
        async with running() as site:
            links = [await site.host(f"h{index}") for index in range(hosts)]
            for link in links:
                link.send(frame(BEAT))
            await asyncio.sleep(0)
            await asyncio.sleep(0)  # they have now been written
            sent_s = time.monotonic()
            await until(lambda: site.fronts.read_to_s - IDLE_ROUND_S > sent_s)
            assert len(site.taken) == hosts

    uvloop.run(scenario())


def test_a_message_that_cannot_be_handled_costs_only_its_senders_connection():
    async def scenario():
        async with running() as site:
            good, bad = await site.host("h0"), await site.host("h1")
            bad.send(frame(Heartbeat(13, 0, 0, 0, (), True)))
            good.send(frame(BEAT) + frame(fault := batch(lane="urgent", role="hardware")))
            await until(lambda: site.closed and len(site.taken) == 2)
            assert (site.closed, site.taken) == (["h1"], [("h0", fault), ("h0", BEAT)])

    uvloop.run(scenario())


def test_a_deciding_process_that_is_behind_gets_each_hosts_latest_word_and_every_batch():
    beats = [Heartbeat(7, slot, 0, 0, (), True, code="x" * 50_000) for slot in range(200)]

    async def scenario():
        async with running() as site:
            numbers = range(1, len(beats) + 1)
            faults = [batch(n, host="h1", lane="urgent", role="hardware") for n in numbers]
            began_s = time.monotonic()
            # All in one turn of the loop, so that the other end reads nothing.
            for beat, fault in zip(beats, faults, strict=True):
                site.front._on_host("h0", beat)
                site.front._on_host("h1", fault)
            await until(lambda: site.fronts.read_to_s - IDLE_ROUND_S > began_s)
            heard = [message for host, message in site.taken if host == "h0"]
            assert heard[-1] == beats[-1] and len(heard) < len(beats) / 4
            assert [message for host, message in site.taken if host == "h1"] == faults

    uvloop.run(scenario())


def test_a_resend_goes_to_the_keeper_alone():
    async def scenario():
        async with running() as site:
            link, fault = await site.host("h0"), batch(lane="urgent", role="hardware")
            for sent in range(1, 4):
                link.send(frame(fault))
                await until(lambda sent=sent: len(site.kept) == sent)
            link.send(frame(BEAT))
            await until(lambda: ("h0", BEAT) in site.taken)
            assert site.kept == [ToKeep([fault], [])] * 3
            assert site.taken == [("h0", fault), ("h0", BEAT)]

    uvloop.run(scenario())


def test_the_keeper_is_told_of_a_batch_for_which_there_is_no_room(monkeypatch):
    monkeypatch.setattr(backlog, "MAX_BATCH_BYTES", 0)

    async def scenario():
        async with running() as site:
            (await site.host("h0")).send(frame(sent := batch(lane="urgent")))
            await until(lambda: site.kept)
            assert (site.kept, site.taken) == ([ToKeep([], [sent])], [])

    uvloop.run(scenario())


def test_in_rounds_a_repeat_is_passed_on_and_a_host_with_another_list_is_told_at_each():
    async def scenario():
        async with running() as site:
            link, *_ = [await site.host(f"h{index}") for index in range(HOSTS_FOR_ROUNDS)]
            ours, errors = Members(CONFIG.names), 0

            async def beat(listed, times):
                nonlocal errors
                for _ in range(times):
                    link.send(frame(sent := replace(BEAT, calm=1, listed=listed, errors=errors)))
                    errors += 1
                    await until(lambda sent=sent: ("h0", sent) in site.taken)
                site.fronts.tell(("h0",), Ask())
                site.fronts.flush()
                await until(lambda: ("h0", Ask()) in site.told)
                told, site.told = len(site.told) - 1, []
                return told

            assert await beat(ours.digest, 3) == 0
            site.fronts.announce(ours)
            await until(lambda: site.front._listed)
            assert await beat(ours.digest, 3) == 1
            assert await beat(ours.digest + 1, 3) == 3

    uvloop.run(scenario())


def test_a_flood_of_heartbeats_leaves_the_event_loop_free_for_the_ledger():
    async def scenario():
        async with running() as site:
            site.slow_s, turns = 0.0002, []
            for index in range(4000):
                site.front._on_host(f"h{index}", BEAT)
            while len(site.taken) < 4000:
                turns.append(len(site.taken))
                await asyncio.sleep(0)
            assert max(after - before for before, after in pairwise(turns)) <= RUN_MESSAGES

    uvloop.run(scenario())


def test_a_faults_record_goes_ahead_of_a_backlog_of_heartbeats():
    async def scenario():
        async with running() as site:
            for index in range(20_000):
                site.front._on_host(f"h{index}", BEAT)
            site.front._on_host("h0", fault := batch(lane="urgent", role="hardware"))
            await until(lambda: len(site.taken) > 20_000)
            assert site.taken[0] == ("h0", fault)

    uvloop.run(scenario())


def test_large_heartbeats_that_arrive_together_do_not_end_the_coordinator():
    large = Heartbeat(7, 0, 0, 0, (), True, code="x" * (MAX_HOST_FRAME_BYTES - 100))

    async def scenario():
        async with running() as site:
            for index in range(MAX_COORDINATOR_FRAME_BYTES // MAX_HOST_FRAME_BYTES + 1):
                site.front._on_host(f"h{index}", large)  # as if in one turn of the loop
            link = await site.host("other")
            await until(
                lambda: site.lost or (link.send(frame(BEAT)) and ("other", BEAT) in site.taken)
            )
            assert site.lost == []

    uvloop.run(scenario())


def test_a_front_that_works_in_rounds_accepts_all_that_wait_and_not_a_few_in_each(monkeypatch):
    monkeypatch.setattr(front, "ROUND_S", 1.0)

    async def scenario():
        async with running() as site:
            site.front._endpoint.hosts |= {f"other{n}": None for n in range(HOSTS_FOR_ROUNDS)}
            with ExitStack() as stack:
                for index in range(200):
                    caller = stack.enter_context(socket.create_connection(site.sock.getsockname()))
                    caller.sendall(
                        frame(Hello(VERSION, "host", f"h{index}", VERSION)) + frame(BEAT)
                    )
                await until(
                    lambda: len(site.taken) == 200
                )  # a few in each round take over a minute

    uvloop.run(scenario())
