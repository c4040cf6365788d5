"""Runs one test of a diagnosis, given as JSON in its only argument.

It may run under the ranks' Python, so it imports nothing of firstfault's, and PyTorch only if that
is there. It writes a line `began` once it has loaded, and then a line with an outcome and a detail.
One end of an exchange first writes `waiting` and `met`. Its agent times the wait between those,
since only coordinators can tell when the other end has loaded.

Only a wrong result, a device's error, a failed transfer or the site's own word is a failure. Any
other error is inconclusive, since a sound host with broken software would give it too.
"""

from __future__ import annotations

import hashlib
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from functools import partial
from ipaddress import ip_address
from pathlib import Path
from typing import Any

# The entries are -1, 0 and 1. At these sizes every sum is a small integer, exact even in bfloat16.
CPU_SIZE, GPU_SIZE = 512, 2048
PRODUCTS = 4
SUMMED_NUMBERS = 1 << 22
SENT_BYTES = 1 << 23
TRANSFER_S = 30.0
MAX_QUOTED_CHARS = 200

_OF_A_DEVICE = (
    "uncorrectable", "launch failure", "illegal memory access", "illegal instruction",
    "CUDA error: unknown error", "CUBLAS_STATUS_EXECUTION_FAILED",
)  # fmt: skip
_OF_A_SETTING = ("ncclInvalidUsage", "ncclInvalidArgument")

Result = tuple[str, str]
Say = Callable[[str], None]


class Failed(Exception):
    """The test has shown a fault."""


def compute(request: dict[str, Any], say: Say) -> Result:
    import numpy

    torch: Any = _torch() if _fitted_gpus() else None
    gpus = _gpus(torch)
    say("began")
    for gpu in gpus:
        for kind in (torch.float32, torch.float16, torch.bfloat16):
            check_products(partial(_on_gpu, torch, gpu, kind), GPU_SIZE, f"GPU {gpu} in {kind}")
    if gpus:
        return "passed", f"on {len(gpus)} GPUs"
    check_products(numpy.matmul, CPU_SIZE, "the CPU")
    only = " only, for want of PyTorch with CUDA" if _fitted_gpus() else ""
    return "passed", f"on the CPU{only}"


def check_products(multiply: Callable[[Any, Any], Any], size: int, where: str) -> None:
    """By Freivalds' method: C is A B only if C x is A (B x), which is cheap in integers."""
    import numpy

    draw = numpy.random.default_rng(size)
    for _ in range(PRODUCTS):
        a, b = draw.integers(-1, 2, (2, size, size))
        x = draw.integers(1, 1 << 20, size)
        c = multiply(a.astype(numpy.float32), b.astype(numpy.float32))
        # These sums stay below 2**53, so they are exact in doubles.
        if not numpy.array_equal(c.astype(numpy.float64) @ x, a @ (b @ x)):
            raise Failed(f"a matrix product was wrong on {where}")


def _on_gpu(torch: Any, gpu: int, kind: Any, a: Any, b: Any) -> Any:
    left, right = (torch.from_numpy(each).to(f"cuda:{gpu}", kind) for each in (a, b))
    return (left @ right).float().cpu().numpy()


def local(request: dict[str, Any], say: Say) -> Result:
    if (torch := _torch()) is None:
        return "skipped", "there is no PyTorch"
    gpus = _gpus(torch)
    say("began")
    if len(gpus) > 1:
        tensors = [_addend(torch, gpu).to(f"cuda:{gpu}") for gpu in gpus]
        torch.cuda.nccl.all_reduce(tensors)
        for tensor in tensors:
            _check_sum(torch, tensor, len(gpus))
        return "passed", f"over NCCL, among {len(gpus)} GPUs"
    store = torch.distributed.HashStore()
    with ThreadPoolExecutor(2) as threads:
        list(threads.map(partial(_sum_over_gloo, torch, store, "127.0.0.1"), range(2)))
    return "passed", "over Gloo"


def peer(request: dict[str, Any], say: Say) -> Result:
    """A failure here is of the pair, and only the coordinators can tell whose it is."""
    try:
        with _meet(request, say) as link:
            say("met")
            _exchange(link, request["id"], request["listens"])
            return "passed", _sum_with_peer(link, int(not request["listens"]), say)
    except (TimeoutError, ConnectionError) as error:
        raise Failed(f"the transfer failed: {error}") from error


def _meet(request: dict[str, Any], say: Say) -> socket.socket:
    """Probes open connections to this port too, so the other host must first name the test."""
    address, name = (request["host"], request["port"]), _digest(request["id"], 32)
    family, *_ = socket.getaddrinfo(*address)[0]  # a failed look-up is inconclusive
    say("waiting")
    if request["listens"]:
        with socket.create_server(address, family=family) as server:
            server.settimeout(1.0)
            return _keep_trying(lambda: server.accept()[0], name)
    return _keep_trying(partial(socket.create_connection, address, 1.0), name)


def _keep_trying(connect: Callable[[], socket.socket], name: bytes) -> socket.socket:
    while True:
        with suppress(OSError), connect() as link:
            link.settimeout(2.0)
            link.sendall(name)
            if _receive(link, len(name)) == name:
                return link.dup()
        time.sleep(0.05)


def _exchange(link: socket.socket, test: str, first: bool) -> None:
    link.settimeout(TRANSFER_S)
    data = _digest(test, SENT_BYTES)
    for sends in (first, not first):
        if sends:
            link.sendall(data)
        elif _receive(link, len(data)) != data:
            raise Failed("the bytes that came were wrong")


def _sum_with_peer(link: socket.socket, rank: int, say: Say) -> str:
    """Over the best transport that both have. Returns which that was."""
    torch = _torch()
    own = -1 if torch is None else len(_gpus(torch))
    link.settimeout(None)  # the other host loads PyTorch, which says nothing of either
    gpus = min(own, _swap(link, own))
    if gpus < 0:
        return "over TCP only, for want of PyTorch"
    say("began")
    dist, limit = torch.distributed, timedelta(seconds=TRANSFER_S)
    here, there = link.getsockname()[0], link.getpeername()[0]
    if here == there or ip_address(there).is_loopback:
        # Both are on one machine, and NCCL lets them share a GPU only as ranks of different hosts.
        os.environ.update(NCCL_HOSTID=f"end{rank}", NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1")
    try:
        if rank == 0:
            store = dist.TCPStore(here, 0, 2, True, limit, wait_for_workers=False)
            _swap(link, store.port)
        else:
            store = dist.TCPStore(there, _swap(link, 0), 2, False, limit)
        for gpu in range(gpus):  # each may have a port of its own
            torch.cuda.set_device(gpu)
            group = dist.ProcessGroupNCCL(dist.PrefixStore(str(gpu), store), rank, 2)
            _sum(torch, group, _addend(torch, rank).to(f"cuda:{gpu}"))
        if not gpus:
            _sum_over_gloo(torch, store, here, rank)
    except RuntimeError as error:
        if any(words in str(error) for words in _OF_A_SETTING):
            raise
        raise Failed(f"a collective failed: {_quoted(error)}") from error
    _swap(link, 0)  # a pass on either host is then a pass on both
    return f"over NCCL, from each of {gpus} GPUs" if gpus else "over Gloo"


def _sum_over_gloo(torch: Any, store: Any, address: str, rank: int) -> None:
    gloo = torch.distributed.ProcessGroupGloo
    options = gloo._Options()
    options._devices = [gloo.create_device(hostname=address)]
    options._timeout = timedelta(seconds=TRANSFER_S)
    group = gloo(store, rank, 2, options)
    _sum(torch, group, _addend(torch, rank))
    group.barrier().wait()


def _sum(torch: Any, group: Any, tensor: Any) -> None:
    group.allreduce([tensor]).wait()
    _check_sum(torch, tensor, 2)


def _addend(torch: Any, rank: int) -> Any:
    return (torch.arange(SUMMED_NUMBERS) % 1021).float() * (rank + 1)


def _check_sum(torch: Any, tensor: Any, ranks: int) -> None:
    if not torch.equal(tensor.cpu(), _addend(torch, 0) * sum(range(ranks + 1))):
        raise Failed(f"a sum over {ranks} ranks was wrong on {tensor.device}")


def site(request: dict[str, Any], say: Say) -> Result:
    say("began")
    name, last = request["command"][0], b""
    with subprocess.Popen(
        request["command"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    ) as command:  # fmt: skip

        def keep_last_line() -> None:
            nonlocal last
            while line := output.readline(4096):
                last = line.strip() or last

        # A process that it leaves behind may hold the pipe open, so its exit is what counts.
        output = os.fdopen(os.dup(command.stdout.fileno()), "rb")  # type: ignore[union-attr]
        (reader := threading.Thread(target=keep_last_line, daemon=True)).start()
        status = command.wait()
        reader.join(1.0)
    if status == 0:
        return "passed", name
    said = f": {_quoted(last.decode(errors='replace'))}" if last else ""
    if status < 0:
        return "inconclusive", f"{name} was ended by signal {-status}{said}"
    # A shell gives 126 and 127 for a command that it cannot run.
    outcome = "inconclusive" if status in (126, 127) else "failed"
    return outcome, f"{name} exited with status {status}{said}"


def _fitted_gpus() -> int:
    return len(list(Path("/dev").glob("nvidia[0-9]*")))


def _torch() -> Any:
    try:
        import torch
        import torch.cuda.nccl
        import torch.distributed
    except ModuleNotFoundError:
        return None
    return torch


def _gpus(torch: Any) -> range:
    """Raises if PyTorch should find GPUs and cannot, so that the CPU does not pass for them."""
    is_hidden = os.environ.get("CUDA_VISIBLE_DEVICES") in ("", "-1")
    if torch is None or not torch.version.cuda or not _fitted_gpus() or is_hidden:
        return range(0)
    torch.cuda.init()
    found, fitted = torch.cuda.device_count(), _fitted_gpus()
    if found < fitted and "CUDA_VISIBLE_DEVICES" not in os.environ:
        raise RuntimeError(f"CUDA finds {found} of the host's {fitted} GPUs")
    return range(found)


def _digest(test: str, size: int) -> bytes:
    return hashlib.shake_128(test.encode()).digest(size)


def _swap(link: socket.socket, number: int) -> int:
    link.sendall(number.to_bytes(4, "big", signed=True))
    return int.from_bytes(_receive(link, 4), "big", signed=True)


def _receive(link: socket.socket, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        if not (more := link.recv(size - len(data))):
            raise ConnectionResetError("the other host closed the connection")
        data += more
    return bytes(data)


def _quoted(said: object) -> str:
    return "".join(c if c.isprintable() else " " for c in str(said)[:MAX_QUOTED_CHARS])


def run(request: dict[str, Any], say: Say) -> Result:
    tests = {"compute": compute, "local": local, "peer": peer, "site": site}
    try:
        return tests[request["kind"]](request, say)
    except Failed as failure:
        return "failed", str(failure)
    except Exception as error:
        is_a_devices = any(words in str(error) for words in _OF_A_DEVICE)
        return "failed" if is_a_devices else "inconclusive", _quoted(error) or repr(error)


def _end_with_the_agent() -> None:
    os.read(0, 1)
    os.killpg(os.getpid(), signal.SIGKILL)  # the agent made it the leader of a group


if __name__ == "__main__":
    threading.Thread(target=_end_with_the_agent, daemon=True).start()
    say = partial(print, file=os.fdopen(os.dup(1), "w", encoding="utf-8"), flush=True)
    os.dup2(2, 1)  # libraries print there
    say(*run(json.loads(sys.argv[1]), say))
    os._exit(0)  # a device that has hung would hold up a clean exit
