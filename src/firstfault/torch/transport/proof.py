"""NCCL proves itself on these machines before a job's gradients depend on it.

A survivor must be able to abort a communicator and form another. Where that hangs, no thread can be
got back, so each twin first tries it in a child process, which can be killed. The children form a
group, sum known values, abort a sum that one of them never enters, form and sum again, and exit as
a rank does, where NCCL has crashed before. Their ranks pass their cards on. A process that joins
later takes its twins' word, and holds nobody up.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe

import torch

from firstfault.torch.transport.backends import Backend, Exchange
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.groups import EXIT_WAIT_S, Needs
from firstfault.torch.transport.trees import Trees

LIMIT_S = 120  # for an import from a cold file system, and two communicators of many replicas
COMMAND = sys.executable, "-m", __spec__.name
LOOK_S = 0.5  # between twins' words, so that none waits long for a child whose peer has failed
VALUES = 1 << 22  # enough for NCCL to choose as it does for gradients
_CARD, _PASSED, _FAILED = b"#", b"+", b"-"  # how a child's words begin, in this order
_PASSED_STATUS = 77  # of a child, and of nothing that merely ends early


class _WrongSum(Exception):
    pass


class Proof:
    def __init__(self, say: Callable[[str], None], move: Callable[[], object]) -> None:
        self._say, self._move = say, move
        self._outcome = b""
        self._child: subprocess.Popen[bytes] | None = None

    def holds(self, trees: Trees, device: torch.device) -> bool:
        """While a group forms. All twins get the same answer."""
        if not (outcome := trees.combine(self._outcome, _best)):
            outcome = self._run(trees, device)
            if outcome != _PASSED and trees.index == 0:
                self._say(
                    "NCCL failed its self-test, so gradients cross replicas through host memory, "
                    f"which is many times slower: {outcome[1:].decode(errors='replace')}"
                )
        self._outcome = outcome
        return outcome == _PASSED

    def _run(self, trees: Trees, device: torch.device) -> bytes:
        if self._child:  # of a group that has been given up
            self._child.kill()
        line, theirs = Pipe()
        given = theirs.fileno(), trees.host, trees.index, trees.size, device
        not_a_rank = {k: v for k, v in os.environ.items() if not k.startswith("FIRSTFAULT_")}
        with theirs:
            # What it prints on the way would read as this host's own errors.
            self._child = child = subprocess.Popen(
                [*COMMAND, *map(str, given)], env=not_a_rank, pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            )  # fmt: skip
        end_s, own = time.monotonic() + LIMIT_S, b""
        try:
            while True:
                own = own or _next_word(line, child, end_s)
                if self._child is not child:
                    raise RuntimeError("the group was given up while NCCL was tried")
                last = max(words := trees.exchange(own))
                self._move()  # every twin has answered, so none is holding the others up
                if last.startswith(_FAILED) or set(words) == {_PASSED}:
                    return last
                if all(words):
                    own = b""
                    with suppress(OSError):  # its next word says so
                        line.send([each[1:] for each in words])
        finally:
            child.kill()
            line.close()
            with suppress(subprocess.TimeoutExpired):  # until it has given the GPU's memory back
                child.wait(EXIT_WAIT_S)


def _best(outcomes: list[bytes]) -> bytes:
    """A pass means that all passed, so it outweighs the failure of a try that was cut short."""
    return min(filter(None, outcomes), default=b"")


def _next_word(line: Connection, child: subprocess.Popen[bytes], end_s: float) -> bytes:
    """Empty while the child is at work."""
    try:
        if line.poll(LOOK_S):
            return line.recv_bytes()
    except (EOFError, OSError):
        with suppress(subprocess.TimeoutExpired):
            has_passed = child.wait(LOOK_S) == _PASSED_STATUS
            return _PASSED if has_passed else _FAILED + b"its process crashed"
    is_late = time.monotonic() > end_s
    return _FAILED + f"it did not end in {LIMIT_S} s".encode() if is_late else b""


def prove(host: str, exchange: Exchange, index: int, size: int, device: torch.device) -> None:
    pattern = (torch.arange(VALUES, device=device) % 7).float()
    expected = pattern * sum(each % 3 + 1 for each in range(size))

    def form_and_sum() -> Backend:
        backend = Needs(gpu=device).form(host, exchange, index, size, Sockets())
        backend.reduce(total := pattern * (index % 3 + 1))()
        if not total.equal(expected):
            raise _WrongSum
        exchange(b"")  # or a twin that has yet to end it would meet the abort
        return backend

    first, unused = form_and_sum(), pattern.clone()
    wait = first.reduce(unused) if index else int
    exchange(b"")
    first.abort()
    with suppress(RuntimeError):
        wait()
    first.close()
    second = form_and_sum()
    second.abort()
    second.close()


def main() -> None:
    descriptor, host, index, size, device = sys.argv[1:]
    signal.alarm(2 * LIMIT_S)  # in case its rank has died
    line = Connection(int(descriptor))

    def exchange(card: bytes) -> list[bytes]:
        line.send_bytes(_CARD + card)
        return list(line.recv())

    try:
        prove(host, exchange, int(index), int(size), torch.device(device))
        sys.exit(_PASSED_STATUS)
    except _WrongSum:
        why = b"a sum of known values came out wrong"
    except Exception:  # whose words, in the first twin's log, would read as that host's fault
        why = b"it raised an error, which reduce_over='nccl' would show"
    with suppress(OSError):
        line.send_bytes(_FAILED + why)
    os._exit(0)  # a communicator's destructor may wait for its peers


if __name__ == "__main__":
    main()
