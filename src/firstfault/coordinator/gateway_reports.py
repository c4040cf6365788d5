"""What the keeper and the gateways last said, as far as it still holds."""

from collections.abc import Iterable

from msgspec.structs import replace

from firstfault.store.segments import URGENT_FOLDER
from firstfault.store.status import StoreStatus
from firstfault.wire.lives import Lives

SILENT_S = 5.0  # a gateway reports twice a second


class GatewayReports:
    def __init__(self, folders: Iterable[str]) -> None:
        # A gateway says nothing until it has read its files, and is not repaired meanwhile.
        self._reports = {folder: StoreStatus(folder=folder) for folder in folders}
        self._heard_at_s: dict[str, float] = {}

    def hear(self, report: StoreStatus, now_s: float) -> None:
        self._reports[report.folder], self._heard_at_s[report.folder] = report, now_s

    def current(
        self, names: tuple[str, ...], lives: Lives, now_s: float, has_quorum: bool = True
    ) -> list[StoreStatus]:
        """A report says nothing of a later life, and an old one nothing at all."""
        found = []
        for folder, report in self._reports.items():
            silent_s = now_s - self._heard_at_s.get(folder, now_s)
            if silent_s >= SILENT_S:
                who = "the keeper" if folder == URGENT_FOLDER else "the gateway"
                trouble = f"{who} of {folder} has been silent for {silent_s:.0f} s"
                report = replace(report, trouble=trouble, lives={}, settled=None, lacks=())
            elif has_quorum and 2 * len(report.unheard) >= len(names) and not report.trouble:
                trouble = f"the gateway of {folder} does not hear {', '.join(report.unheard)}"
                report = replace(report, trouble=trouble)  # so it cannot tell what it lacks
            if changed := [name for name in names if report.lives.get(name) != lives.get(name, 0)]:
                unrepaired = tuple(dict.fromkeys((*report.unrepaired, *changed)))
                report = replace(report, unrepaired=unrepaired, covered="")
            found.append(report)
        return found
