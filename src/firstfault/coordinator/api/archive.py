"""A coordinator's data directory, read as the API would answer. Nothing in it is changed."""

from pathlib import Path

from firstfault.coordinator.api import models
from firstfault.coordinator.api.errors import Rejected
from firstfault.coordinator.api.reports import Reports, bundle_in
from firstfault.coordinator.server import LEDGER_FILE, LEDGER_KIND
from firstfault.ledger.memory import Memory
from firstfault.store.logfile import read_records
from firstfault.store.reader import EvidenceReader


class Archive(Reports):
    """Has the read methods of firstfault.coordinator.api.client.Client."""

    stale = False

    def __init__(self, data_dir: Path) -> None:
        super().__init__(EvidenceReader(data_dir))
        try:
            self._values = Memory((), read_records(data_dir / LEDGER_FILE, LEDGER_KIND)).chosen
            for value in self._values:
                self.history.apply(value)
        except (OSError, ValueError) as error:
            raise Rejected(f"cannot read {data_dir} as a data directory: {error}") from error

    def bundle(self, number: int) -> bytes:
        return bundle_in(self._values[self.find(number).slot])

    def incident(self, number: int) -> models.IncidentDetail:
        return self.detail(number, self.storm(number))

    def why(self, host: str) -> models.Why:
        return self.explain_host(host, self.logged(host))
