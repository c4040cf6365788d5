"""Who is at the other end of a connection, and where."""

import ipaddress
import re
from functools import lru_cache
from typing import Literal, NamedTuple

PeerRole = Literal["coordinator", "host"]

MAX_PARSED = 4096  # addresses are asked about at every heartbeat and probe

_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9][A-Za-z0-9._-]*))(?::([0-9]{1,5}))?")


class Peer(NamedTuple):
    role: PeerRole
    name: str

    def __str__(self) -> str:
        return f"{self.role} {self.name}"


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


@lru_cache(maxsize=MAX_PARSED)
def parse_address(text: str, default_port: int) -> Address:
    """Reads `name`, `name:port` or `[IPv6 address]:port`. Raises ValueError."""
    match = _ADDRESS.fullmatch(text)
    if not match or not 0 < (port := int(match[3] or default_port)) <= 65_535:
        raise ValueError(f"{text[:80]!a} is not an address such as gpu001 or 10.0.0.1:7500")
    return Address(match[1] or match[2], port)


@lru_cache(maxsize=MAX_PARSED)
def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


@lru_cache(maxsize=MAX_PARSED)
def is_loopback(host: str) -> bool:
    """Names are not looked up: what one resolves to can change after the check."""
    return host == "localhost" or (is_ip_address(host) and ipaddress.ip_address(host).is_loopback)
