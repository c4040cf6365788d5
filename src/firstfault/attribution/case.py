"""The working state of one run of the rules: what is claimed, suspected and still wanted."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from math import inf

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.facts import Facts
from firstfault.attribution.graph import Node, WaitGraph
from firstfault.attribution.verdict import Failure, Link, Outcome, Trouble
from firstfault.evidence.positions import Op
from firstfault.job import channels


@dataclass(frozen=True, kw_only=True)
class Claim:
    """A rule's conclusion, before the symptoms behind it are traced."""

    rule: str
    summary: str
    trouble: Trouble = "stuck"
    outcome: Outcome = "attributed"
    hosts: tuple[str, ...] = ()
    ranks: tuple[int, ...] = ()
    links: Sequence[Link] = ()
    ends: Sequence[int] = ()  # it explains what waits on these ranks
    sinks: Sequence[Node] = ()  # and what waits in or behind these operations
    lasted_s: float = inf  # of an outage or a hang, which cannot explain what came before it
    may_resume: bool = False
    check: str = ""
    failure: Failure | None = None
    refines: int | None = None  # the incident whose host this clears


@dataclass(frozen=True)
class Lead:
    """A place where waiting ends, which may yet clear up or become a claim."""

    hosts: tuple[str, ...]
    because: str
    local: bool = False  # known to be these hosts' trouble alone, so others can train on
    last_resort: Claim | None = None  # to conclude, if no other kind of lead is open


class Case:
    def __init__(self, bundle: Bundle, settle_share: float = 1.0) -> None:
        self.facts = Facts(bundle, settle_share)
        self.graph = WaitGraph(self.facts)
        self.open_faults = self.facts.faults  # less those that are known to be the job's own
        self.claims: list[Claim] = []
        self.leads: list[Lead] = []
        self.blamed: set[str] = set()
        self.want_report: set[str] = set()  # hosts whose fresh positions would help
        self.want_ages: set[str] = set()  # suspects whose limits their agents cannot know
        self.want_probe: dict[str, set[str]] = {}  # prober -> targets
        self.want_witnesses: set[str] = set()  # hosts for third parties to probe

    def claim(self, claim: Claim) -> None:
        self.claims.append(claim)
        if claim.outcome == "attributed":
            self.blamed.update(claim.hosts)

    @property
    def unexplained(self) -> bool:
        """Whether the rules of last resort apply: nothing else is, or may be, the cause."""
        return not self.claims and not self.leads

    @cached_property
    def timed_out(self) -> bool:
        """Whether a rank of the view has given up, or has waited for its group's whole time-out."""
        waiters = (w for node in self.graph.nodes if node.in_view for w in node.unordered)
        return self.facts.bundle.final or not self.facts.may_resume(waiters)

    def open_ends(self) -> list[tuple[tuple[str, ...], str]]:
        """The hosts of every claim and lead, each with its reason."""
        claims = [(claim.hosts, claim.summary) for claim in self.claims]
        return claims + [(lead.hosts, lead.because) for lead in self.leads]

    def sinks_with(self, hosts: Iterable[str]) -> list[Node]:
        """The operations in which waiting may end, and that have a member on all these hosts."""
        ends = [*self.graph.sinks, *self._out_of_sight]
        return [node for node in ends if set(hosts) <= set(self.hosts_in(node))]

    @cached_property
    def _out_of_sight(self) -> list[Node]:
        """Operations that all may have reached, as the rest are on a host whose agent is down."""
        facts = self.facts
        down = filter(facts.agent_is_down, facts.silences)
        unseen = {rank for host in down for rank in facts.ranks_on(host)}
        nodes = self.graph.nodes if unseen else []
        return [n for n in nodes if n.in_view and n.blockers and unseen.issuperset(n.blockers)]

    def hosts_in(self, node: Node) -> tuple[str, ...]:
        return self.facts.hosts(node.members)


Rule = Callable[[Case], None]


def name_op(op: Op) -> str:
    return f"{channels.label(op.channel)} {op.name} #{op.seq}"


def name_hosts(hosts: Sequence[str]) -> str:
    """Part of a verdict's bytes, so it is spelled here and changes only with the rules."""
    return ", ".join(hosts[:3]) + (f" and {len(hosts) - 3:,} more hosts" if len(hosts) > 3 else "")


def count_hosts(hosts: Sequence[str]) -> str:
    return "1 host" if len(hosts) == 1 else f"{len(hosts):,} hosts"


def name_ranks(ranks: Sequence[int]) -> str:
    if len(ranks) == 1:
        return f"rank {ranks[0]}"
    if len(ranks) <= 3:
        return f"ranks {', '.join(map(str, ranks))}"
    return f"rank {ranks[0]} and {len(ranks) - 1:,} more"
