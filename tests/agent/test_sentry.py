"""The sentry runs the stand-in during an agent's stall, and only then."""

import signal
import socket
import sys
import time

import psutil
import pytest

from firstfault.agent.shell import sentry

PATIENCE_S = 60
ECHO = "import socket, sys; s = socket.socket(fileno=int(sys.argv[1])); s.sendto(*s.recvfrom(9)); s.recv(9)"


def until(holds):
    deadline_s = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


@pytest.fixture
def posted(tmp_path):
    ours, theirs = socket.socketpair()
    with ours, theirs, socket.socket(type=socket.SOCK_DGRAM) as probes:
        probes.bind(("127.0.0.1", 0))
        socket.send_fds(ours, [b"."], [probes.fileno()])
        command = [sys.executable, "-I", "-S", sentry.__file__, tmp_path]
        process = psutil.Popen([*command, sys.executable, "-c", ECHO], stdin=theirs)
        yield process, ours, probes.getsockname()
        for each in [*process.children(), process] if process.poll() is None else ():
            each.kill()
        process.wait()


def test_the_stand_in_answers_on_the_agents_socket_until_the_agent_is_back(posted, tmp_path):
    process, agent, address = posted
    began_s = time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as prober:
        prober.settimeout(PATIENCE_S)
        prober.sendto(b"ping", address)
        assert prober.recv(9) == b"ping"
    assert sentry.missed_s(tmp_path, began_s) >= sentry.STALLED_S
    (stand_in,) = process.children()
    agent.send(b".")
    until(lambda: not stand_in.is_running())
    agent.close()
    assert process.wait(PATIENCE_S) == 0
    assert sentry.missed_s(tmp_path, time.monotonic()) == 0


def test_time_for_which_the_whole_host_was_frozen_is_not_counted(posted, tmp_path):
    process, _, _ = posted
    until(lambda: sentry.missed_s(tmp_path, 0))
    began_s = time.monotonic()
    before_s = sentry.missed_s(tmp_path, 0)
    process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    woke_s = time.monotonic()
    process.send_signal(signal.SIGCONT)
    until(lambda: sentry.missed_s(tmp_path, woke_s))
    assert sentry.missed_s(tmp_path, woke_s) - before_s < time.monotonic() - began_s - 1.5
