"""Turns an operator's wish to add, move or retire a coordinator into the next list of members.

The change is worked out afresh for each slot that it is proposed in, from the list that is in force
there. It waits until a majority has settled under that list, in the ledger and at every gateway,
and it is refused if the coordinators that are sound could not carry on under the new one.
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Now
from firstfault.ledger.core import Ledger
from firstfault.records import Coordinators, Entry
from firstfault.recovery.refusals import Refused, require_unrefused
from firstfault.wire.members import MAX_COORDINATORS, Location, Members

PATIENCE_S = 5.0  # for the last change, or a restart, to be copied


class _Wish(Struct, frozen=True):
    entry: Entry
    until_s: float


def members_in(value: bytes) -> Members | None:
    """The list that a ledger value brings in. The ledger asks this of every value."""
    if Coordinators.__name__.encode() not in value[:64]:  # a record's type comes first
        return None
    record = records.decode(value).record
    return record.members if isinstance(record, Coordinators) else None


class Membership:
    def __init__(self, ledger: Ledger, location: Location | None) -> None:
        self._ledger, self._location = ledger, location
        self._wishes: dict[str, _Wish] = {}  # by request id
        self.refusals: dict[str, Refused] = {}
        # What each gateway last said: the list that it knows to be settled, and who is unrepaired.
        self.gateways: dict[str, tuple[int | None, Collection[str]]] = {}

    def request(self, entry: Entry, hosts: Collection[str], now: Now) -> None:
        """Raises Refused."""
        change = entry.record
        if isinstance(change, Coordinators) and change.name in hosts:
            raise Refused(f"{change.name} is the name of a host")
        self._wishes[entry.request_id] = _Wish(entry, now.mono_s + PATIENCE_S)

    def cancel(self, request_id: str) -> None:
        self._wishes.pop(request_id, None)
        self.refusals.pop(request_id, None)

    def proposal(self, recorded: Collection[str], now: Now) -> bytes | None:
        for request_id, wish in list(self._wishes.items()):
            change = wish.entry.record
            if request_id in recorded or not isinstance(change, Coordinators):
                del self._wishes[request_id]
                continue
            try:
                members = self._after(change)
                require_unrefused(request_id, recorded)
                if not (why := self._why_wait(change, members, now)):
                    record = replace(change, members=members)
                    return records.encode(replace(wish.entry, record=record, wall_ns=now.wall_ns))
                if now.mono_s >= wish.until_s:
                    raise Refused(why)
            except Refused as refusal:
                del self._wishes[request_id]
                self.refusals[request_id] = refusal
        return None

    def _after(self, change: Coordinators) -> Members:
        before, name, location = self._ledger.member.members, change.name, change.location
        if change.verb == "add" and name in before.names:
            raise Refused(f"{name} is a coordinator already")
        if change.verb != "add" and name not in before.names:
            raise Refused(f"no coordinator is named {name}; there are {', '.join(before.names)}")
        if change.verb != "add" and len(before.names) == 1:
            raise Refused(f"{name} is the only coordinator: add another first")
        others = {peer: at for peer, at in before.locations.items() if peer != name}
        if change.verb == "retire":
            return Members(before.peers_of(name), locations=others)
        if change.verb == "add" and len(before.names) == MAX_COORDINATORS:
            raise Refused(f"there are {MAX_COORDINATORS} coordinators, which is the most")
        if location is None:
            raise Refused(f"`{change.verb}` needs the host and ports of {name}")
        if self._location and len(location.bulk_ports) != len(self._location.bulk_ports):
            raise Refused(
                f"{name} needs {len(self._location.bulk_ports)} bulk_ports, like the rest"
            )
        names = before.names if change.verb == "move" else (*before.names, name)
        for each, listed in self._ledger.files().items():
            if each != name and 2 * len(listed) < len(names):
                raise Refused(
                    f"{each} was started with a file that lists only {', '.join(listed)}, so the"
                    " loss of a minority of disks could begin a second ledger. Restart it with the"
                    " new file first"
                )
        return Members(names, locations=others | {name: location})

    def _why_wait(self, change: Coordinators, after: Members, now: Now) -> str:
        member, told = self._ledger.member, self.gateways.values()
        unrepaired = {name for _, names in told for name in names}
        voting = {each.name for each in self._ledger.quorum(now).members if each.state == "voting"}
        stay = after.peers_of(change.name)
        unsound = [name for name in stay if name not in voting or name in unrepaired]
        # The one that is added or moved has an empty disk, and must catch up from the rest.
        if unsound and len(stay) - len(unsound) < after.majority:
            return (
                f"that would leave too few sound coordinators, with {', '.join(unsound)} down or"
                " catching up. Wait for those, or retire or move them first"
            )
        if not member.may_change_members or any(n != member.members.number for n, _ in told):
            return "the coordinators are still copying evidence after the last change; try again"
        return ""
