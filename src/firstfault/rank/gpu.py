"""Which GPU is this rank's own. Only a record about that one can end the job at once.

Open files do not tell: NVML and CUDA open every GPU in sight. Nor does the current device, which
belongs to a thread and which many scripts never set. So it is the GPU on which PyTorch has reserved
the most memory by the time that the rank has completed an operation. Asking creates no context.
A rank that says nothing is safe, since its host's records then convict by their effects.
"""

import os
import re
import sys
from math import inf

from firstfault.rank.progress import SLICE, Progress

VARIABLE = "FIRSTFAULT_GPU"  # for a rank that does not compute through torch.cuda
RETRY_S = 1.0

_ADDRESS = re.compile(r"[0-9a-f]{4,8}:[0-9a-f]{2}:[0-9a-f]{2}(\.[0-7])?", re.IGNORECASE)


class OwnGpu:
    def __init__(self) -> None:
        self._address: str | None = os.environ.get(VARIABLE, "")
        if self._address and not _ADDRESS.fullmatch(self._address):
            raise ValueError(f"{VARIABLE} is {self._address!r}, not an address like 0000:3b:00.0")
        self._retry_at_s = -inf

    def address(self, progress: Progress) -> str:
        """Once found it is kept, since the allocator's lock can be held up by a dead GPU."""
        working = progress.done or progress.step
        if not self._address and working and progress.moved_at_s >= self._retry_at_s:
            self._address = _busiest_gpu()
            self._retry_at_s = inf if self._address is None else progress.moved_at_s + RETRY_S
        return self._address or ""


def _busiest_gpu() -> str | None:
    """Empty if it has none yet, and None if PyTorch is too old to give an address."""
    cuda = sys.modules.get("torch.cuda")
    if cuda is None or not cuda.is_initialized():
        return ""
    reserved, index = max((cuda.memory_reserved(n), n) for n in range(cuda.device_count()))
    if not reserved:
        return ""
    gpu = cuda.get_device_properties(index)
    if not hasattr(gpu, "pci_bus_id"):
        return None
    address = f"{gpu.pci_domain_id:04x}:{gpu.pci_bus_id:02x}:{gpu.pci_device_id:02x}"
    return address + SLICE if "MIG" in gpu.name else address
