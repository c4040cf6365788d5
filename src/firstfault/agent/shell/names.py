"""Finds other hosts' addresses before a fault makes them urgent.

An agent looks up the hosts that its ranks work with as soon as it has a place, and again now and
then. It also tells the coordinators its own address. So when a name server fails it, an agent can
ask them for any address that it still lacks, as a spare or a far witness does.
"""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from firstfault import tasks
from firstfault.agent.core.partners import partners
from firstfault.config.addresses import probe_address
from firstfault.config.cluster import Config
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank import run_folder as files
from firstfault.wire.addresses import PATIENCE_S, SLOW_S, AddressBook
from firstfault.wire.messages import MAX_UNRESOLVED, Heartbeat
from firstfault.wire.peers import Address, is_ip_address, is_loopback

SITE_LOOKUPS_PER_S = 2000.0  # by all agents together, which sets each one's pace
ROUND_GAP_S = 60.0  # between two rounds, or ten times as long as one takes
ASK_AGAIN_S = 10.0  # the coordinators may know no more than the name servers


class Names:
    def __init__(self, config: Config, host: str, run_dir: Path) -> None:
        self._config, self._host = config, host
        self.book = AddressBook(run_dir / files.ADDRESSES)
        self._partners: list[str] = []
        self._orders: tuple[Job, View] | None = None
        self._hosts_at: tuple[object, dict[str, str | None]] = (None, {})  # under which orders
        self._missed: dict[str, None] = {}  # hosts that a probe had no address for
        self._asked_at_s: dict[str, float] = {}
        self._rounds: asyncio.Task[None] | None = None

    @property
    def own(self) -> str:
        """The address that this host's name leads others to, if it has a name and knows that."""
        name = self._name(self._host)
        address = None if is_ip_address(name) else self.book.peek(name)
        return address if address and not is_loopback(address) else ""

    def address_of(self, host: str) -> Address:
        """By its name, if nothing better is known."""
        address = probe_address(self._config, host)
        return Address(self.book.peek(address.host) or address.host, address.port)

    async def find_own(self) -> None:
        """An earlier agent's word serves only if the servers fail: this host may have moved."""
        name = self._name(self._host)
        if not is_ip_address(name) and (lookup := self.book.refresh(name)):
            await asyncio.wait([asyncio.wrap_future(lookup)], timeout=PATIENCE_S)

    def follow(self, job: Job, view: View) -> None:
        """Where hosts are given by address, there is nothing to find."""
        self._orders = job, view
        if is_ip_address(self._name(self._host)):
            return
        place = view.places(job).get(self._host)
        inside, across = ([], []) if place is None else partners(job, view, place)
        meets_at = [] if job.elastic else [view.holder(job, 0)]
        wanted = list(dict.fromkeys(filter(None, inside + across + meets_at)))
        if self._rounds is None or wanted != self._partners:
            self.close()
            self._partners = wanted
            gap_s = len(job.hosts) / SITE_LOOKUPS_PER_S
            self._rounds = tasks.keep_running("looking up names", lambda: self._look_up(gap_s))

    def host_at(self, address: str) -> str | None:
        """The one other holder that has this address, if there is one. Any thread may ask."""
        orders = self._orders
        if orders and (self._hosts_at[0] is not orders or address not in self._hosts_at[1]):
            found: dict[str, str | None] = {address: None}
            counts = Counter[str]()
            for host in orders[1].places(orders[0]):
                if known := self.book.peek(self._name(host)):
                    counts[known] += 1
                    found[known] = host if counts[known] == 1 and host != self._host else None
            kept = self._hosts_at[1] if self._hosts_at[0] is orders else {}
            self._hosts_at = orders, kept | found
        return self._hosts_at[1].get(address)

    def miss(self, host: str) -> None:
        if len(self._missed) < MAX_UNRESOLVED:
            self._missed[host] = None

    def learn(self, addresses: dict[str, str]) -> None:
        """By host."""
        for host, address in addresses.items():
            with suppress(ValueError):
                self.book.suggest(self._name(host), address)

    def keep(self) -> None:
        with suppress(OSError):  # the run folder is gone or full, and ranks can look names up too
            self.book.write()

    def complete(self, beat: Heartbeat) -> Heartbeat:
        """Adds this host's address, and the hosts whose addresses it wants."""
        own, wanted = self.own, self._unresolved()
        if not own and not wanted:
            return beat
        beat = replace(beat, address=own, unresolved=wanted)
        return replace(beat, calm=0, still=0) if wanted else beat

    def close(self) -> None:
        if self._rounds:
            self._rounds.cancel()

    def _name(self, host: str) -> str:
        return probe_address(self._config, host).host

    def _unresolved(self) -> tuple[str, ...]:
        now_s, missed, self._missed = time.monotonic(), self._missed, {}
        self._asked_at_s = {h: s for h, s in self._asked_at_s.items() if now_s - s < ASK_AGAIN_S}
        due = [host for host in missed if host not in self._asked_at_s]
        self._asked_at_s.update(dict.fromkeys(due, now_s))
        return tuple(due)

    async def _look_up(self, gap_s: float) -> None:
        """Names with no address come first. Once one of them fails, it asks for them all."""
        while True:
            names = {host: self._name(host) for host in (self._host, *self._partners)}
            began_s = time.monotonic()
            for host in sorted(names, key=lambda each: bool(self.book.peek(names[each]))):
                if lookup := self.book.refresh(names[host]):
                    await asyncio.wait([asyncio.wrap_future(lookup)], timeout=SLOW_S + gap_s)
                if self.book.is_failing(names[host]):
                    for lacking in (each for each in names if not self.book.peek(names[each])):
                        self.miss(lacking)
                await asyncio.sleep(gap_s)
            self.keep()
            is_whole = all(map(self.book.peek, names.values()))
            rest_s = ROUND_GAP_S if is_whole else ASK_AGAIN_S
            await asyncio.sleep(
                max(rest_s, 10 * min(time.monotonic() - began_s, len(names) * gap_s))
            )
