"""The quorum as one member sees it, in words for an operator."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from firstfault.wire.members import Location, Members

RECOVER_RISK = (
    "If a disk among the coordinators that are up is a snapshot or a former disk, the ledger goes"
    " on without any verdict, plan or action that only the absent ones hold, and a contradicting"
    " plan may follow. When they return, `history` shows those records. With intact disks nothing"
    " is lost."
)
_BRING_BACK = (
    "Bring those back. Only if their disks are lost for good, run"
    " `firstfault recover --absent-lost`."
)
HOSTS_ARE_AHEAD = (
    f"A host has seen records that only the absent coordinators may hold. {_BRING_BACK}"
)
STRANGER = (
    "has another history or member list: check its config, or read its records with"
    " `firstfault history --data-dir` and then move that directory aside"
)


class Standing(Struct, frozen=True):
    name: str
    state: Literal["voting", "catching_up", "troubled", "unreachable"]
    slot: int  # how many records it was last known to hold
    unheard_s: float | None  # None if it has not been heard since this member started
    trouble: str = ""
    release: str = ""  # that it runs, if it has been heard
    location: Location | None = None  # by the ledger, or else by the describing member's file
    store_trouble: str = ""  # why it stores no evidence in some lane, whether or not it votes
    slowness: str = ""  # why it is slow to vote


class Quorum(Struct, frozen=True, kw_only=True):
    name: str
    slot: int
    caught_up: bool
    has_quorum: bool
    needs_recover: bool  # only the absent members' return, or `recover`, ends the wait
    waiting_for: str  # "" if decisions can be made
    risk: str  # of `recover`, when that is needed
    proposer: str  # who would propose next; "" if nobody can
    members: tuple[Standing, ...]
    excused: str = ""  # an absent member that the rest cover for, so that one of them can restart
    warning: str = ""  # why an operator is needed although decisions go on
    mixed_credentials: str = ""  # which machines do not accept each other's, and why
    changing_credentials: str = ""  # which machines have different ones that still work
    is_deaf: bool = False  # a peer hears hosts and this member none, so it cannot judge the job


def describe(
    me: Standing,
    members: tuple[Standing, ...],
    proposer: str,
    *,
    can_catch_up: bool = False,
    excused: str = "",
    known_loss: str = "",
) -> Quorum:
    """`can_catch_up` says whether those that vote are enough for a member that has started."""

    def named(*states: str) -> list[str]:
        return [member.name for member in members if member.state in states]

    majority = len(members) // 2 + 1
    voting, stale, absent = named("voting"), named("catching_up"), named("unreachable")
    has_quorum = len(voting) >= majority
    is_stuck = not (has_quorum or can_catch_up)
    failing = [member.name for member in members if member.trouble not in ("", STRANGER)]
    could_go_on = len(voting + stale) >= majority and me.name not in failing
    needs_recover = is_stuck and bool(absent or named("troubled")) and could_go_on
    reasons = [f"{member.name} {member.trouble}" for member in members if member.trouble]
    if absent:
        start = "" if needs_recover else f": start {'it' if len(absent) == 1 else 'them'}"
        reasons.append(f"{', '.join(absent)} cannot be reached{start}")
    if needs_recover:
        otherwise = "`firstfault coordinators add` any that is new" if known_loss else ""
        reasons.append(
            f"{', '.join(stale)} must catch up, and with so few peers caught up, that takes every"
            f" coordinator: bring back the absent, or {otherwise or 'run `firstfault recover`'}"
        )
    elif stale:
        reasons.append(f"{', '.join(stale)} must catch up")
    if not has_quorum:
        # The members that it cannot reach may be up, and deciding without it.
        is_alone = len(absent) >= majority
        unless = f" If they are up, {me.name} is cut off, and they go on without it." * is_alone
        waiting_for = (
            f"There is no quorum, so verdicts and plans wait: {len(voting)} of {len(members)}"
            f" coordinators can vote, and {majority} must. {'; '.join(reasons)}.{unless}"
        )
    else:
        waiting_for = f"{me.name} is catching up from its peers." if me.name in stale else ""
    return Quorum(
        name=me.name,
        slot=me.slot,
        caught_up=me.state != "catching_up",
        has_quorum=has_quorum,
        needs_recover=needs_recover,
        waiting_for=waiting_for,
        risk=(known_loss or RECOVER_RISK) if needs_recover else "",
        proposer=proposer if has_quorum else "",
        members=members,
        excused=excused,
        warning=_describe_delay(members, majority) if has_quorum else "",
    )


def _describe_delay(members: Iterable[Standing], majority: int) -> str:
    """If no majority can do without a slow member."""
    voting = [member for member in members if member.state == "voting"]
    slow = [f"{member.name} {member.slowness}" for member in voting if member.slowness]
    if len(voting) - len(slow) >= majority:
        return ""
    return (
        f"Verdicts and plans are slow: {'; '.join(slow)}. Check the disks and the load of those"
        " machines, and start any coordinator that is down."
    )


def describe_loss(names: Iterable[str]) -> str:
    return (
        f"{', '.join(names)} started on a new or damaged disk, or an old one, so records or"
        f" acknowledged events may be held only by the absent coordinators. {_BRING_BACK}"
    )


def describe_edit(served_with: Iterable[str]) -> str:
    return (
        f"has run with the coordinators {', '.join(served_with)}, and its file lists under half of"
        " those with whole disks, so decided records could be lost. Put that list back, start"
        " those that are lost under their old names on empty disks, and then use"
        " `firstfault coordinators add` and `retire`"
    )


def describe_outsider(
    name: str, slot: int, members: Members, served_with: tuple[str, ...]
) -> Quorum:
    """For a process that is yet to be added, or was retired or moved, or has an unsafe list."""
    if not members.number:
        why = f"{name} {describe_edit(served_with)}."
    elif moved := members.locations.get(name):
        why = (
            f"The ledger has {name} at {moved.peer_address}, with other ports or another host than"
            " this process's file gives. Stop this one, or run `firstfault coordinators move`."
        )
    else:
        why = (
            f"{name} is not one of the coordinators, which are {', '.join(members.names)}."
            " Stop it, or run `firstfault coordinators add`."
        )
    return Quorum(
        name=name, slot=slot, caught_up=False, has_quorum=False, needs_recover=False,
        waiting_for=why, risk="", proposer="", members=(),
    )  # fmt: skip
