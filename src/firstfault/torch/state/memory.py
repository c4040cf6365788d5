"""Host memory that is set aside so that training need not wait."""

import ctypes
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil
import torch

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot, threads
from firstfault.torch.state.snapshot import Snapshot

SHARE_OF_FREE_MEMORY = 0.5  # that all the copies on one host may take
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3  # of mallopt(3)
_CGROUPS = Path("/sys/fs/cgroup")


def stage(state: Snapshot, ranks_per_host: int) -> Snapshot | None:
    """A copy that is sent while training goes on. None if the host has no room for it."""
    size = sum(tensor.nbytes for tensor in state.tensors)
    if not has_room(size, ranks_per_host):
        return None
    pieces = list(snapshot.pieces(state.tensors))
    whole = torch.empty(size, dtype=torch.uint8, device="cpu")
    pairs = list(zip(whole.split([len(piece) for piece in pieces]), pieces, strict=True))
    threads.over_memory(lambda pair: pair[0].copy_(pair[1]), pairs, size)
    return Snapshot(state.manifest, [whole])


def has_room(size_bytes: int, ranks_per_host: int) -> bool:
    return size_bytes * ranks_per_host <= SHARE_OF_FREE_MEMORY * _free_bytes()


def keep_room_for_gradients(parameters: Sequence[torch.Tensor]) -> None:
    """After a warm-up on CPUs, so that the step that others wait for touches no new memory.

    glibc hands a process's first gradients back to the kernel, and only then uses its heap.
    """
    trained = [each for each in parameters if each.is_cpu and each.requires_grad]
    if trained and (mallopt := getattr(ctypes.CDLL(None), "mallopt", None)):
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)  # the most that it would learn by itself
        mallopt(_M_TRIM_THRESHOLD, -1)
        room = [torch.empty_like(skeleton.local(each)) for each in trained]
        threads.over_memory(torch.Tensor.zero_, room, sum(each.nbytes for each in room))


def _free_bytes() -> int:
    """Also under the limits that a container or a batch system has set, with cgroups version 2."""
    free: list[int] = [psutil.virtual_memory().available]
    own = Path(Path("/proc/self/cgroup").read_text().splitlines()[-1].partition(":/")[2])
    for group in (_CGROUPS / each for each in (own, *own.parents)):
        with suppress(OSError, ValueError):  # it has no limit
            used = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
            limit = int((group / "memory.max").read_text())
            free.append(limit - int(used["anon"]) - int(used["shmem"]))
    return min(free)
