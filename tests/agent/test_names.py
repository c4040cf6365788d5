"""Hosts that go by name are still reached when the name servers fail."""

import asyncio
import os
import socket
import threading

import pytest
import uvloop

from firstfault.agent.shell.setup import Seams
from firstfault.observe.addresses import addresses_for
from firstfault.rank import run_folder
from firstfault.wire import addresses
from firstfault.wire.addresses import AddressBook
from firstfault.wire.messages import Ask
from tests.agent.driver import orders
from tests.agent.test_host import cluster_in
from tests.wire.waiting import until

FAILS, DENIED = socket.EAI_AGAIN, socket.EAI_NONAME


@pytest.fixture
def records(monkeypatch):
    """A name service. A record is an address, an error, or an event that the answer waits for."""
    table, plain = {}, socket.getaddrinfo

    def look_up(name, *more, **options):
        if not name.endswith(".test"):
            return plain(name, *more, **options)
        if isinstance(table.get(name), threading.Event):
            table[name].wait(60)
        if not isinstance(found := table.get(name, FAILS), str):
            raise socket.gaierror(found if isinstance(found, int) else FAILS, "no answer")
        return [(0, 0, 0, "", (found, 0))]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    monkeypatch.setattr(addresses, "FRESH_S", 0.0)
    monkeypatch.setattr(addresses, "RETRY_S", 0.0)
    return table


def after_a_look_up(book, name):
    for _ in range(2):  # one may have been under way already
        book.refresh(name).result()
    return book.peek(name)


def test_an_address_is_kept_through_failures_and_replaced_by_a_new_one(records):
    book = AddressBook()
    for record, kept in [
        ("10.0.0.1",) * 2,
        (FAILS, "10.0.0.1"),
        (DENIED, "10.0.0.1"),
        ("10.0.0.2",) * 2,
    ]:
        records["a.test"] = record
        assert after_a_look_up(book, "a.test") == kept


def test_only_a_name_that_has_long_been_denied_is_forgotten(records, monkeypatch):
    monkeypatch.setattr(addresses, "DENIED_KEPT_S", 0.0)
    book = AddressBook()
    for record, kept in [("10.0.0.1",) * 2, (FAILS, "10.0.0.1"), (DENIED, None)]:
        records["a.test"] = record
        assert after_a_look_up(book, "a.test") == kept
    with pytest.raises(OSError, match=r"a\.test: no answer"):
        book.resolve("a.test")


def test_a_silent_server_holds_up_nothing_that_has_an_address(records):
    book, records["a.test"], answer = AddressBook(), "10.0.0.1", threading.Event()
    after_a_look_up(book, "a.test")
    records["a.test"] = answer
    assert book.resolve("a.test") == "10.0.0.1"
    assert not book.refresh("a.test").done()
    answer.set()


@pytest.mark.parametrize(
    ("record", "used"), [("10.0.0.2", "a.test"), (DENIED, "a.test"), (FAILS, "10.0.0.1")]
)
def test_ranks_meet_at_a_kept_address_only_while_the_servers_fail(tmp_path, records, record, used):
    (kept := tmp_path / "kept").write_text('{"a.test": "10.0.0.1"}')
    records["a.test"] = record
    assert AddressBook(kept).stand_in_for("a.test") == used


def test_a_hosts_own_word_serves_only_while_look_ups_do_not(records):
    book, records["a.test"] = AddressBook(), "10.0.0.1"
    after_a_look_up(book, "a.test")
    book.suggest("a.test", "10.0.0.9")
    assert book.peek("a.test") == "10.0.0.1"
    records["a.test"] = FAILS
    after_a_look_up(book, "a.test")
    book.suggest("a.test", "not an address")
    book.suggest("a.test", "10.0.0.9")
    assert book.peek("a.test") == "10.0.0.9"


def by_name(cluster, records, *hosts):
    network = cluster.config.network
    for host in hosts:
        network.addresses[host] = f"{host}.test:{network.probe_address(host).port}"
        records[f"{host}.test"] = "127.0.0.3"


def probed(cluster, *hosts):
    cluster.tell("h0", Ask(probe=hosts))
    return {probe.host: probe.result for probe in cluster.beats["h0"].probes}


def test_a_host_that_has_a_new_address_is_found_there(tmp_path, records):
    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            by_name(cluster, records, "h1")
            await cluster.start("h0")
            await cluster.start("h1")
            records["h1.test"] = "127.0.0.9"
            await until(lambda: probed(cluster, "h1") == {"h1": "refused"})
            records["h1.test"] = "127.0.0.3"
            await until(lambda: probed(cluster, "h1") == {"h1": "answered"})

    uvloop.run(scenario())


def test_a_probe_that_was_never_sent_is_no_silence(tmp_path, records):
    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            by_name(cluster, records, "h1")
            records.clear()
            await cluster.start("h0", seams=Seams(gate=lambda peer, _: peer.name != "s0"))
            await until(lambda: probed(cluster, "h1", "s0").get("s0") == "silent")
            assert probed(cluster, "h1", "s0") == {"s0": "silent"}

    uvloop.run(scenario())


def test_a_partner_is_looked_up_before_any_fault_and_its_ranks_get_the_address(tmp_path, records):
    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            by_name(cluster, records, "h0", "h1")
            await cluster.start("h0", ["sleep", "60"])
            cluster.tell("h0", orders())
            kept = tmp_path / "h0/run" / run_folder.ADDRESSES
            await until(lambda: kept.exists() and "h1.test" in kept.read_text())
            records.clear()
            assert AddressBook(kept).resolve("h1.test") == "127.0.0.3"
            await until(lambda: probed(cluster, "h1") == {"h1": "refused"})

    uvloop.run(scenario())


def test_a_witness_gets_from_the_coordinator_what_it_cannot_look_up(tmp_path, records, monkeypatch):
    """The other host has never looked the witness up either, and must still answer it."""
    monkeypatch.setattr("firstfault.agent.shell.names.is_loopback", lambda _: False)

    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            hear = cluster.urgent.deliver

            def answer(connection, message):
                hear(connection, message)
                if getattr(message, "unresolved", ()):
                    told = Ask(addresses=addresses_for(message, cluster.beats))
                    asyncio.get_running_loop().call_soon(cluster.tell, connection.peer.name, told)

            cluster.urgent.deliver = answer
            by_name(cluster, records, "h0", "s0")
            await cluster.start("h0")
            await cluster.start("s0")
            records.clear()
            await until(lambda: probed(cluster, "s0") == {"s0": "answered"})

    uvloop.run(scenario())


@pytest.mark.parametrize(("record", "bound"), [("127.0.0.4", "127.0.0.4"), (FAILS, "127.0.0.3")])
def test_a_new_agent_listens_where_its_name_now_leads_or_else_where_it_led(
    tmp_path, records, record, bound
):
    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            by_name(cluster, records, "h0")
            (tmp_path / "h0/run").mkdir(parents=True)
            (tmp_path / "h0/run" / run_folder.ADDRESSES).write_text('{"h0.test": "127.0.0.3"}')
            records["h0.test"] = record
            agent = await cluster.start("h0")
            with socket.socket(fileno=os.dup(agent.probe_descriptor)) as probes:
                assert probes.getsockname()[0] == bound

    uvloop.run(scenario())
