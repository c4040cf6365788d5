"""Whether a process's own error singles out its host, given how the other hosts ended.

A job's ranks run the same code on the same storage, and one fault stops them all within a step. So
errors on several hosts most likely have one cause, however they are worded, and an error that a
dead peer can cause proves nothing beside a dead peer.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace

from msgspec import structs

from firstfault.analyze.judge import lateness
from firstfault.analyze.judge.records import Record
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.lines import TIMED_OUT, Line
from firstfault.analyze.place.log_positions import quiet_hosts
from firstfault.analyze.place.stories import Stories
from firstfault.attribution.postmortem import ALIKE, UNALIKE

# A GPU that reads or writes a peer's memory faults when that peer, or the link to it, goes.
_OF_A_PEERS_MEMORY = frozenset(("illegal_address", "cuda_error", "gpu_app_fault", "nvlink_error"))
_OF_THE_JOB = frozenset(
    {"exception", "exited", "resource_refused", "no_network", "device_assert"}
    | {"collective_mismatch", "dataloader_killed", "illegal_address", "cuda_error", "gpu_app_fault"}
    | {"no_nvlink_fabric", "no_driver", "version_mismatch"}
)
_CLASS = re.compile(r"[A-Z][A-Za-z]*?(?:Error|Exception)")  # ranks may print theirs into one line
_OF_A_CHECK = re.compile(r"\b(?:Value|Assertion|FileNotFound)Error\b")
_GENERAL = frozenset(("RuntimeError", "ValueError"))


def settle(stories: Stories, faults: Sequence[Record], silent: Collection[str]) -> list[Record]:
    """The faults, less those that another explains. Those that may share a cause are marked."""
    # Each host that cannot start says so itself. `doubts` asks whether the others could.
    faults = [
        replace(r, shared=f"start on {r.host}") if r.line.kind == "start_failed" else r
        for r in faults
    ]
    dead = {r.host for r in faults if _is_dead(r)}.union(silent)
    faults = [r for r in faults if not (dead - {r.host} and _may_be_a_loss(r.line))]
    causes = {record.host for record in faults if not _may_follow(record)}.union(silent)
    faults = [r for r in faults if r.host in causes or not causes]
    proven = {record.host for record in faults if _is_dead(record)}
    raised = [record for record in faults if record.host not in proven]
    if not raised:
        return list(faults)
    others = list(_raised_unseen(stories, raised, {record.host for record in faults}))
    folded = any("repeated" in record.line.fields for record in raised)
    folded |= any(record.line.kind == "version_mismatch" for record in raised)  # all would print it
    if len({record.host for record in (*raised, *others)}) < 2 and not folded:
        return list(faults)
    alike = ALIKE if folded or _are_alike(raised) else UNALIKE
    kept = [record for record in faults if record.host in proven]
    return kept + [replace(record, shared=alike) for record in (*raised, *others)]


def may_follow_a_quiet_host(stories: Stories, faults: Sequence[Record]) -> bool:
    """One host raised, and another's log just stops. With no time-out, either may have led."""
    if len({record.host for record in faults}) != 1 or any(record.shared for record in faults):
        return False
    if stories.has_timed_out:
        return False
    if not all(_may_be_a_loss(record.line) for record in faults):
        return False
    quiet = stories.wordless.union(quiet_hosts(stories))
    return 0 < 2 * len(quiet) <= len(stories.wordless.union(stories.job_logs))


def killed_beside(
    stories: Stories, faults: Sequence[Record], weighed: Sequence[Record]
) -> list[Record]:
    """The kills that these faults on a peer's memory may have followed, though reported later.

    Their hosts did not time out with the rest.
    """
    timed_out = {who.host for who, story in stories.all.items() if story.first(TIMED_OUT)}
    if not (faults and timed_out and all(map(_may_follow, faults))):
        return []
    known = timed_out.union(record.host for record in faults)
    kills = (r for r in weighed if r.line.kind == "killed" and r.host not in known)
    return [record for record in kills if not stories.follows_a_wait(record.line)]


def _may_be_a_loss(error: Line) -> bool:
    """Of a peer, in any library and its own words. A bad value or a missing file is none."""
    return lateness.may_come_of_a_peer(error) and not _OF_A_CHECK.search(error.note.text)


def _is_dead(record: Record) -> bool:
    return record.line.kind not in _OF_THE_JOB and not _may_follow(record)


def _may_follow(record: Record) -> bool:
    line = record.line
    of_a_driver = line.role == "hardware" and ("xid" in line.fields or not line.who.is_a_process)
    return line.kind in _OF_A_PEERS_MEMORY and not of_a_driver


def _raised_unseen(stories: Stories, raised: Sequence[Record], known: set[str]) -> Iterator[Record]:
    """Other hosts whose ranks printed a traceback and failed, though no error can be made out."""
    if not any(record.line.kind == "exception" for record in raised):
        return
    writers = Counter(log.path for logs in stories.job_logs.values() for log in logs)
    for host, here in stories.on_host.items():
        if not host or host in known or host.startswith(UNNAMED) or any(s.lines for s in here):
            continue
        for story in here:
            exited = story.failing_exit
            if exited is None or stories.starts.is_unsure(exited):
                continue
            if exited.note.traced and (exited.number("exit_code") or 0) > 0:
                line = structs.replace(exited, role="software", kind="exited")
                if writers[line.log.path] == 1:  # or else the traceback may be another host's
                    yield Record(host, line, "firm", story.who.rank)
                    break


def _are_alike(raised: Sequence[Record]) -> bool:
    """Whether one signature, or one telling class of exception, is found on every host."""
    marks: dict[str, set[str]] = {}
    for record in raised:
        classes = set(_CLASS.findall(record.line.note.text)) - _GENERAL
        marks.setdefault(record.host, set()).update(classes, [record.signature])
    return bool(set.intersection(*marks.values()))
