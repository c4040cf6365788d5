"""Whether the hosts that failed to reach another have shown anything about it.

That takes an address that is one host's and was really tried, accusers that were part of the job
when it stopped, and no word to the contrary from the accused.
"""

import re
from collections.abc import Collection

from firstfault.analyze.judge.lateness import had_arrived, timed_out
from firstfault.analyze.judge.second_hand import may_be_a_victims
from firstfault.analyze.place.lines import TIMED_OUT, Line
from firstfault.analyze.place.stories import Stories, bare

_OF_A_NEW_CONNECTION = re.compile(r"[Cc]onnect (?:to |\[)")


class Accusers:
    def __init__(self, stories: Stories) -> None:
        self._stories, self._lines = stories, stories.starts.lines
        told = stories.all.values()
        self._failures = [x for story in told for x in story.lines if "peer" in x.fields]
        self._connects = [x for x in self._failures if _OF_A_NEW_CONNECTION.search(x.note.text)]
        self._has_trained = stories.has_stepped

    def shared_address(self) -> Line | None:
        """A failure to connect to an address that several hosts have, in a job that never ran."""
        shared = (x for x in self._connects if self._stories.is_shared(bare(x.text("peer"))))
        return None if self._has_trained or len(self._stories.hosts) < 2 else next(shared, None)

    def failed_look_up(self, accused: Collection[str]) -> Line | None:
        """Of the accused's name, by a host that is not seen to have got any further."""
        stories = self._stories
        for line in () if self._has_trained else self._lines:
            if line.kind == "name_not_found" and stories.peer(line) in accused:
                here = stories.on_host.get(line.who.host, ())
                if not any(story.joined or story.blocked for story in here):
                    return line
        return None

    def latecomers(self) -> list[str]:
        """The accusers, if all of them began after the job's last step, and could not connect."""
        stories = self._stories
        accusers = {line.who.host for line in self._failures}
        if not accusers or accusers != {line.who.host for line in self._connects}:
            return []
        if any(s.steps or s.first(TIMED_OUT) for host in accusers for s in stories.on_host[host]):
            return []
        if any("joined" in line.fields and line.who.host in accusers for line in self._lines):
            return []
        if not stories.steps_are_dated:  # a job that has stepped had made its connections
            return sorted(accusers) if self._has_trained else []
        starts = (x for x in self._lines if x.kind in ("launched", "started"))
        began = {x.who.host: x.stamp or x.log.began for x in starts}
        late = (stories.clocks.before_last_step_s(host, began.get(host)) < 0 for host in accusers)
        return sorted(accusers) if all(late) else []

    def came_too_late(self, accused: Collection[str]) -> bool:
        """Whether a host may have lost the accused only by coming after it had timed out."""
        stories = self._stories
        quitters = [host for host in accused if timed_out(stories, host)]
        others = filter(stories.has_waited, stories.hosts.difference(accused))
        return not all(had_arrived(stories, host, each) for host in others for each in quitters)

    def gave_up(self, accused: Collection[str]) -> Line | None:
        """The accused's own error, if that may have ended a wait. Its peers then lose it too."""
        stories = self._stories
        errors = (story.own_error for host in accused for story in stories.on_host.get(host, ()))
        return next((error for error in errors if error and may_be_a_victims(stories, error)), None)

    def accused_in_turn(self, accused: Collection[str]) -> list[str]:
        """The hosts that the accused failed to reach itself, and that have said nothing."""
        stories = self._stories
        own = (x for x in self._failures if x.who.host in accused and x.role == "link")
        peers = set(map(stories.peer, own)).difference(accused, [""])
        return sorted(x for x in peers if not any(s.lines for s in stories.on_host.get(x, ())))
