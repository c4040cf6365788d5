"""When each host was last heard. A run of hosts is stamped, and the overdue are found, in bulk."""

from collections.abc import Iterator, MutableMapping
from itertools import repeat
from math import inf

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.intp]


class Numbering:
    """Gives each host a row, which is the same in all the `Stamps` that share it."""

    def __init__(self) -> None:
        self.hosts = [""]  # row 0 stands for any host that has none, and is never stamped
        self.row_of: dict[str, int] = {}

    def rows(self, hosts: list[str]) -> Rows:
        return np.fromiter(map(self.row_of.get, hosts, repeat(0)), np.intp, len(hosts))

    def add(self, host: str) -> int:
        self.row_of[host] = row = len(self.hosts)
        self.hosts.append(host)
        return row


class Stamps(MutableMapping[str, float]):
    """Its order is the longest silent first."""

    def __init__(self, numbering: Numbering) -> None:
        self._numbering, self._row_of = numbering, numbering.row_of
        self._count = 0
        self._first: int | None = None  # the row with the earliest stamp, if that is known
        self._hold(np.full(1, inf))  # infinite in a row with no stamp

    def _hold(self, at_s: NDArray[np.float64]) -> None:
        self._at_s, self._cells = at_s, at_s.data  # one cell is read far sooner from the latter

    def _fit(self) -> NDArray[np.float64]:
        if (rows := len(self._numbering.hosts)) > len(self._at_s):
            self._hold(np.append(self._at_s, np.full(rows, inf)))
        return self._at_s

    def at_s(self, host: str) -> float:
        """Infinite if it has no stamp."""
        row = self._row_of.get(host, 0)
        return self._cells[row] if row < len(self._cells) else inf

    def __getitem__(self, host: str) -> float:
        if (at_s := self.at_s(host)) == inf:
            raise KeyError(host)
        return at_s

    def __contains__(self, host: object) -> bool:
        return self.at_s(host) < inf  # type: ignore[arg-type]

    def __setitem__(self, host: str, at_s: float) -> None:
        row = self._row_of.get(host) or self._numbering.add(host)
        if row >= len(self._cells):
            self._fit()
        cells, first = self._cells, self._first
        if first is not None and (row == first or at_s < cells[first]):
            self._first = None
        self._count += (at_s < inf) - (cells[row] < inf)
        cells[row] = at_s  # type: ignore[call-overload]

    def __delitem__(self, host: str) -> None:
        self[host] = inf

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[str]:
        return iter(self.before(inf))

    @property
    def first_s(self) -> float:
        if self._first is None:
            self._first = int(self._at_s.argmin())
        return self._cells[self._first]

    def before(self, until_s: float) -> dict[str, float]:
        if until_s <= self.first_s:
            return {}
        at_s, hosts = self._at_s, self._numbering.hosts
        rows = (at_s < until_s).nonzero()[0]
        rows = rows[at_s[rows].argsort(kind="stable")]
        return dict(zip(map(hosts.__getitem__, rows.tolist()), at_s[rows].tolist(), strict=True))

    def not_since(self, rows: Rows, from_s: float) -> list[int]:
        """Where among these rows those are that have an earlier stamp, or none."""
        at_s = self._fit()[rows]
        late: list[int] = ((at_s < from_s) | (at_s == inf)).nonzero()[0].tolist()
        return late

    def lacking(self, hosts: list[str]) -> list[str]:
        return [hosts[at] for at in self.not_since(self._numbering.rows(hosts), -inf)]

    def renew(self, rows: Rows, at_s: float) -> None:
        """Each of them has a stamp."""
        self._at_s[rows], self._first = at_s, None

    def shift(self, by_s: float, up_to_s: float) -> None:
        np.minimum(self._at_s + by_s, up_to_s, out=self._at_s, where=self._at_s < inf)
