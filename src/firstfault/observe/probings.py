"""The probes that heartbeats tell of, indexed as they come, so a look reads only the failed."""

from collections.abc import Iterator

from firstfault.evidence.positions import Probe


class Probings:
    def __init__(self) -> None:
        self.passed: dict[str, dict[str, Probe]] = {}  # by target, and then by prober
        self._silent: dict[str, list[Probe]] = {}  # by prober
        self._told: dict[str, tuple[Probe, ...]] = {}  # likewise

    def __bool__(self) -> bool:
        return bool(self._told)

    def hear(self, prober: str, probes: tuple[Probe, ...]) -> bool:
        """In place of its last. Returns whether any has failed."""
        for probe in self._told.pop(prober, ()):
            if (by := self.passed.get(probe.host)) and by.pop(prober, None) and not by:
                del self.passed[probe.host]
        if probes:
            self._told[prober] = probes
        silent = []
        for probe in probes:
            if probe.result == "silent":
                silent.append(probe)
            else:
                self.passed.setdefault(probe.host, {})[prober] = probe
        if silent:
            self._silent[prober] = silent
        else:
            self._silent.pop(prober, None)
        return bool(silent)

    def silent(self) -> Iterator[tuple[str, Probe]]:
        """Each with its prober."""
        return ((prober, probe) for prober, probes in self._silent.items() for probe in probes)
