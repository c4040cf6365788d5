"""NCCL's self-test, in real child processes that have its stand-in."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

torch = pytest.importorskip("torch")

from firstfault.evidence.logs.classify import classify  # noqa: E402
from firstfault.torch.transport import proof  # noqa: E402
from firstfault.torch.transport.copying import Sockets  # noqa: E402
from firstfault.torch.transport.groups import Needs  # noqa: E402
from tests.pytorch import stand_in_nccl  # noqa: E402

CHILD = """
import atexit, os, sys, threading
from firstfault.evidence.logs.classify import classify  # noqa: E402
from firstfault.torch.transport import proof
from tests.pytorch import stand_in_nccl as nccl
nccl.install(setattr, lambda _, stream=nccl.Stream(): stream)
if sys.argv[3] == "1":
    {fault}
proof.main()
"""
FAULTS = {
    "a sum of known values came out wrong": "nccl.Communicator._sum = (lambda plain: lambda it, x: "
    "(plain(it, x), x[-1:].add_(1)))(nccl.Communicator._sum)",
    "which reduce_over='nccl' would show": "nccl.Communicator.allreduce = lambda *_: exec("
    "'raise RuntimeError(\"CUDA error: out of memory\")')",
    "its process crashed": "nccl.Communicator.abort = lambda _: os.abort()",
}


@pytest.fixture
def form(monkeypatch):
    """Forms a group of twins with these proofs, and returns the names of their backends."""
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    stand_in_nccl.install(partial(monkeypatch.setattr, raising=False), None)

    def start(proofs, fault):
        monkeypatch.setattr(proof, "COMMAND", (sys.executable, "-c", CHILD.format(fault=fault)))
        cards, have_met = [], threading.Barrier(len(proofs))

        def twin(index):
            exchange = lambda card: (cards.append(card), have_met.wait(), cards)[-1]  # noqa: E731
            needs = Needs(torch.device("cpu"), proofs[index].holds)
            backend = needs.form("127.0.0.1", exchange, index, len(proofs), Sockets())
            have_met.wait()
            backend.abort()
            backend.close()
            return type(backend).__name__

        with ThreadPoolExecutor(len(proofs)) as pool:
            return list(pool.map(twin, range(len(proofs))))

    return start


def proofs(count, said):
    return [proof.Proof(said.append, int) for _ in range(count)]


def test_twins_that_pass_use_nccl_and_a_joiner_takes_their_word(form):
    twins = proofs(2, said := [])
    assert form(twins, "pass") == ["Nccl"] * 2
    assert form([*proofs(1, said), *twins], "os.abort()") == ["Nccl"] * 3
    assert not said


def test_a_rank_is_seen_to_move_while_a_twins_child_is_slow(form, tmp_path):
    """That child goes on only once both ranks have moved five times."""
    moves = tmp_path / "moves"
    moves.touch()

    def move():
        with moves.open("a") as file:
            file.write("x")

    slow = f"while os.path.getsize('{moves}') < 10: threading.Event().wait(0.05)"
    assert form([proof.Proof(print, move) for _ in range(2)], slow) == ["Nccl"] * 2


@pytest.mark.parametrize("why", FAULTS)
def test_if_one_fails_all_use_host_memory_and_say_why_once(form, why):
    twins = proofs(2, said := [])
    assert form(twins, FAULTS[why]) == ["Trees"] * 2
    assert form(twins, "pass") == ["Trees"] * 2
    assert len(said) == 1 and said[0].endswith(why)
    assert classify(f"firstfault: {said[0]}").role == "benign"


@pytest.mark.parametrize("ending", ["os.abort", "os._exit, 0"])
def test_a_child_that_sums_rightly_and_fails_as_it_exits_has_not_passed(form, ending):
    assert form(proofs(2, said := []), f"atexit.register({ending})") == ["Trees"] * 2
    assert said[0].endswith("its process crashed")


def test_an_abort_that_hangs_is_killed_with_its_process(form, monkeypatch, tmp_path):
    """The time is up as soon as the abort has been entered."""
    entered, plain = tmp_path / "entered", proof._next_word

    def next_word(line, child, end_s):
        return plain(line, child, 0.0 if entered.exists() else end_s)

    monkeypatch.setattr(proof, "_next_word", next_word)
    twins = proofs(2, said := [])
    hang = f"nccl.Communicator.abort = lambda _: (open('{entered}', 'w'), threading.Event().wait())"
    assert form(twins, hang) == ["Trees"] * 2
    assert "it did not end in" in said[0]
    assert all(each._child.wait(60) is not None for each in twins)
