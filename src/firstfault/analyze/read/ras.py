"""Reads the rows of an NCCL RAS report, as text or JSON, that mean nothing by themselves.

Under "different operation counts", the count that most ranks have comes first. The ranks of each
other count follow it, and may be behind or ahead. In JSON, a process's address precedes its status.
"""

from firstfault.evidence.logs.classify import Reading

ROWS = frozenset(("ras_heading", "ras_row", "ras_entry"))


class Report:
    def __init__(self) -> None:
        self._usual: int | None = None
        self._is_behind = False
        self._address = ""

    def read(self, row: Reading) -> Reading | None:
        """What the row says of a process that is missing or behind, if anything."""
        fields = row.fields
        if row.kind == "ras_entry":
            self._address = str(fields.get("peer", self._address))
            is_missing = "missing" in fields and self._address
            return (
                Reading("symptom", "ras_missing", {"peer": self._address}) if is_missing else None
            )
        if row.kind == "ras_heading":
            self._usual, self._is_behind = None, False
        elif isinstance(count := 0 if "idle" in fields else fields.get("seq"), int):
            self._usual = count if self._usual is None else self._usual
            self._is_behind = count < self._usual
        if self._is_behind and "peer" in fields:
            return Reading("symptom", "ras_behind", {"peer": fields["peer"]})
        return None
