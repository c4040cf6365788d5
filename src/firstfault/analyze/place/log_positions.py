"""Where each rank's log shows it to have ended, and which hosts fell silent.

| Its log shows                                           | State                         |
|---------------------------------------------------------|-------------------------------|
| its own error                                           | crashed                       |
| a time-out or a peer's error                            | failed, waiting in that op    |
| it was stopped at once, because a sibling died          | failed, waiting on the sibling|
| it was alive when others timed out, and did not itself  | running, with nothing pending |
| nothing: the log just ends                              | terminated                    |
"""

from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from firstfault.analyze.place import waits
from firstfault.analyze.place.lines import TIMED_OUT
from firstfault.analyze.place.stories import Stories, Story
from firstfault.attribution.bundle import UNTIMED_S
from firstfault.evidence.positions import Op, Position, RankState
from firstfault.job.channels import pair_channel

_ALIVE = frozenset(("dump_signal", "watchdog_stuck"))


class Endings:
    def __init__(self, stories: Stories) -> None:
        self._stories = stories
        self._told = {rank: story for rank, story in stories.of_rank.items() if story.logs}
        self._timed_out = stories.has_timed_out
        self._link_failed = any(
            line.role == "link" for story in stories.all.values() for line in story.lines
        )
        # The scheduler ended a job that nobody had given up on. What follows is teardown.
        self.cancelled = not (self._timed_out or self._link_failed) and any(
            line.kind == "cancelled" or (line.kind == "sigterm" and not line.note.is_exit)
            for lines in (*stories.launcher.values(), *(s.lines for s in stories.all.values()))
            for line in lines
        )
        self._first_to_exit = {
            story.who.host: rank
            for rank, story in sorted(self._told.items(), reverse=True)
            if not story.first(TIMED_OUT) and (story.own_error or story.blocked)
        }
        self._ops = {} if self.cancelled else waits.pending(stories)

    def positions(self) -> dict[int, Position]:
        found = {rank: self._position(rank, story) for rank, story in self._told.items()}
        all_wait = sum(bool(each.pending) for each in found.values()) == self._stories.layout.ranks
        if all_wait and not (self._timed_out or self._link_failed):
            # Connections closed, so some rank did end first. No launcher says that it was another.
            for rank, story in self._told.items():
                if rank not in self._ops and not story.exits:
                    found[rank] = replace(found[rank], state="terminated", pending=())
        return found

    def silent_hosts(self, heard_from: Collection[int]) -> list[str]:
        """Hosts whose logs all stop at the job's last step, while the rest went on to fail."""
        outlived = self._timed_out or self._link_failed
        return quiet_hosts(self._stories, heard_from) if outlived else []

    def _position(self, rank: int, story: Story) -> Position:
        op = self._ops.get(rank)
        state: RankState = "failed"
        if op is None and story.own_error:
            state = "crashed"
        elif op is None and not self.cancelled:
            op = self._stopped_for(rank)
            if op is None:
                state = "running" if self._timed_out and story.first(_ALIVE) else "terminated"
        # A sequence number from a log counts within a group, so only a group's can be compared.
        done = {op.channel: op.seq - 1} if op and ">" not in op.channel else {}
        return Position(rank, 0, 0, 0, 0, state, (op,) if op else (), done, UNTIMED_S)

    def _stopped_for(self, rank: int) -> Op | None:
        """A launcher ends all of a host's ranks when one exits, before they can time out."""
        sibling = self._first_to_exit.get(self._stories.layout.host(rank))
        return (
            None if sibling is None else Op(pair_channel("launcher", sibling, rank), 1, "shutdown")
        )


def quiet_hosts(
    stories: Stories, heard_from: Collection[int] = (), *, in_any_file: bool = False
) -> list[str]:
    """Those whose logs all stop at the job's last step, unless that is most hosts."""
    layout, silent = stories.layout, []
    # In a file that hosts share, a host with nothing to say looks the same. It is a lead only.
    sharers = Counter(log.path for logs in stories.job_logs.values() for log in logs)
    for host, logs in sorted(stories.job_logs.items()):
        if not in_any_file and all(sharers[log.path] > 1 for log in logs):
            continue
        told = [stories.of_rank.get(rank) for rank in layout.ranks_on(host)]
        quiet = all(story and story.logs for story in told) and not any(
            s.cut or s.lines or s.exits for s in stories.on_host[host]
        )
        alive = any(rank in heard_from for rank in layout.ranks_on(host)) or any(
            line.note.steps_after == 0 for line in stories.launcher.get(host, ())
        )
        if told and quiet and not alive:
            silent.append(host)
    return silent if 2 * len(silent) <= len(stories.job_logs) else []
