"""How far each host's clock is from this one, so that operators are told whose its errors were.

Two coordinators line their own clocks up by the hosts', since either may be gone when it matters.
It can excuse a link's error, by putting it beside another host's dead GPU, and never convicts.
Time in transit only ever makes a clock look slow, so a host's is taken to have gone back only once
it has looked so for a while, or if its agent says that it was set. What it read before it was set
is kept until the next epoch, since errors were dated by it. It also goes into the ledger, since a
jump may come after a verdict, or before this coordinator is replaced.
"""

from collections.abc import Iterable, Mapping
from heapq import nlargest
from math import inf
from statistics import median_low

from firstfault.effects import Now
from firstfault.evidence.clock import NOTABLE_NS, Setting
from firstfault.records import ClockSet, Reading

BELIEVED_AFTER_S = 5.0
SAMPLED_HOSTS = 7
MAX_SETTINGS = 8  # of one host
RECORD_EVERY_S = 5.0  # at most. For one host the gap doubles with each record in an epoch
LONGEST_GAP_S = 3600.0
NEVER_SET = Setting()


class HostClocks:
    def __init__(self) -> None:
        self._zeros: dict[str, tuple[int, float]] = {}  # its time at our monotonic 0, and when seen
        self._late_since_s: dict[str, float] = {}
        # By host, and then by agent and number, oldest first: the setting's `after`, and its zero.
        self._settings: dict[str, dict[tuple[int, int], tuple[int, int]]] = {}
        self._were_set: set[str] = set()  # those that have ever had more than one
        self._unrecorded: set[str] = set()
        self._gaps: dict[
            str, tuple[float, float]
        ] = {}  # a host's last record, and the gap after it
        self._recorded_at_s = -inf

    def hear(
        self,
        host: str,
        wall_ns: int,
        now_s: float,
        incarnation: int = 0,
        setting: Setting = NEVER_SET,
    ) -> None:
        zero_ns, known = wall_ns - int(now_s * 1e9), self._zeros.get(host)
        if setting.agent:  # it is an earlier agent's, and is news only with this one's first word
            keys = {(incarnation, 0), (setting.agent, setting.number)}
            if keys.isdisjoint(self._settings.get(host, ())):
                self._note_setting(host, setting.agent, setting, zero_ns)
            setting = NEVER_SET
        is_new = self._note_setting(host, incarnation, setting, zero_ns)
        is_late = known and zero_ns < known[0] - NOTABLE_NS and not (is_new and setting.number)
        if not is_late or now_s - self._late_since_s.setdefault(host, now_s) >= BELIEVED_AFTER_S:
            has_jumped = known and abs(zero_ns - known[0]) > NOTABLE_NS
            if has_jumped or (is_new and len(self._settings[host]) > 1):
                self._unrecorded.add(host)
            self._zeros[host] = zero_ns, now_s
            self._late_since_s.pop(host, None)

    def ahead_s(self, now: Now) -> dict[str, float]:
        own_ns = now.wall_ns - int(now.mono_s * 1e9)
        least_ns, most_ns = own_ns - NOTABLE_NS, own_ns + NOTABLE_NS
        return {
            host: round((zero_ns - own_ns) / 1e9, 3)
            for host, (zero_ns, _) in self._zeros.items()
            if not least_ns <= zero_ns <= most_ns
        }

    def skew_ns(self, host: str, other: str) -> int:
        """How far the first one's clock is ahead; 0 unless both have been heard."""
        ours, theirs = self._zeros.get(host), self._zeros.get(other)
        return ours[0] - theirs[0] if ours and theirs else 0

    def readings(self, now: Now, hosts: Iterable[str] = ()) -> dict[str, tuple[Reading, ...]]:
        """For each host, or each of `hosts`, whose clock has read otherwise than it does now."""
        found, own_ns = {}, now.wall_ns - int(now.mono_s * 1e9)
        for host in hosts or sorted(self._were_set):
            if len(settings := self._settings[host]) > 1:
                *earlier, last = ((*key, *each) for key, each in settings.items())
                zero_ns = self._zeros[host][0]
                if any(abs(each[3] - zero_ns) > NOTABLE_NS for each in earlier):
                    found[host] = tuple(
                        Reading(agent, after, round((ns - own_ns) / 1e9, 3), number)
                        for agent, number, after, ns in (*earlier, (*last[:3], zero_ns))
                    )
        return found

    def next_record(self, now: Now) -> ClockSet | None:
        """The ledger is never trimmed, so a clock that keeps jumping is recorded less and less."""
        if not self._unrecorded or now.mono_s - self._recorded_at_s < RECORD_EVERY_S:
            return None
        due = [h for h in sorted(self._unrecorded) if sum(self._gaps.get(h, ())) <= now.mono_s]
        readings = self.readings(now, due) if due else {}
        self._unrecorded.difference_update(host for host in due if host not in readings)
        return ClockSet(readings) if readings else None

    def note_recorded(self, record: ClockSet, now_s: float) -> None:
        for host, (*_, last) in record.readings.items():
            if host not in self._settings:  # it is from before this coordinator started
                continue
            if next(reversed(self._settings[host])) == (last.incarnation, last.number):
                self._unrecorded.discard(host)
            gap_s = 2 * self._gaps[host][1] if host in self._gaps else RECORD_EVERY_S
            self._gaps[host], self._recorded_at_s = (now_s, min(gap_s, LONGEST_GAP_S)), now_s

    def forget_earlier_settings(self) -> None:
        self._gaps = {}
        for host in self._were_set:
            settings = self._settings[host]
            while len(settings) > 1 and host not in self._unrecorded:
                del settings[next(iter(settings))]

    def sample_s(self, now: Now) -> dict[str, float]:
        """The same for a few hosts that were heard last, however near their clocks are."""
        hosts = nlargest(SAMPLED_HOSTS, self._zeros, key=lambda host: self._zeros[host][1])
        return {host: round(self._ahead_ns(host, now) / 1e9, 3) for host in hosts}

    def apart_ns(self, sample_s: Mapping[str, float], now: Now) -> int | None:
        """How far this clock is ahead of the one that took the sample, if it can tell."""
        known = [host for host in sample_s if host in self._zeros]
        gaps_ns = [int(sample_s[host] * 1e9) - self._ahead_ns(host, now) for host in known]
        return median_low(gaps_ns) if gaps_ns else None

    def _note_setting(self, host: str, agent: int, setting: Setting, zero_ns: int) -> bool:
        """Whether it is new. One keeps its zero through a stop of the whole machine."""
        settings, key = self._settings.setdefault(host, {}), (agent, setting.number)
        if known := settings.get(key):
            if zero_ns >= known[1] - NOTABLE_NS:
                settings[key] = setting.after, zero_ns
            return False
        if setting.number:  # this coordinator may have started since
            former = setting.former_after, zero_ns - int(setting.by_s * 1e9)
            settings.setdefault((agent, setting.number - 1), former)
        settings[key] = setting.after, zero_ns
        if len(settings) > 1:
            self._were_set.add(host)
        while len(settings) > MAX_SETTINGS:
            del settings[next(iter(settings))]
        return True

    def _ahead_ns(self, host: str, now: Now) -> int:
        return self._zeros[host][0] - (now.wall_ns - int(now.mono_s * 1e9))
