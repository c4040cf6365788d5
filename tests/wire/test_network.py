import asyncio
import functools
import random
import shutil
import socket

import pytest
import uvloop

from firstfault import records
from firstfault.wire import tls
from firstfault.wire.credentials import write_credentials
from firstfault.wire.frames import LENGTH, OLDEST_VERSION, VERSION, Hello, frame
from firstfault.wire.limits import HOST_LIMITS
from firstfault.wire.network import Allowed, Network
from firstfault.wire.peers import Address, Peer
from tests.wire.waiting import until

C0, C1, H0, H1 = (
    Peer("coordinator", "c0"),
    Peer("coordinator", "c1"),
    Peer("host", "h0"),
    Peer("host", "h1"),
)
ANY_PORT = Address("127.0.0.1", 0)


def in_loop(test):
    return functools.wraps(test)(lambda *args, **kwargs: uvloop.run(test(*args, **kwargs)))


def issue(folder):
    write_credentials(folder, {"c0": "127.0.0.1", "c1": "localhost"}, ["h0", "h1"])
    return folder


@pytest.fixture
def secure(tmp_path):
    return issue(tmp_path / "credentials")


@pytest.fixture(params=["plain", "tls"])
def credentials(request, secure):
    return secure if request.param == "tls" else None


class Echo:
    async def start(self, credentials, address=ANY_PORT, limits=HOST_LIMITS, gate=None):
        self.network, self.heard = Network(C0, credentials, gate), []
        self.listener = await self.network.listen(
            address, {"host": Allowed(bytes, limits)}, self.echo
        )
        self.address = self.listener.address
        return self

    def echo(self, connection, message):
        self.heard.append((connection.peer, message))
        connection.send(frame(message))

    def link(self, me, credentials, expect=C0, **options):
        replies = []
        return Network(me, credentials).link(
            self.address, expect, bytes, replies.append, **options
        ), replies

    async def raw(self, credentials, holder=H1):
        context = tls.client_context(credentials, holder) if credentials else None
        return await asyncio.open_connection(*self.address, ssl=context)

    async def still_serves(self, credentials):
        link, replies = self.link(H0, credentials, backlog_bytes=100)
        link.send(frame(b"well"))
        await until(lambda: replies == [b"well"])
        link.close()


async def ends(reader):
    try:
        await reader.read()
    except OSError:
        return


@in_loop
async def test_frames_arrive_whole_however_they_are_cut(credentials):
    server = await Echo().start(credentials)
    _, writer = await server.raw(credentials)
    messages = [b"", b"a", b"b" * 300, b"c" * 100_000, b"d"]
    data = b"".join(map(frame, [Hello(VERSION, *H1), *messages]))
    for start, end in zip(
        cuts := [*range(400), 50_000, len(data) - 3], [*cuts[1:], None], strict=True
    ):
        writer.write(data[start:end])
        await asyncio.sleep(0.001)
    await until(lambda: server.heard == [(H1, message) for message in messages])


HELLO = frame(Hello(VERSION, *H1))


@pytest.mark.parametrize(
    "data",
    [
        b"GET / HTTP/1.1\r\n\r\n",
        frame(Hello(VERSION + 1, *H1)),
        frame(Hello(VERSION, "host", "../h1")),
        frame(Hello(VERSION, *C1)),
        HELLO + LENGTH.pack(HOST_LIMITS.frame_bytes + 1),
        HELLO + LENGTH.pack(0),
        HELLO + LENGTH.pack(3) + b"\xc1\xc1\xc1" + frame(b"after"),
        HELLO + frame({"another": "type"}),
        HELLO + LENGTH.pack(100_000) + b"\x91" * 100_000,
    ],
    ids=lambda data: str(len(data)),
)
@in_loop
async def test_a_bad_frame_ends_its_own_connection_and_no_other(credentials, data):
    server = await Echo().start(credentials)
    link, replies = server.link(H0, credentials, on_close=lambda: replies.append("closed"))
    await until(lambda: link.connected)
    reader, writer = await server.raw(credentials)
    writer.write(data)
    await ends(reader)
    link.send(frame(b"well"))
    await until(lambda: replies)
    assert (replies, server.heard, server.network.refusals) == ([b"well"], [(H0, b"well")], 1)


@in_loop
async def test_a_certificate_speaks_only_for_its_holder(secure):
    server = await Echo().start(secure)
    reader, writer = await server.raw(secure, holder=H1)
    writer.write(frame(Hello(VERSION, *H0)) + frame(b"as h0"))
    await ends(reader)
    assert (server.heard, server.network.refusals) == ([], 1)


@in_loop
async def test_a_stranger_is_not_heard(secure, tmp_path):
    server, foreign = await Echo().start(secure), issue(tmp_path / "foreign")
    shutil.copy(tls.authority_path(secure), foreign)
    for credentials in (None, foreign):
        reader, writer = await server.raw(credentials)
        writer.write(HELLO + frame(b"stranger"))
        await ends(reader)
    await server.still_serves(secure)
    assert server.heard == [(H0, b"well")]


@in_loop
async def test_a_link_sends_nothing_to_the_wrong_party(secure, tmp_path):
    server = await Echo().start(secure)
    for credentials, expect, trouble in [
        (secure, C1, "coordinator c0 answered"),
        (issue(tmp_path / "foreign"), C0, "not trusted"),
    ]:
        link, _ = server.link(H0, credentials, expect, backlog_bytes=100)
        link.send(frame(b"secret"))
        await until(lambda link=link, trouble=trouble: trouble in link.trouble)
        link.close()
    assert server.heard == []


@in_loop
async def test_beyond_loopback_credentials_are_required(monkeypatch):
    monkeypatch.setattr("firstfault.wire.network.bind", None)
    monkeypatch.setattr("firstfault.wire.network.PeerLink", None)
    network = Network(H0, None)
    with pytest.raises(tls.CredentialsError, match="not a loopback address"):
        network.link(Address("c0.invalid", 7400), C0, bytes, print)
    with pytest.raises(tls.CredentialsError, match="not a loopback address"):
        await network.listen(Address("h0.invalid", 0), {}, print)


@in_loop
async def test_a_link_comes_back_and_its_backlog_is_bounded(credentials):
    server = await Echo().start(credentials)
    link, replies = server.link(H0, credentials, backlog_bytes=20)
    await until(lambda: link.connected)
    server.listener.close()
    await until(lambda: not link.connected)
    assert [link.send(frame(message)) for message in (b"kept", b"x" * 10)] == [True, False]
    await Echo().start(credentials, server.address)
    await until(lambda: replies == [b"kept"])


@in_loop
async def test_a_link_that_retries_draws_nothing_from_the_programs_random():
    server, before = await Echo().start(None), random.getstate()
    link, _ = server.link(H0, None)
    await until(lambda: link.connected)
    server.listener.close()
    await until(lambda: not link.connected)
    await Echo().start(None, server.address)
    await until(lambda: link.connected)
    assert random.getstate() == before


@in_loop
async def test_a_peer_that_stops_reading_costs_a_bounded_queue(credentials):
    server = await Echo().start(credentials)
    reader, writer = await server.raw(credentials)
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    writer.write(HELLO)
    await until(lambda: server.listener.to(H1))
    connection, data, accepted = server.listener.to(H1), frame(bytes(1 << 16)), 0
    for _ in range(1000):
        accepted += connection.send(data)
        await asyncio.sleep(0)
    assert accepted < 250  # the kernel's buffers take a few MiB
    await server.still_serves(credentials)
    await reader.readexactly(len(frame(Hello(VERSION, *C0, OLDEST_VERSION))) + accepted * len(data))
    await until(lambda: connection.writable)


@in_loop
async def test_a_flood_is_slowed_and_others_are_served(credentials):
    server = await Echo().start(credentials, limits=HOST_LIMITS._replace(frames_per_s=10))
    _, writer = await server.raw(credentials)
    writer.write(HELLO + frame(b"flood") * 5000)  # some minutes' worth
    await until(lambda: len(server.heard) > 100)
    writer.write(frame(b"later"))
    await server.still_serves(credentials)
    assert (H1, b"later") not in server.heard


@in_loop
async def test_a_peers_oldest_connection_gives_way():
    server = await Echo().start(None, limits=HOST_LIMITS._replace(connections=1))
    (reader, first), (_, second) = await server.raw(None), await server.raw(None)
    first.write(HELLO)
    await until(lambda: server.listener.to(H1))
    second.write(HELLO + frame(b"newest"))
    await ends(reader)
    assert server.heard == [(H1, b"newest")]


@in_loop
async def test_a_gate_drops_messages_one_way():
    server = await Echo().start(None, gate=lambda peer, outbound: peer == H0 or not outbound)
    link, replies = server.link(H1, None, backlog_bytes=100)
    link.send(frame(b"in"))
    await until(lambda: server.heard)
    await server.still_serves(None)
    assert replies == []


def test_credentials_are_private_and_only_ever_added_to(secure):
    before = {path: path.read_bytes() for path in secure.rglob("*.*")}
    write_credentials(secure, {"c0": "127.0.0.1"}, ["h0", "h2"])
    assert all(path.read_bytes() == data for path, data in before.items())
    assert set(secure.rglob("*.*")) - set(before) == {secure / "host/h2.pem"}
    assert [path.name for path in secure.rglob("*.*") if path.stat().st_mode & 0o077] in (
        ["ca.pem"],
        [],
    )
    assert list(map(len, tls.probe_keys(secure))) == [32]
    with pytest.raises(tls.CredentialsError, match="cannot be the name"):
        write_credentials(secure, {}, ["../h3"])


@pytest.mark.parametrize(("frames", "newest_record"), [(5, 6), (6, 7)])
def test_a_release_that_would_stop_at_our_records_is_no_peer(frames, newest_record):
    assert newest_record < records.FORMAT
    with pytest.raises(ValueError, match="upgrade c1"):
        Hello(frames, *C1, frames).check_version()
