"""Asks agents for the evidence that is missing: probes, relayed reports and fresh positions."""

from collections.abc import Collection, Iterable
from zlib import crc32

from firstfault.attribution.case import Case
from firstfault.coordinator.watch import Watch
from firstfault.effects import Send
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Ask

WITNESSES = 3  # one more than the rules need
MAX_TARGETS = 512  # several racks; beyond that, the trouble is more likely this coordinator's
FEW_HOSTS = 32  # so few may be asked for their positions every REPORT_EVERY_S
REPORT_EVERY_S = 0.05


class Inquiry:
    def __init__(self, state: JobState, watch: Watch) -> None:
        self._state, self._watch = state, watch
        self._asked: dict[str, tuple[Ask, float]] = {}

    def ask(self, case: Case | None, unseen: list[str], now_s: float) -> list[Send]:
        """`unseen` hosts run ranks, and their own reports are not getting here."""
        relay = self._assign(unseen[:MAX_TARGETS], (), now_s)
        probe: dict[str, set[str]] = {}
        report: Collection[str] = ()
        if case:
            probe = self._assign(sorted(case.want_witnesses), case.want_witnesses, now_s)
            for prober, targets in case.want_probe.items():
                probe.setdefault(prober, set()).update(targets)
            report = case.want_report
        settle_s = self._state.job.timing.settle_s
        report_every_s = REPORT_EVERY_S if len(report) <= FEW_HOSTS else settle_s
        sends, asked = [], {}
        for host in sorted({*relay, *probe, *report} - {""}):
            ask = Ask(
                tuple(sorted(probe.get(host, ()))),
                tuple(sorted(relay.get(host, ()))),
                host in report,
            )
            last, at_s = self._asked.get(host, (None, now_s))
            if ask != last or now_s - at_s >= (report_every_s if ask.report else settle_s / 2):
                sends.append(Send(host, ask))
                at_s = now_s
            asked[host] = ask, at_s
        self._asked = asked
        return sends

    def _assign(
        self, targets: Iterable[str], involved: Collection[str], now_s: float
    ) -> dict[str, set[str]]:
        assigned: dict[str, set[str]] = {}
        for target in targets:
            for witness in self._witnesses(target, involved, now_s):
                assigned.setdefault(witness, set()).add(target)
        return assigned

    def _witnesses(self, target: str, involved: Collection[str], now_s: float) -> list[str]:
        """Spread over the job, and the same at every coordinator, so that asks coincide."""
        state, watch = self._state, self._watch
        hosts = list(state.known)
        start, stride = crc32(target.encode()), len(hosts) // WITNESSES
        chosen: list[str] = []
        for attempt in range(min(len(hosts), MAX_TARGETS)):
            for leg in range(WITNESSES):
                host = hosts[(start + leg * stride + attempt) % len(hosts)]
                unfit = host == target or host in chosen or host in involved or host in state.aside
                if not unfit and watch.is_current(host, now_s) and not watch.has_port_down(host):
                    chosen.append(host)
                    if len(chosen) == WITNESSES:
                        return chosen
        return chosen
