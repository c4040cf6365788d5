"""A handshake tells a host that is gone from one whose agent has only stalled."""

import asyncio
import socket
import time
from errno import EADDRINUSE
from unittest.mock import Mock

import uvloop

from firstfault.agent.core.handshakes import Handshaker
from firstfault.agent.shell.datagrams import HANDSHAKE_WAIT_S, ProbeSocket
from firstfault.agent.shell.names import Names
from firstfault.config.cluster import Config
from firstfault.config.loading import validate
from firstfault.job.spec import CAUTIOUS_TIMING


def handshake_until(end_s, answering, stalled_s=0.0):
    out = []
    handshaker, now_s = Handshaker(out), 0.0
    handshaker.timing = CAUTIOUS_TIMING
    for host in ("control", "target"):
        handshaker.ask(host, now_s)
    while now_s <= end_s:
        handshaker.tick(now_s)
        for handshake in out:
            if handshake.to in answering:
                handshaker.on_answer(handshake.to, now_s)
        out.clear()
        now_s, stalled_s = handshaker.wake_at + stalled_s, 0.0
    return handshaker.unanswered


def test_a_host_is_unanswered_after_three_quarters_of_a_second():
    assert handshake_until(0.7, {"control"}) == ()
    assert handshake_until(0.75, {"control"}) == ("target",)
    assert handshake_until(3.0, {"control", "target"}) == ()


def test_nothing_is_told_where_no_handshake_is_answered():
    assert handshake_until(3.0, set()) == ()


def test_the_time_for_which_the_probing_agent_stalls_does_not_count():
    assert handshake_until(2.5, {"control"}, stalled_s=2.0) == ()


def test_a_real_kernel_answers_with_no_agent_and_a_dropped_handshake_is_no_answer(tmp_path):
    async def main():
        with socket.socket() as own, socket.socket() as bare, socket.socket() as full:
            addresses = {}
            for name, sock in {"own": own, "bare": bare, "full": full}.items():
                sock.bind(("127.0.0.1", 0))
                addresses[name] = f"127.0.0.1:{sock.getsockname()[1]}"
            full.listen(0)  # once its queue is full, Linux drops what comes
            with socket.create_connection(full.getsockname()):
                tables = {
                    "coordinator": [{"name": "c0", "host": "127.0.0.1"}],
                    "network": {"addresses": addresses},
                }
                answers = asyncio.Queue()
                config = validate(tables, Config)
                names = Names(config, "own", tmp_path)
                probes = ProbeSocket(
                    config, "own", names, None, print, print, answers.put_nowait, print
                )
                for host in ("full", "bare"):
                    probes.handshake(host)
                first = await asyncio.wait_for(answers.get(), 10)
                await asyncio.sleep(0.1)
                probes.close()
                return first, answers.empty()

    assert uvloop.run(main()) == ("bare", True)


def handshake_with_a_listener(tmp_path, meanwhile):
    """What becomes of one handshake, whose host is there."""

    async def main():
        with socket.socket() as own, socket.create_server(("127.0.0.1", 0)) as there:
            own.bind(("127.0.0.1", 0))
            ends = {"own": own, "there": there}
            addresses = {name: f"127.0.0.1:{end.getsockname()[1]}" for name, end in ends.items()}
            coordinators = [{"name": "c0", "host": "127.0.0.1"}]
            config = validate(
                {"coordinator": coordinators, "network": {"addresses": addresses}}, Config
            )
            told = []
            answered, unsent = (
                lambda _, how=how: told.append(how) for how in ("answered", "unsent")
            )
            names = Names(config, "own", tmp_path)
            probes = ProbeSocket(config, "own", names, None, print, print, answered, unsent)
            await meanwhile(lambda: probes.handshake("there"))
            await asyncio.sleep(0.1)
            probes.close()
            return told

    return uvloop.run(main())


def test_an_answer_counts_though_the_agent_is_too_late_to_see_it_in_time(tmp_path):
    async def starved(handshake):
        handshake()
        asyncio.get_running_loop().call_soon(time.sleep, HANDSHAKE_WAIT_S + 0.1)

    assert handshake_with_a_listener(tmp_path, starved) == ["answered"]


def test_a_handshake_for_which_this_host_has_no_port_is_no_miss(tmp_path, monkeypatch):
    async def out_of_ports(handshake):
        monkeypatch.setattr(socket.socket, "bind", Mock(side_effect=OSError(EADDRINUSE, "in use")))
        handshake()

    assert handshake_with_a_listener(tmp_path, out_of_ports) == ["unsent"]
