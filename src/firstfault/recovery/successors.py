"""The successors that are being prepared, as the ledger has them. It is part of the fold.

    Prepare ──► adopted by a plan, which gives its processes their generation
       └──────► given up: by `Unprepare`, or by any record that makes it useless

A replica has one at most, and a spare is reserved for one at most. A reserved spare stays in the
pool, so any plan may take it.
"""

from collections.abc import Callable, Collection, Iterable

from msgspec import Struct

from firstfault.job.view import Preparation
from firstfault.records import Plan, Prepare, Unprepare

MAX_FAILURES = 2  # of one replica's successors, after which it does without


class Successors(Struct, eq=False):
    open: tuple[Preparation, ...] = ()
    reserved: dict[str, Preparation] = {}  # by spare
    # For each replica, the spares of each successor that failed since it was last asked for.
    failures: dict[int, list[tuple[str, ...]]] = {}

    def prepare(self, record: Prepare, slot: int, is_updated: bool) -> None:
        """`slot` counts the record, so no other in this ledger gives the same ticket."""
        self._keep([*self.open, Preparation(-slot, record.replicas, record.moves, is_updated)])

    def give_up(self, record: Unprepare) -> None:
        self._keep(each for each in self.open if each.replicas != record.replicas)
        for replica in record.replicas if record.failed else ():
            self.failures.setdefault(replica, []).append(record.failed)

    def carry_out(self, plan: Plan) -> dict[int, int]:
        """Returns the ticket of each replica that it adopts."""
        tickets = {r: each.ticket for each in self.open for r in each.replicas if r in plan.adopted}
        replicas, taken = set(plan.replicas), set(plan.moves.values())
        self._keep(each for each in self.open if replicas.isdisjoint(each.replicas))
        self.drop_unless(lambda spare: spare not in taken)
        self.forget_failures(replicas)
        return tickets

    def drop_unless(self, is_usable: Callable[[str], bool]) -> None:
        self._keep(each for each in self.open if all(map(is_usable, each.moves.values())))

    def drop_updated(self, but: Collection[int] = ()) -> None:
        """Those that run a rollout's new code, unless their replicas do too."""
        self._keep(each for each in self.open if not each.is_updated or {*each.replicas} & {*but})

    def forget_failures(self, replicas: Iterable[int]) -> None:
        for replica in replicas:
            self.failures.pop(replica, None)

    def _keep(self, preparations: Iterable[Preparation]) -> None:
        self.open = tuple(preparations)
        self.reserved = {spare: each for each in self.open for spare in each.moves.values()}
