"""A coordinator's data directory, read as the API would answer. Nothing in it is changed."""

from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from firstfault.coordinator.api.errors import Rejected
from firstfault.coordinator.api.reports import Reports, bundle_in
from firstfault.coordinator.ledger_files import API, LEDGER_FILE, LEDGER_KIND, Volumes
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.memory import MemberMemory
from firstfault.recovery import pickles
from firstfault.report import models
from firstfault.store.extent import Extent, ExtentFile
from firstfault.store.logfile import scan
from firstfault.store.reader import EvidenceReader
from firstfault.store.wholeness import repaired_flaws


class Archive(Reports):
    """Has the read methods of firstfault.coordinator.api.client.Client."""

    stale = False
    warning = ""

    def __init__(self, data_dir: Path) -> None:
        super().__init__(EvidenceReader(data_dir))
        try:
            # In this order, so that a running coordinator's writes cannot look like a loss.
            extent = ExtentFile(data_dir).found
            log = scan(data_dir / LEDGER_FILE, LEDGER_KIND)
            self._volumes = Volumes(data_dir)
            facts, end = (record.body for record in log.records), self._volumes.end()
            memory = MemberMemory((), facts, trimming=Trimming(end))
            self._chosen = memory.chosen
            saved = self._volumes.snapshot(API)
            if saved and saved.ends_with(next(self._values(saved.slot - 1), b"")):
                self.history = pickles.load(saved.data)
            for value in self._values(self.history.state.slot):
                self.history.apply(value)
        except (OSError, ValueError) as error:
            raise Rejected(f"cannot read {data_dir} as a data directory: {error}") from error
        reached = Extent(last=end.slot, open_bytes=log.records[-1].end if log.records else 0)
        repaired = repaired_flaws(data_dir)  # their bad bytes stay in the log
        is_short = (extent and reached < extent) or repaired is None
        is_corrupt = log.damage == "corrupt" and log.flaw != (repaired or {}).get(LEDGER_FILE)
        has_hole = is_corrupt or memory.has_gap or self._volumes.is_damaged_at(end)
        if is_short or has_hole:
            self.warning = (
                f"the ledger in {data_dir} is damaged, so this may lack whatever came after its"
                f" first {len(self._chosen):,} records. Read another coordinator's directory."
            )

    def _values(self, first: int) -> Iterator[bytes]:
        chosen = self._chosen
        yield from self._volumes.values(first, chosen.first)
        yield from (chosen[slot] for slot in range(max(first, chosen.first), len(chosen)))

    def count_every_record(self) -> int:
        """It reads those behind the snapshot too, as a restore would."""
        try:
            return sum(1 for _ in self._values(0))
        except (OSError, ValueError) as error:
            raise Rejected(f"this ledger is damaged: {error}") from error

    def events(self, query: models.EventQuery) -> models.EventPage:
        page = super().events(query)
        if page.more or not self.reader.shows_a_loss(query.lane):
            return page
        self.warning = (
            "the events in this directory are damaged, or were never repaired, so some may be"
            " missing. Read another coordinator's directory."
        )
        return replace(page, missing=1)

    def bundle(self, number: int) -> bytes:
        return bundle_in(next(self._values(self.find(number).slot)))

    def incident(self, number: int) -> models.IncidentDetail:
        return self.detail(number, self.storm(number))

    def why(self, host: str, incident: int | None = None) -> models.Why:
        return self.explain_host(host, self.logged(host, incident), incident)
