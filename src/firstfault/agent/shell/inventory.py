"""Which of this host's processes, GPUs and network adapters are the job's, by /proc and /sys.

Nothing here calls a device's driver once the agent has started, since a dead GPU can block that.
"""

import ipaddress
import os
import re
import socket
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path

import psutil

from firstfault.agent.core.contract import Use
from firstfault.agent.shell.spawn import family, open_files

FRESH_S = 1.0  # a flood of records costs one look at the ranks in this time
COMM_CHARS = 15  # the kernel keeps this much of a process's name

_MINOR = re.compile(r"^Device Minor:\s*(\d+)", re.MULTILINE)
_GPU_FILE = re.compile(r"/dev/nvidia\d+")
_VERBS_FILE = "/dev/infiniband/uverbs"


class HostInventory:
    def __init__(self, ranks: Callable[[], Collection[int]], root: Path = Path("/")) -> None:
        """`ranks` gives their process ids. `root` holds the drivers' proc/ and sys/ folders."""
        self._ranks = ranks
        self._sys = root / "sys"
        self._gpus = dict(_gpus(root))  # address -> device file, in the order of their indexes
        self._answers: dict[str, Use] = {}
        self._answered_at_s = -inf

    def process(self, pid: int, name: str) -> Use:
        """In a container, the kernel's number may be some other process's here.

        So a process is another's only if it has the name that the record gives, too.
        """
        ranks = self._ranks()
        if pid in ranks:
            return "used"
        try:
            found = psutil.Process(pid)
            lineage = {os.getsid(pid), *(parent.pid for parent in found.parents())}
            named = found.name()[:COMM_CHARS] == name[:COMM_CHARS]
        except (psutil.Error, OSError, OverflowError):
            return "unknown"
        if not lineage.isdisjoint(ranks):
            return "used"
        return "unused" if named else "unknown"

    def device(self, name: str) -> Use:
        if time.monotonic() - self._answered_at_s > FRESH_S:
            self._answers, self._answered_at_s = {}, time.monotonic()
        if name not in self._answers:
            self._answers[name] = self._look_up(name)
        return self._answers[name]

    def _look_up(self, name: str) -> Use:
        files = list(self._gpus.values())
        if name.isdecimal():
            return self._gpu(files[int(name)]) if int(name) < len(files) else "unknown"
        if file := self._gpus.get(_slot(name)):
            return self._gpu(file)
        folder = self._sys / "bus/pci/devices" / name
        if name and ((folder / "net").is_dir() or (folder / "infiniband").is_dir()):
            return self._adapter(folder.resolve())
        return "unknown"

    def _gpu(self, file: str) -> Use:
        """CUDA opens every GPU that it may see. Only with a rank for each are all surely in use."""
        ranks = self._ranks()
        held = _gpu_files(ranks)
        if file not in held:  # a wrapper may have started the real program
            held = _gpu_files(family(ranks))
        return "used" if file in held and len(held) <= len(ranks) else "unused"

    def _adapter(self, adapter: Path) -> Use:
        pids = family(self._ranks())
        verbs = {file for pid in pids for _, file in open_files(pid) if _VERBS_FILE in file}
        classes = self._sys / "class"
        entries = [classes / "infiniband_verbs" / Path(file).name for file in verbs]
        entries += [classes / "net" / interface for interface in _interfaces(pids)]
        under = [set(_devices_under(entry)) for entry in entries]
        if any(adapter in devices for devices in under):
            return "used"
        # A container's virtual interface does not say which adapter carries it.
        return "unused" if pids and all(under) else "unknown"


def _gpus(root: Path) -> Iterator[tuple[str, str]]:
    for path in sorted(root.glob("proc/driver/nvidia/gpus/*/information")):
        with suppress(OSError):
            if minor := _MINOR.search(path.read_text()):
                yield _slot(path.parent.name), f"/dev/nvidia{minor[1]}"


def _slot(address: str) -> str:
    """An Xid gives no function, and NVIDIA's tools give a domain of eight digits."""
    return address.lower().partition(".")[0][-len("0000:00:00") :]


def _gpu_files(pids: Collection[int]) -> set[str]:
    found = (_GPU_FILE.search(file) for pid in pids for _, file in open_files(pid))
    return {each[0] for each in found if each}


def _interfaces(pids: Collection[int]) -> set[str]:
    """Those that hold the local address of a connection of theirs, other than loopback."""
    addresses = set()
    for pid in pids:
        with suppress(psutil.Error):
            connections = psutil.Process(pid).net_connections("tcp")
            addresses |= {_address(each.laddr.ip) for each in connections if each.raddr}
    addresses = {address for address in addresses if not address.is_loopback}
    return {
        name
        for name, entries in psutil.net_if_addrs().items()
        for entry in entries
        if entry.family in (socket.AF_INET, socket.AF_INET6)
        and _address(entry.address) in addresses
    }


def _address(text: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.ip_address(text.partition("%")[0])
    return getattr(address, "ipv4_mapped", None) or address


def _devices_under(entry: Path) -> Iterator[Path]:
    """A bond or a VLAN has no device of its own, but links to the interfaces under it."""
    if (entry / "device").exists():
        yield (entry / "device").resolve()
    for lower in entry.glob("lower_*"):
        yield from _devices_under(lower)
