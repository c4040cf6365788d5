"""Where each host stands: set aside, struck, or lately back. It is part of the ledger's fold.

Nothing is decided here. Each closing says what it means for its hosts, so a change of policy never
changes what an old ledger adds up to. Ages are by the entries' own stamps.
"""

from collections.abc import Callable, Iterable

from msgspec import Struct

from firstfault.recovery.records import Aside, Closing


class Strike(Struct, frozen=True):
    incident: int
    wall_ns: int


class Standings:
    def __init__(self) -> None:
        self.aside: dict[str, Aside] = {}
        self.aside_at_ns: dict[str, int] = {}
        self.strikes: dict[str, list[Strike]] = {}
        self.returned_at_ns: dict[str, int] = {}  # hosts that came back to the pool by themselves

    def close(self, closing: Closing, wall_ns: int) -> None:
        if closing.clears:
            self.restore([h for h, why in self.aside.items() if why.incident in closing.clears])
            self._keep_strikes(lambda strike: strike.incident not in closing.clears)
        self.set_aside(closing.aside, wall_ns)
        for host in closing.struck:
            self.strikes.setdefault(host, []).append(Strike(closing.incident, wall_ns))

    def set_aside(self, hosts: dict[str, Aside], wall_ns: int) -> None:
        """A quarantine is never replaced: it is what marks the host's fatal record as handled."""
        for host, why in hosts.items():
            before = self.aside.get(host)
            if before is None or not (before.standing == "quarantined" or why.returns):
                self.aside[host], self.aside_at_ns[host] = why, wall_ns

    def is_condemned(self, host: str) -> bool:
        """Whether a fatal record could change nothing for it."""
        why = self.aside.get(host)
        return why is not None and why.standing in ("quarantined", "held") and not why.returns

    def restore(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            self.aside.pop(host, None)
            self.aside_at_ns.pop(host, None)

    def release(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            self.restore([host])
            self.strikes.pop(host, None)
            self.returned_at_ns.pop(host, None)

    def age(self, oldest_ns: int) -> None:
        """Forgets the strikes and returns from before then."""
        self._keep_strikes(lambda strike: strike.wall_ns >= oldest_ns)
        self.returned_at_ns = {h: at for h, at in self.returned_at_ns.items() if at >= oldest_ns}

    def _keep_strikes(self, keep: Callable[[Strike], bool]) -> None:
        kept = {host: list(filter(keep, strikes)) for host, strikes in self.strikes.items()}
        self.strikes = {host: strikes for host, strikes in kept.items() if strikes}
