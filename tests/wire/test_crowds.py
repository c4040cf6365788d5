import asyncio

import pytest
import uvloop

from firstfault.wire import network
from firstfault.wire.network import Network
from firstfault.wire.peers import Address, Peer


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
