"""The ranks whose silence shows nothing, because the files would not hold their last words.

A rank is silent only in a file that was read to its end, and is of the kind in which other ranks
tell of their waits. A file that is *missing* is still a lead, since nothing can be collected from a
dead host. So is one that just *stops*, if nothing else bears that out. One that is there and is
*unread* is not even that. Nor is a rank silent if its host's end is *unexplained*: it ended by
itself, perhaps after a wait, and showed no fault.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from firstfault.analyze.place.log_positions import quiet_hosts
from firstfault.analyze.place.names import Names
from firstfault.analyze.place.stories import Stories, Story
from firstfault.analyze.read import paths
from firstfault.analyze.read.collect import EMPTY, Collected, dump_rank
from firstfault.analyze.read.logfile import Log

_DIGITS = re.compile(r"\d+")


@dataclass(frozen=True)
class Gap:
    kind: Literal["missing", "stops", "unread", "unexplained"]
    text: str


def find(collected: Collected, stories: Stories, names: Names) -> dict[int, Gap]:
    files = _Files(collected, stories, names)
    unheard = (
        (rank, story)
        for rank in range(stories.layout.ranks)
        if rank not in collected.dumps
        if not ((story := stories.of_rank.get(rank)) and _tells_its_end(story))
    )
    found = {rank: gap for rank, story in unheard if (gap := files.gap(rank, story))}
    for host in list(stories.on_host):
        if line := stories.may_have_given_up(host):
            why = f"it shows no fault, and may have given up a wait: {line.quoted}"
            gap = Gap("unexplained", why)
            undumped = (r for r in stories.layout.ranks_on(host) if r not in collected.dumps)
            for rank in undumped:
                found.setdefault(rank, gap)
    for host in quiet_hosts(stories, collected.dumps):
        if not (collected.dumps or _is_silence_borne_out(stories, host)):
            gap = Gap("stops", f"the log of {host} stops at the last step, and may have been cut")
            found = dict.fromkeys(stories.layout.ranks_on(host), gap) | found
    return found


def _is_silence_borne_out(stories: Stories, host: str) -> bool:
    """A peer names the host, or several of its files, each of one rank, stop at the same step."""
    told = (line for story in stories.all.values() for line in story.lines)
    if any(stories.peer(line) == host for line in (*told, *stories.statements)):
        return True
    stepping = {path for story in stories.on_host[host] for path in story.steps}
    return len({log.who for log in stories.job_logs[host] if log.path in stepping}) > 1


def _tells_its_end(story: Story) -> bool:
    return bool(story.blocked or story.own_error or (story.lines and not story.cut))


class _Files:
    def __init__(self, collected: Collected, stories: Stories, names: Names) -> None:
        self._stories, self._names, self._has_dumps = stories, names, bool(collected.dumps)
        self._dumped = set(map(stories.layout.host, collected.dumps))
        writers: dict[str, set[str]] = defaultdict(set)  # by path
        self._users: dict[str, set[str]] = defaultdict(set)  # by form
        for host, logs in stories.job_logs.items():
            for log in logs:
                writers[log.path].add(host)
                self._users[self._form(log.path)].add(host)
        told = [(story, line) for story in stories.all.values() for line in story.lines]
        telling = {line.log.path: line.log for story, line in told if story.blocked}
        self._telling = set(map(self._form, telling))
        shared = [
            log
            for path, log in telling.items()
            if len(writers[path]) > 1 or not (names.of_file(path) or log.who.is_a_process)
        ]
        self._is_shared = any(not log.damage for log in shared)
        self._damaged = next((log.path for log in shared if log.damage), "")
        self._folded = next((x.log.path for _, x in told if "repeated" in x.fields), "")
        self._empty: dict[str, set[str]] = defaultdict(set)  # forms, by host
        self._unread: dict[str | int, str] = {}  # by rank, or else by host, or else under ""
        for each in collected.skipped:
            host = names.in_path(each.path)
            if each.why == EMPTY:
                self._empty[host].add(self._form(each.path))
            if each.unread and not paths.is_a_kernel_log(each.path):
                self._unread.setdefault(next(self._owners(each.path, host)), each.path)

    def gap(self, rank: int, story: Story | None) -> Gap | None:
        host = self._stories.layout.host(rank)
        if self._folded:
            return Gap("unread", f"{self._folded} folds several ranks' errors into one line")
        if story and story.survived_a_wait and not self._has_dumps:
            return Gap("missing", f"rank {rank} logs a time-out, but steps follow it in that file")
        logs: list[Log] = story.logs if story else []
        forms = {self._form(log.path) for log in logs}
        has_errors_log = self._is_shared or not self._telling.isdisjoint(forms | self._empty[host])
        lacks = "" if self._is_shared else _lacks(rank, story)
        owners: list[str | int] = [rank, host if self._names.exactly(host) else ""]
        unread = next(filter(None, map(self._unread.get, owners)), self._damaged)
        if unread and (lacks or not has_errors_log):
            return Gap("unread", f"{unread} could not be read")
        like_the_rest = self._telling and all(len(self._users[form]) > 1 for form in forms)
        if like_the_rest and not (lacks or has_errors_log):
            lacks = f"rank {rank} has no log of the kind that holds the other ranks' errors"
        if lacks and self._has_dumps:
            # A launcher stops a waiter's siblings before they can write theirs.
            kind: Literal["missing", "unread"] = "unread" if host in self._dumped else "missing"
            return Gap(kind, f"no dump of rank {rank} was found, nor a whole log")
        return Gap("missing", lacks) if lacks else None

    def _form(self, path: str) -> str:
        """Equal for the same file of two hosts or ranks."""
        path = paths.without_random_folders(paths.before_rotation(path.removesuffix(".gz")))
        return _DIGITS.sub("", paths.without_host(path, self._names.in_path(path)))

    def _owners(self, path: str, host: str) -> Iterator[str | int]:
        if rank := paths.fields(path).get("rank"):
            yield int(rank)
        if self._has_dumps and not host and (dumped := dump_rank(path)) is not None:
            yield dumped
        yield host


def _lacks(rank: int, story: Story | None) -> str:
    if story is None or not story.logs:
        return f"no log of rank {rank} was found, or it is empty"
    if story.cut:
        return f"{story.logs[-1].path} is cut short"
    if not any(log.notes or log.began for log in story.logs):
        return f"no line of {story.logs[0].path} is dated or recognized"
    return ""
