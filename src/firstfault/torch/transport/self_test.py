"""NCCL proves itself before a job's gradients depend on it.

A survivor must be able to abort a communicator and form another. Where that hangs, no thread can be
got back, so each twin first tries it in a child process, which can be killed. The children form a
communicator among themselves, sum known values, abort a sum that one of them never enters, and then
form and sum again. A process that joins later takes its twins' word, so no survivor waits for it.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import torch
import torch.distributed as dist

from firstfault.torch.transport import nccl
from firstfault.torch.transport.backends import TIMEOUT
from firstfault.torch.transport.trees import Trees

LIMIT_S = 60
COMMAND = sys.executable, "-m", __spec__.name
VALUES = 1 << 22  # enough for NCCL to choose as it does for gradients
MAX_REASON = 200
_PASSED = b"+"  # and a failure is "-" with its reason, so that it sorts last


class SelfTest:
    def __init__(self, on_failure: Callable[[str], None]) -> None:
        self._on_failure, self._outcome = on_failure, b""
        self._child: subprocess.Popen[str] | None = None

    def passes(self, trees: Trees, device: torch.device) -> bool:
        """While a group forms. All twins get the same answer."""
        if not (outcome := trees.combine(self._outcome, max)):
            store = nccl.shared_store(trees)  # it is kept until every twin's child has ended
            reason = self._run(store.host, store.port, trees.index, trees.size, device)
            outcome = trees.combine(f"-{reason[:MAX_REASON]}".encode() if reason else _PASSED, max)
        if outcome not in (_PASSED, self._outcome):
            self._on_failure(outcome[1:].decode())
        self._outcome = outcome
        return outcome == _PASSED

    def _run(self, *arguments: object) -> str:
        """Returns why it failed, if it did."""
        if self._child:  # of a group that has been given up
            self._child.kill()
        not_a_rank = {k: v for k, v in os.environ.items() if not k.startswith("FIRSTFAULT_")}
        command = *COMMAND, str(LIMIT_S), *map(str, arguments)
        self._child = child = subprocess.Popen(
            command, env=not_a_rank, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
            text=True, errors="replace",
        )  # fmt: skip
        try:
            said = child.communicate(timeout=LIMIT_S)[1].strip()
        except subprocess.TimeoutExpired:
            child.kill()
            return f"it did not end in {LIMIT_S} s"
        if not child.returncode:
            return ""
        # This sorts after a time-out, which is what the twins of a child that fails are left with.
        return f"it ended with status {child.returncode}: " + said.rpartition("\n")[2]


def _prove(store: Any, index: int, size: int, device: torch.device) -> None:
    def form_and_sum(name: str) -> nccl.Communicator:
        communicator = nccl.Communicator(dist.PrefixStore(name, store), index, size, device)
        pattern = (torch.arange(VALUES, device=device) % 7).float()
        total = pattern * (index % 3 + 1)
        communicator.reduce(total)()
        if not total.equal(pattern * sum(each % 3 + 1 for each in range(size))):
            raise RuntimeError("a sum of known values came out wrong")
        return communicator

    def meet(name: str) -> None:
        if store.add(name, 1) == size:
            store.set(f"all {name}", "")
        store.wait([f"all {name}"])

    first = form_and_sum("first")
    wait = first.reduce(torch.ones(VALUES, device=device)) if index else lambda: None
    meet("stuck")
    first.abort()
    with suppress(RuntimeError):
        wait()
    first.close()
    _second = form_and_sum("second")
    meet("done")


def main() -> None:
    limit_s, host, port, index, size, device = sys.argv[1:]
    signal.alarm(2 * int(limit_s))  # in case its rank has died
    status = 0
    try:
        store = dist.TCPStore(host, int(port), timeout=TIMEOUT)
        _prove(store, int(index), int(size), torch.device(device))
    except RuntimeError as error:
        print(" ".join(str(error).split()), file=sys.stderr, flush=True)
        status = 1
    os._exit(status)  # a communicator's destructor may wait for its peers


if __name__ == "__main__":
    main()
