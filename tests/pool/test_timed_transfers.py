"""What a host measures of its links: its ranks' waits, and transfers that it times."""

import socket
import threading
import time

import pytest
from msgspec.structs import replace

from firstfault.agent.core import tester as core
from firstfault.agent.core.contract import RunTest, StopTest
from firstfault.agent.diagnosis import program
from firstfault.evidence.links import Waited
from firstfault.evidence.positions import Op
from firstfault.job import diagnosis as job
from firstfault.job.spec import Job, Timing
from firstfault.rank.progress import Progress
from firstfault.rank.waits import Waits

SPEED = job.Test("speed-1/a/b", "speed", "b")


def follow(waits, moves):
    at = Progress(0, 0, 0, "running", (), {}, 0.0)
    for at_s, channel in moves:
        at = replace(at, pending=(Op(channel, 1, "all_reduce"),) if "@" in channel else ())
        at = replace(at, stepped_at_s=at_s) if channel == "step" else at
        waits.follow(at, at_s)
    return waits.latest


def test_a_steps_waits_leave_out_the_vote_in_which_all_wait_for_the_slowest():
    moves = [(1, "pg0@0>1"), (3, ""), (4, "dp@0:4:2"), (5, "vote@0:4:1"), (9, "step")]
    assert follow(Waits(Job(hosts=()), 0.0), [*moves, (10, "pg0@0>1"), (20, "")]) == Waited(2, 1)


def test_with_no_steps_they_are_for_a_windows_worth_of_work():
    waits = Waits(Job(hosts=(), elastic=False, timing=Timing(step_s=10)), 0.0)
    assert follow(waits, [(8, "pg0@0:2:1"), (12, "")]) == Waited(5, 0)


def test_a_speed_test_runs_beside_ranks_once_for_all_coordinators_and_then_again_later():
    tester = core.Tester(effects := [])
    for at_s in (0, 1, 5, 5 + job.SPEED_KEPT_S):
        tester.ask(SPEED, False, at_s)
        tester.on_result(job.TestResult(SPEED, "passed", "", at_s), False, at_s)
    assert effects == [RunTest(SPEED)] * 2
    assert [each.bytes_per_s for each in tester.results] == [5 + job.SPEED_KEPT_S]


def test_it_gives_way_to_a_diagnosis():
    tester, compute = core.Tester(effects := []), job.Test("c", "compute", "", 1)
    for test in (SPEED, compute, SPEED):
        tester.ask(test, True, 0)
    assert (effects, tester.results) == ([RunTest(SPEED), StopTest(), RunTest(compute)], ())


@pytest.mark.parametrize("pause_s", [0.002, 0.02, 0.3])
def test_a_receiver_that_is_starved_gives_only_a_floor(pause_s):
    def read(link):
        with link:
            while link.recv(1 << 16) and not over.wait(pause_s):
                pass

    with socket.create_server(("127.0.0.1", 0)) as server:
        link, over = socket.create_connection(server.getsockname()), threading.Event()
        (reader := threading.Thread(target=read, args=server.accept()[:1])).start()
    with link:
        _, is_floor = program.time_sending(link)
        over.set()
        reader.join()
    assert is_floor


def test_so_does_a_sender():
    class Starved(socket.socket):
        def send(self, data):
            time.sleep(0.02)
            return super().send(data)

    with socket.create_server(("127.0.0.1", 0)) as server, Starved() as link:
        link.connect(server.getsockname())
        with server.accept()[0] as other:
            (reader := threading.Thread(target=program._drain, args=(other,))).start()
            _, is_floor = program.time_sending(link)
            link.sendall(b"\1")
            reader.join()
    assert is_floor


def test_a_window_stretches_to_a_step_that_is_longer_than_was_said():
    waits = Waits(Job(hosts=(), elastic=False, timing=Timing(step_s=10)), 0.0)
    step = follow(waits, [(10, "pg0@0:2:1"), (14, "")])
    assert follow(waits, [(30, "pg0@0>1"), (30.001, "")]) == step == Waited(4, 0)
