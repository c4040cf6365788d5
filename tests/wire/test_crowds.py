import asyncio
import socket
import struct
from contextlib import ExitStack
from itertools import product

import pytest
import uvloop

from firstfault.wire import network
from firstfault.wire.frames import OLDEST_VERSION, VERSION, Hello, frame
from firstfault.wire.network import Allowed, Network
from firstfault.wire.peers import Address, Peer
from tests.wire.test_network import Echo, issue


@pytest.mark.parametrize(
    ("crowd", "expected_s"), [(16, [3] * 7), (33_000, [3, 6, 12, 22, 22, 3, 6])]
)
def test_one_of_a_crowd_waits_ever_longer_for_a_machine_that_is_slow_to_answer(
    crowd, expected_s, monkeypatch
):
    """If all gave up and tried afresh, their tries alone would keep it that slow."""
    waits_s, errors = [], [TimeoutError] * 4 + [ConnectionRefusedError] + [TimeoutError] * 2

    def timeout(wait_s):
        waits_s.append(wait_s)
        raise errors[len(waits_s) - 1]

    async def scenario():
        ours = Network(Peer("host", "h0"), None)
        ours.crowd = crowd
        link = ours.link(Address("127.0.0.1", 1), Peer("coordinator", "c0"), int, print)
        while len(waits_s) < len(errors):
            await asyncio.sleep(0.001)
        link.close()

    monkeypatch.setattr(network, "LONGEST_RETRY_S", 0.02)
    monkeypatch.setattr(asyncio, "timeout", timeout)
    uvloop.run(scenario())
    assert waits_s == expected_s


def test_a_crowd_that_waits_at_a_listener_is_let_in_within_a_few_turns_of_its_loop():
    """A busy process may take a second over each turn."""
    hosts = [Peer("host", f"h{number}") for number in range(200)]

    async def scenario():
        listener = await Network(Peer("coordinator", "c0"), None).listen(
            Address("127.0.0.1", 0), {"host": Allowed(int)}, print
        )
        with ExitStack() as stack:
            stack.callback(listener.close)
            for host in hosts:
                caller = stack.enter_context(socket.create_connection(listener.address))
                caller.sendall(frame(Hello(VERSION, *host, OLDEST_VERSION)))
            for _ in range(len(hosts) // 10):
                await asyncio.sleep(0)
            return set(listener.connections)

    assert uvloop.run(scenario()) == set(hosts)


def test_callers_in_a_crowd_whose_handshakes_fail_are_no_error_and_keep_nobody_out(tmp_path):
    credentials, errors = issue(tmp_path / "credentials"), []

    async def scenario():
        asyncio.get_running_loop().set_exception_handler(lambda _, told: errors.append(told))
        echo = await Echo().start(credentials)
        for data, resets in product((b"", b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03"), (0, 1, 0)):
            with socket.create_connection(echo.address) as caller:
                caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
                caller.sendall(data)
        await echo.still_serves(credentials)
        echo.listener.close()

    uvloop.run(scenario())
    assert errors == []
