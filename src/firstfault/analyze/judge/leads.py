"""The hosts that are worth a look, and whether a list of candidates is complete.

`ambiguous` says that the origin is among its hosts. Where that rests on elimination, every other
host must be seen to have waited, and some candidate must not. A few hosts that are unaccounted for
join the list. Otherwise nobody is named, and all of them are leads. A list of one would convict its
host, so a doubt that leaves only one candidate names nobody either.
"""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from firstfault.analyze.judge import lateness, second_hand
from firstfault.analyze.judge.evidence import Evidence
from firstfault.analyze.judge.records import Record
from firstfault.analyze.place.layout import UNNAMED
from firstfault.analyze.place.log_positions import quiet_hosts
from firstfault.attribution.case import MAX_AMBIGUOUS_HOSTS, name_hosts
from firstfault.attribution.results import NOBODY
from firstfault.attribution.verdict import Finding, HostLead, Verdict

MAX_LEADS = 64

_BY_ELIMINATION = ("no_last_words", "lost_peer", "silent_host", "hang", "unproven_record")
_OF_GIVING_UP = ("exception", "killed", "exited")  # the kinds of line that may end a wait
_STOPS = "its logs stop at the last step, as a dead host's do, and as logs that were cut do"
_IF_IT_WAS_CUT = (
    "See whether it went down. If it did not, collect its log again: if that tells of a wait, "
    "any host may be the origin."
)


def naming_nobody(finding: Finding, summary: str, leads: Iterable[str]) -> Finding:
    """Its ranks stay if no file names their hosts, since no lead can then stand for them."""
    finding = replace(finding, outcome="unattributed", summary=summary, proof=NOBODY, claim=None)
    has_names = not all(host.startswith(UNNAMED) for host in finding.hosts)
    return replace(finding, hosts=(), ranks=() if has_names else finding.ranks, leads=tuple(leads))


class Leads:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._stories = evidence, (stories := evidence.stories)
        self._records: dict[str, Record] = {}  # each host's first
        for record in (*evidence.faults.values(), *evidence.leads):
            self._records.setdefault(record.host, record)
        self._quiet = quiet_hosts(stories, evidence.dumped, in_any_file=True)
        self._waited = evidence.waiting.union(filter(stories.has_waited, stories.hosts))
        # A rank's dump speaks for it too.
        self._mute = [x for x in stories.with_a_mute_rank if x not in evidence.waiting]

    def completed(self, finding: Finding, is_in_doubt: bool) -> Finding:
        """Takes an ambiguous one. `is_in_doubt` if its own proof does not bound its hosts."""
        listed, hosts = finding.hosts, self._stories.hosts
        if 0 < sum(host.startswith(UNNAMED) for host in listed) < len(listed):
            summary = f"{finding.summary}, and no file names the host of every candidate"
            return naming_nobody(finding, summary, self._in_order(listed))
        is_stated = finding.rule == "unproven_record" and self._evidence.are_leads_stated
        has_one_end = finding.rule == "dead_path" and len(listed) < 2
        if has_one_end and len(hosts) > 1:
            return naming_nobody(finding, finding.summary, listed)
        if is_stated and all("untried" in record.line.fields for record in self._evidence.leads):
            return self.unless_alone(finding)  # nothing was sent to it
        if is_stated or not (is_in_doubt or finding.rule in _BY_ELIMINATION):
            return finding
        if any(map(self._may_have_got_it, listed)):
            summary = f"{finding.summary}, and any host that sent to it may be the origin"
            return naming_nobody(finding, summary, self._in_order(listed))
        unseen = self._unaccounted_for(listed)
        candidates = self._in_order((*listed, *unseen))
        if unseen and self._stories.ran_out and not self._stories.has_timed_out:
            summary = f"{finding.summary}, and the scheduler ended a job that may have been sound"
            return naming_nobody(finding, summary, listed)
        is_complete = set(candidates).issuperset(self._mute)
        if all(map(self._only_lacks_lines, listed)) and not (unseen and is_complete):
            if not unseen and self._said_to_be_gone(is_complete).issuperset(listed):
                return replace(finding, hosts=candidates)
            summary = f"{finding.summary}, unless the last lines logged there were lost"
            nobody = naming_nobody(finding, summary, candidates)
            return replace(nobody, check=_IF_IT_WAS_CUT)
        if not unseen and hosts.intersection(listed) - self._waited:
            return self.unless_alone(replace(finding, hosts=candidates))
        if not unseen:
            summary = f"{finding.summary}, and every host waited"
            return naming_nobody(finding, summary, candidates)
        if any(host.startswith(UNNAMED) for host in unseen):
            summary = f"{finding.summary}, and some ranks are not seen to have waited"
            return naming_nobody(finding, summary, candidates)
        summary = f"{finding.summary}, and nothing shows that {name_hosts(unseen)} had waited"
        if hosts.issubset(candidates) or len(candidates) > MAX_AMBIGUOUS_HOSTS:
            return naming_nobody(finding, summary, candidates)
        return replace(finding, hosts=candidates, summary=summary)

    def unless_alone(self, finding: Finding) -> Finding:
        if len(finding.hosts) != 1 or len(self._stories.hosts) < 2:
            return finding
        summary = f"{finding.summary}, and a sound host could have left the same files"
        return naming_nobody(finding, summary, finding.hosts)

    def ranked(self, verdict: Verdict) -> tuple[HostLead, ...]:
        """An attributed verdict's are the hosts that may have failed beside those that it names."""
        found: dict[str, str] = {}
        for host, why in self._all(verdict):
            if host and not host.startswith(UNNAMED):
                found.setdefault(host, why)
        named = verdict.hosts if verdict.outcome == "attributed" else ()
        return tuple(HostLead(*each) for each in found.items() if each[0] not in named)[:MAX_LEADS]

    def _all(self, verdict: Verdict) -> Iterator[tuple[str, str]]:
        evidence, stories = self._evidence, self._stories
        for finding in verdict.findings if verdict.outcome != "attributed" else ():
            yield from ((x, self._why(x, finding)) for x in (*finding.hosts, *finding.leads))
        if verdict.outcome == "ambiguous":
            return
        if verdict.outcome == "attributed":
            told = (line for story in stories.all.values() for line in story.lines)
            # Otherwise the job may have ended before they could speak.
            if stories.has_timed_out or any(line.role == "link" for line in told):
                yield from ((host, _STOPS) for host in self._quiet if host not in self._waited)
            yield from ((r.host, _told(r)) for r in evidence.leads if r.may_be_old)
            for error in filter(None, (story.own_error for story in stories.all.values())):
                if error.kind == "killed" and lateness.may_be_a_wait(stories, error):
                    yield error.who.host, f"it may only have given up a wait: {error.quoted}"
            return
        if len(self._records) < len(stories.hosts):
            yield from ((host, _told(record)) for host, record in self._records.items())
        unseen = stories.hosts - self._waited
        for line in (line for story in stories.all.values() for line in story.lines[:2]):
            if (peer := stories.peer(line)) in unseen and line.kind != "store_lost":
                yield peer, f"a peer lost it, and it is not seen to have waited: {line.quoted}"
        if 2 * len(unseen) <= len(stories.hosts):
            yield from ((host, self._why(host, None)) for host in self._in_order(sorted(unseen)))
        mute = [host for host in self._mute if host in self._waited]
        if verdict.findings[0].rule == "no_last_words" and 2 * len(mute) <= len(stories.hosts):
            yield from ((host, "not every rank there is seen to have waited") for host in mute)
        yield from ((record.host, _told(record)) for record in evidence.noted)

    def _unaccounted_for(self, listed: Sequence[str]) -> tuple[str, ...]:
        """A slow host loses its peers too, once one of them has given up on it."""
        stories = self._stories
        others = sorted(x for x in stories.hosts.difference(listed) if not self._had_left(x))
        quitters = [
            x for x in listed if self._may_have_given_up(x) or lateness.timed_out(stories, x)
        ]
        return tuple(
            host
            for host in others
            if host not in self._waited
            or not all(lateness.had_arrived(stories, host, each) for each in quitters)
        )

    def _may_have_got_it(self, host: str) -> bool:
        record, stories = self._records.get(host), self._stories
        if record is None or lateness.may_be_a_wait(stories, record.line):
            return False
        return second_hand.may_be_of_what_it_got(stories, record.line)

    def _only_lacks_lines(self, host: str) -> bool:
        """Lost lines may tell of a wait, and a GPU that hung elsewhere leaves no trace."""
        gaps = map(self._evidence.gaps.get, self._stories.layout.ranks_on(host))
        kinds = {gap.kind for gap in gaps if gap}
        return bool(kinds) and kinds <= {"stops", "missing"} and host not in self._records

    def _said_to_be_gone(self, all_others_waited: bool) -> set[str]:
        """Peers also lose a host that has given up its wait for a rank that hung elsewhere."""
        stories = self._stories
        told = (line for story in stories.all.values() for line in story.lines)
        words = (
            line
            for line in told
            if stories.peer(line)
            if all_others_waited
            or "missing_ranks" in line.fields
            or lateness.failed_within_a_step(stories, line.who.host)
        )
        return {stories.peer(x) for x in (*words, *stories.statements) if "untried" not in x.fields}

    def _had_left(self, host: str) -> bool:
        """Whether it has no rank, and the job stepped on after its last step."""
        stories = self._stories
        own = max((story.last_step for story in stories.on_host.get(host, ())), default=0)
        reached = max((story.last_step for story in stories.all.values()), default=0)
        return not stories.layout.ranks_on(host) and 0 < own < reached - 1

    def _may_have_given_up(self, host: str) -> bool:
        stories = self._stories
        errors = filter(None, (story.own_error for story in stories.on_host.get(host, ())))
        is_told = stories.may_have_given_up(host) is not None
        return is_told or any(second_hand.may_be_a_victims(stories, error) for error in errors)

    def _in_order(self, hosts: Sequence[str]) -> tuple[str, ...]:
        """If the first may have given up a wait, it points at the few that never came."""
        stories = self._stories
        silent = [x for x in hosts if x not in self._waited and not stories.has_spoken(x)]
        record = self._records.get(hosts[0]) if hosts else None
        has_own_cause = record is not None and record.line.kind not in _OF_GIVING_UP
        has_quitter = not has_own_cause and any(map(self._may_have_given_up, hosts[:1]))
        first = silent if has_quitter and 2 * len(silent) < len(stories.hosts) else []
        return tuple(dict.fromkeys((*first, *hosts)))

    def _why(self, host: str, finding: Finding | None) -> str:
        stories = self._stories
        if record := self._records.get(host):
            doubt = second_hand.why(stories, record.line)
            return f"{doubt}: {record.line.quoted}" if doubt else _told(record)
        if gap := next(
            filter(None, map(self._evidence.gaps.get, stories.layout.ranks_on(host))), None
        ):
            return _STOPS if gap.kind == "stops" else gap.text
        if host in self._quiet and host not in self._waited:
            return _STOPS
        if finding and host in finding.hosts and finding.rule not in _BY_ELIMINATION:
            return finding.summary
        if host in self._waited:
            return "it lost a peer or timed out, but may have been late itself"
        return "it is not seen to have waited for any other host"


def _told(record: Record) -> str:
    if record.may_be_old:
        return f"nothing shows that this is of the failure, and not older: {record.line.quoted}"
    return record.line.quoted
