"""Reads the kernel's counters of each network adapter, and of the TCP connections to each host.

RDMA traffic passes the network stack by, and is counted under /sys/class/infiniband. An adapter's
RDMA devices and interfaces are added up, since a log line may name any of them, or the adapter.
Connections come from sock_diag(7), as they do for `ss`.
"""

import socket
import struct
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from firstfault.agent.core.contract import Count, Counters

SYS_CLASS = Path("/sys/class")
CORE_SHARE = 0.05  # the most that reading may take, however many connections there are
RDMA_WORD_BYTES = 4  # the unit of `port_xmit_data` and `port_rcv_data`
# Each counts a cause for which mlx5 sends packets again. Other drivers lack them.
_RDMA_RESENT = ("packet_seq_err", "local_ack_timeout_err", "roce_adp_retrans")

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST, _INET_DIAG_INFO = 4, 20, 0x301, 2
_ESTABLISHED = 1 << 1
_HEADER = struct.Struct("=IHHII")  # nlmsghdr: length, type, flags, sequence, port
_REQUEST = struct.Struct("=BBBxI48x")  # inet_diag_req_v2: family, protocol, extensions, states
_SOCKET = struct.Struct("=8x16x16s4xQ20x")  # inet_diag_msg: the peer's address, and the cookie
_ATTRIBUTE = struct.Struct("=HH")  # length, type
# tcp_info: retransmits, rto, last_data_sent, last_ack_recv, total_retrans, segs_out
_INFO = struct.Struct("=2xB5xI32xI8xI40xI32xI")


class Connection(NamedTuple):
    cookie: int
    peer: str  # its address
    packets: int
    resent: int
    stuck_s: float  # 0 while data gets through, and while the peer's buffer is merely full


class CounterReader:
    """Any thread may use it. All agents in a process share one, since they share a kernel."""

    def __init__(self, root: Path = SYS_CLASS) -> None:
        self._root = root
        self._open: dict[int, Connection] = {}
        self._totals: dict[str, Count] = {}  # by address, with connections that have closed
        self._lock = threading.Lock()
        self._latest, self._due_at_s = Counters(-inf, {}, {}, {}), -inf

    def read(self, host_at: Callable[[str], str | None]) -> Counters:
        """`host_at` gives the one other host of the job that has an address, if there is one."""
        with self._lock:
            if (at_s := time.monotonic()) >= self._due_at_s:
                used_s = time.thread_time()
                self._latest = Counters(
                    at_s, *_ports(self._root), self._peers(), _rdma_bytes(self._root)
                )
                self._due_at_s = at_s + (time.thread_time() - used_s) / CORE_SHARE
            latest = self._latest
        named = ((host_at(address), count) for address, count in latest.peers.items())
        return replace(latest, peers={host: count for host, count in named if host})

    def _peers(self) -> dict[str, Count]:
        """By address, and only those to which something has been sent again."""
        before, self._open, totals = self._open, {}, dict[str, Count]()
        with suppress(OSError):  # some sandboxes have no sock_diag
            self._open = {each.cookie: each for each in connections()}
        for now in self._open.values():
            last = before.get(now.cookie) or now._replace(packets=0, resent=0)
            kept = self._totals.get(now.peer, Count())
            total = totals.get(now.peer) or Count(0, kept.packets, kept.resent)
            totals[now.peer] = Count(
                packets=total.packets + (now.packets - last.packets) % (1 << 32),
                resent=total.resent + (now.resent - last.resent) % (1 << 32),
                stuck_s=max(total.stuck_s, now.stuck_s),
            )
        self._totals = totals
        return {address: total for address, total in totals.items() if total.resent}


def connections() -> Iterator[Connection]:
    """Every established TCP connection in this network namespace. Raises OSError."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        for family in (socket.AF_INET, socket.AF_INET6):
            body = _REQUEST.pack(family, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, _ESTABLISHED)
            size = _HEADER.size + len(body)
            kernel.send(_HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST, 0, 0) + body)
            for message in _dump(kernel):
                if found := _connection(family, message):
                    yield found


def _dump(kernel: socket.socket) -> Iterator[bytes]:
    while True:
        data, at = kernel.recv(1 << 16), 0
        while at < len(data):
            length, kind, *_ = _HEADER.unpack_from(data, at)
            if kind != _SOCK_DIAG_BY_FAMILY:  # the end, or an error
                return
            yield data[at + _HEADER.size : at + length]
            at += (length + 3) & ~3


def _connection(family: int, message: bytes) -> Connection | None:
    (peer, cookie), at = _SOCKET.unpack_from(message), _SOCKET.size
    while at < len(message):
        length, kind = _ATTRIBUTE.unpack_from(message, at)
        if kind == _INET_DIAG_INFO and length >= _ATTRIBUTE.size + _INFO.size:
            timeouts, rto_us, sent_ms, acked_ms, resent, packets = _INFO.unpack_from(
                message, at + 4
            )
            # The time-out doubles, so all those that have run out add up to about the present one.
            stuck_s = min(acked_ms, rto_us / 1e3 + sent_ms) / 1e3 if timeouts else 0.0
            address = socket.inet_ntop(family, peer[: 4 if family == socket.AF_INET else 16])
            return Connection(cookie, address.removeprefix("::ffff:"), packets, resent, stuck_s)
        at += (length + 3) & ~3
    return None


def _ports(root: Path) -> tuple[dict[str, Count], dict[str, str]]:
    """Each adapter's counts under its first name, and that name for each of its others."""
    found: dict[str, list[tuple[str, Count | None]]] = defaultdict(list)
    for kind, read in (("infiniband", _rdma), ("net", _interface)):
        for folder in sorted(root.glob(f"{kind}/*/device")):
            found[folder.resolve().name].append((folder.parent.name, _or_none(read, folder.parent)))
    ports, aliases = dict[str, Count](), dict[str, str]()
    for address, parts in found.items():
        counts = [count for _, count in parts if count]
        if len(counts) == len(parts):  # one that cannot be read may be the one that is used
            ports[parts[0][0]] = _sum(counts)
            aliases |= dict.fromkeys((address, *(name for name, _ in parts)), parts[0][0])
    return ports, aliases


def _rdma_bytes(root: Path) -> int:
    counts = (_or_none(_rdma, folder) for folder in root.glob("infiniband/*"))
    return sum(count.bytes for count in counts if count)


def _or_none(read: Callable[[Path], Count], folder: Path) -> Count | None:
    try:
        return read(folder)
    except (OSError, ValueError):
        return None


def _interface(folder: Path) -> Count:
    return Count(_add(folder / "statistics", "tx_bytes", "rx_bytes"))


def _rdma(folder: Path) -> Count:
    return _sum([_rdma_port(port) for port in (folder / "ports").iterdir()])


def _rdma_port(port: Path) -> Count:
    resent = (name for name in _RDMA_RESENT if (port / "hw_counters" / name).exists())
    return Count(
        RDMA_WORD_BYTES * _add(port / "counters", "port_xmit_data", "port_rcv_data"),
        _add(port / "counters", "port_xmit_packets"),
        _add(port / "hw_counters", *resent),
    )


def _add(folder: Path, *names: str) -> int:
    return sum(int((folder / name).read_text()) for name in names)


def _sum(counts: list[Count]) -> Count:
    return Count(
        *map(sum, zip(*((each.bytes, each.packets, each.resent) for each in counts), strict=True))
    )
