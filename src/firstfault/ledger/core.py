"""The ledger with its timers: who proposes when, what is resent, and who is up.

Nothing in here bears on safety, which is all in `member`. There is no election. A member that is
proposing says so every few tens of milliseconds, and the others hold back for as long as it does.
If it falls silent, the next in line finishes whatever value it left accepted.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from itertools import takewhile

from msgspec.structs import replace

from firstfault.effects import Broadcast, Now
from firstfault.ledger import messages as m
from firstfault.ledger.chosen import Archived, Trimming, Volume
from firstfault.ledger.excuser import Excuser
from firstfault.ledger.member import EvidenceToCopy, Member
from firstfault.ledger.memory import MemberMemory, MembersIn
from firstfault.ledger.messages import Envelope, Write
from firstfault.ledger.restart import Restart
from firstfault.ledger.retry import MAX_WAIT_S, Retry
from firstfault.ledger.sightings import PING_S, SLACK, Sighting, Sightings, WriteTimes
from firstfault.ledger.status import (
    HOSTS_ARE_AHEAD,
    STRANGER,
    Quorum,
    Standing,
    describe,
    describe_edit,
    describe_loss,
    describe_outsider,
)
from firstfault.ledger.write_ahead import Effect
from firstfault.wire.lives import NONCE_BITS, Lives, excused
from firstfault.wire.members import Location
from firstfault.wire.trust import Trust

BUSY_PING_S = 0.025  # while proposing
PATIENCE_S = 0.08  # with a proposer that has gone quiet
MAX_PATIENCE_S = 4.0  # after a defeat that was slow to come, unless peers or disks are slower
STAGGER_S = 0.02  # more for each place in line, so that successors do not collide
SLOWEST_BYTES_PER_S = 10e6  # a large value gets this long to arrive before it is sent again
REFETCH_S = 0.1
REWRITE_S = 0.25
HEARS_HOSTS_S, DEAF_S = 2.0, 6.0  # since any was heard; apart, so that a common silence is neither


class CannotRecover(ValueError):
    """`recover` is not needed, or would not help."""


class Ledger:
    def __init__(
        self,
        name: str,
        members: tuple[str, ...],
        log: Iterable[bytes],
        evidence: EvidenceToCopy,
        now: Now,
        nonce: int,
        member: type[Member] = Member,
        *,
        locations: Mapping[str, Location] | None = None,
        members_in: MembersIn | None = None,
        trimming: Trimming | None = None,
        release: str = "",
        opens_incarnation: Callable[[bytes], bool] | None = None,
        archived: Archived = lambda first, end: iter(()),
    ) -> None:
        """`members` and their `locations` are as the cluster's file has them."""
        if name not in members or len(set(members)) != len(members):
            raise ValueError(f"{name} must be among the ledger's members, each listed once")
        # The wall clock is only a good first guess: peers correct a life that is too low.
        life = max(1, now.wall_ns // 10**9) << NONCE_BITS | nonce % (1 << NONCE_BITS)
        self._in_file, self._names_in_file = locations or {}, members
        memory = MemberMemory(members, log, members_in, trimming, opens_incarnation, archived)
        self.began_whole = memory.is_whole
        self.member = member(name, memory, evidence, life, self._in_file.get(name))
        self._release = release
        self.chosen = self.member.memory.chosen
        self.wake_at = now.mono_s
        self._members = self.member.members
        self._seen = Sightings(self.member.peers, now.mono_s)
        self._announced: m.PeerPing | None = None
        self._ping_at_s = self._fetch_at_s = self._held_until_s = -math.inf
        self._want_reports, self._ask, self._query = Retry(), Retry(), Retry()
        self._excuser = Excuser(self.member, self._seen)
        self.restart = Restart(self.member, self._seen)
        self._asked: tuple[m.Ballot, bool] | None = None  # the phase that `_ask` times
        self._slot, self._defeats, self._fetches = len(self.chosen), 0, 0
        self._patience_s, self._phase_began_s = PATIENCE_S, now.mono_s
        self._offered: set[tuple[int, bytes]] = set()  # what it has asked peers to accept, by slot
        self._ticket = 0
        self._reads: set[int] = set()
        self._disk_error = self.store_trouble = ""  # its shell sets the latter, for peers to show
        self.hosts_unheard_s = HEARS_HOSTS_S  # and this
        self.trust: Trust | None = None  # and this
        self.seen_by_hosts: Callable[[], int] = lambda: 0  # the most records that one was told of
        self.served: Lives = {}  # the last `latest_served` that its shell has synced
        self._strangers: Lives = {}  # these lives have another history
        self.is_superseded = False  # its shell must then set this ledger aside, and start again
        self._writes, self._rewrite_at_s = WriteTimes(), math.inf

    def may_propose(self, now: Now) -> bool:
        member = self.member
        return (
            member.caught_up
            and member.attempt is None
            and now.mono_s >= self._quiet_until_s(now.mono_s)
            and self.has_quorum(now.mono_s)
        )

    def is_deciding(self, now: Now) -> bool:
        """Whether this member is proposing, or another has just been heard to."""
        return self.member.attempt is not None or now.mono_s < self._quiet_until_s(now.mono_s)

    def turn(self, now: Now) -> int:
        """How many members that could propose come before this one."""
        before = takewhile(lambda name: name != self.member.name, self._members.names)
        return sum(self._is_up(peer, now.mono_s) for peer in before)

    def files(self) -> dict[str, tuple[str, ...]]:
        """Whom each member's file lists, if it has been heard."""
        heard = {peer: seen.ping.in_file for peer, seen in self._seen.items() if seen.ping.in_file}
        return {self.member.name: self._names_in_file} | heard

    def peers_trusts(self, now: Now) -> dict[str, Trust]:
        heard = (
            (peer, seen.ping) for peer, seen in self._seen.items() if seen.is_heard(now.mono_s)
        )
        return {peer: ping.trust for peer, ping in heard if ping.trust}

    def latest_served(self) -> Lives:
        """The latest life in which each member has caught up, by its own word."""
        said = {peer: seen.ping.served.get(peer, 0) for peer, seen in self._seen.items()}
        said[self.member.name] = self.member.life * self.member.caught_up
        return self.served | {n: life for n, life in said.items() if life > self.served.get(n, 0)}

    def whole_members(self) -> set[str]:
        """Less any whose disk has since been damaged, or is from before a life that it served."""
        told = {peer: seen.ping.served for peer, seen in self._seen.items()}
        told[self.member.name] = self.served
        damaged = {peer for peer, seen in self._seen.items() if seen.ping.restarts}
        return {
            name
            for name in (self.member.whole_members() - damaged) & told.keys()
            if all(lives.get(name, 0) <= told[name].get(name, 0) for lives in told.values())
        }

    def propose(self, value: bytes, now: Now) -> list[Effect]:
        """For slot len(chosen), if `may_propose`. Watch `chosen`: another value may win it."""
        if self.may_propose(now):
            self.member.propose(value)
        return self.tick(now)

    def withdraw(self, is_meant: Callable[[bytes], bool]) -> bool:
        """Stops proposing such a value. False if one may be chosen all the same, in this slot."""
        member, slot = self.member, len(self.chosen)
        if (attempt := member.attempt) and not attempt.accepting and is_meant(attempt.value):
            member.attempt = None
        offered = (value for at, value in self._offered if at == slot)
        return not any(map(is_meant, filter(None, (*offered, member.memory.vote(slot).value))))

    def read(self, now: Now) -> tuple[int, list[Effect]]:
        """Once `member.is_fresh(ticket)`, `chosen` holds all that anyone had seen by this call."""
        self._ticket += 1
        self._reads.add(self._ticket)
        self._query = Retry()
        return self._ticket, self.tick(now)

    def end_read(self, ticket: int) -> None:
        self._reads.discard(ticket)

    def recover(self, now: Now, absent_lost: bool = False) -> list[Effect]:
        """Lets the members that are up go on without the rest. They must be a majority."""
        quorum = self.quorum(now)
        if quorum.has_quorum:
            raise CannotRecover(
                "a majority of coordinators can vote, so there is nothing to recover"
            )
        if not quorum.needs_recover:
            raise CannotRecover(
                f"`recover` would not help. {quorum.waiting_for} A coordinator that is lost for"
                " good can be started under its old name with an empty data directory."
            )
        if (known_loss := self.known_loss(quorum.members)) and not absent_lost:
            raise CannotRecover(known_loss)
        return self.waive_absent(now)

    def known_loss(self, standings: Iterable[Standing]) -> str:
        """Why `recover` is unsafe, unless the whole disks that are up meet every majority.

        If they do, one of them has accepted each record. A host that has seen more shows that a
        disk only looks whole.
        """
        whole, present = self.whole_members(), _present(standings)
        if len(whole.intersection(present)) + self._members.majority <= len(self._members.names):
            return describe_loss(name for name in present if name not in whole)
        peers = (seen for peer, seen in self._seen.items() if peer in present)
        held = [self.member.memory.frontier, *(max(p.count, p.ping.frontier) for p in peers)]
        return HOSTS_ARE_AHEAD if self.seen_by_hosts() > max(held) else ""

    def waive_absent(self, now: Now) -> list[Effect]:
        """Raises CannotRecover."""
        member, present = self.member, _present(self.quorum(now).members)
        if not member.keeps_enough(present) or member.doubts_the_edit:
            raise CannotRecover(
                f"the file's list has changed, and {', '.join(present)} are under half of the last"
                " one, so decided records could be lost. Start the others."
            )
        member.waive({name: member.memory.lives[name] for name in present})
        return self.tick(now)

    def on_message(self, peer: str, envelope: Envelope, now: Now) -> list[Effect]:
        member, body = self.member, envelope.body
        self._run(now.mono_s)
        life, attempt = envelope.lives.get(peer, 0), member.attempt
        # Only the longer of two histories can tell, so it tells the other.
        is_told = isinstance(body, m.PeerPing) and body.strangers.get(member.name) == member.life
        if life and (is_told or member.has_another_history(envelope)):
            self._strangers = self._strangers | {peer: life}
        if self._strangers.get(peer) == life and peer in self._seen:
            self.is_superseded |= self._supersedes_this(envelope, now.mono_s)
        is_stranger = self._strangers.get(peer) == life or member.is_stranger(envelope)
        is_heeded = not is_stranger and member.receive(peer, envelope)
        self._follow_members(now.mono_s)
        if not member.is_member or not (seen := self._seen.get(peer)):
            return self.tick(now)
        if not is_heeded:
            if is_stranger:
                ping = m.PeerPing(False, trouble=STRANGER)
                self._seen[peer] = Sighting(now.mono_s, life, 0, ping, seen.answered_at_s)
            elif isinstance(body, m.WantReport):
                self._send_ping((peer,), self._ping(now.mono_s), now.mono_s)  # its life is too low
            return self.tick(now)
        self._sight(peer, seen, envelope, now.mono_s)
        proposing = (
            body.proposing
            if isinstance(body, m.PeerPing)
            else isinstance(body, m.Prepare | m.Accept)
        )
        if proposing and envelope.count == self._slot == len(self.chosen):
            self._hold_back(now, self._patience_s)
        effects = member.take_effects()  # its own acceptor may refuse it too
        self._follow_members(now.mono_s)
        if attempt and not member.attempt and attempt.slot == len(self.chosen):
            self._back_off(now)
        return self._stamp(effects, now) + self.tick(now)

    def _supersedes_this(self, envelope: Envelope, now_s: float) -> bool:
        """Whether another history is this ledger's own, as a `recover` went on with it.

        It must have a `recover` that this one lacks. A quorum then shows that the operator chose
        it. So does its having all of this one's too, once a majority is heard with another.
        """
        memory, ping = self.member.memory, envelope.body
        if not isinstance(ping, m.PeerPing) or self.has_quorum(now_s):
            return False
        ours, theirs = memory.openings, ping.openings
        if not theirs or theirs[-1] in ours:
            return False
        has_quorum = bool(ping.incarnation)
        if envelope.origin != memory.origin:  # unless one began on empty disks, they are unrelated
            return has_quorum and any(opening.slot == 1 for opening in ours + theirs)
        heard = (seen.ping for seen in self._seen.values() if seen.is_heard(now_s))
        strangers = sum(each.trouble == STRANGER for each in heard)  # a silent peer proves nothing
        return has_quorum or (theirs[: len(ours)] == ours and strangers >= self._members.majority)

    def _run(self, now_s: float) -> None:
        self._seen.run(now_s)
        self.member.misses = self._seen.misses(now_s)

    def _sight(self, peer: str, seen: Sighting, envelope: Envelope, now_s: float) -> None:
        member, life, ping = self.member, envelope.lives[peer], envelope.body
        is_back = life != seen.life or not seen.is_heard(now_s)
        if life != seen.life:
            seen = self._seen[peer] = Sighting(life=life, answered_at_s=now_s)
        seen.at_s, seen.count = now_s, max(seen.count, envelope.count)
        if isinstance(ping, m.PeerPing) and ping.caught_up >= seen.ping.caught_up:
            if ping.caught_up > seen.ping.caught_up:
                self._want_reports = Retry()
            if envelope.lives.get(member.name) == member.life:
                seen.hear_echo(ping.echoes.get(member.name, -math.inf), now_s)
            seen.ping = ping
        if is_back:
            self._send_ping((peer,), self._ping(now_s), now_s)
            self._want_reports = Retry()

    def on_written(self, now: Now, error: str = "") -> list[Effect]:
        """After an error the same records are written again, and until then nothing is vouched."""
        self._disk_error = error
        if error:
            self._rewrite_at_s = now.mono_s + REWRITE_S
        else:
            self._writes.end(now.mono_s)
            self.member.synced()
        return self.tick(now)

    def on_recalled(self, peer: str, volume: Volume, now: Now) -> list[Effect]:
        """One that is retired answers too, since it may be alone in knowing that."""
        self.member.send((peer,), m.Values(volume.start, volume.values))
        return self.tick(now)

    def tick(self, now: Now) -> list[Effect]:
        member, now_s = self.member, now.mono_s
        self._run(now_s)
        member.archive()
        effects = member.take_effects()
        self._follow_members(now_s)
        if self._slot != len(self.chosen):
            self._slot, self._defeats, self._patience_s = len(self.chosen), 0, PATIENCE_S
            self._held_until_s = self._fetch_at_s = -math.inf
            self._query = Retry()
            self._offered = {each for each in self._offered if each[0] >= self._slot}
        if now_s >= self._rewrite_at_s and member.write_ahead.writing:
            self._rewrite_at_s = math.inf
            effects.append(member.write_ahead.writing)
        if not member.is_member:
            self.wake_at = self._rewrite_at_s
            return self._stamp(effects, now)
        member.check_caught_up()
        self.wake_at = min(
            self._excuser.tick(now_s),
            self._catch_up(now_s),
            self._fetch(now_s),
            self._drive(now),
            self._poll(now_s),
            self._announce(now_s),
            self._rewrite_at_s,
        )
        effects += member.take_effects()
        self._follow_members(now_s)
        return self._stamp(effects, now)

    def _follow_members(self, now_s: float) -> None:
        """Under a new list, each peer is told how this member stands, and is asked to report."""
        if self._members is self.member.members:
            return
        self._members = self.member.members
        self._seen.follow(self.member.peers, now_s)
        self._announced, self._want_reports, self._query = None, Retry(), Retry()
        self.wake_at = now_s

    def _catch_up(self, now_s: float) -> float:
        member = self.member
        if not member.wants_reports:
            self._want_reports = Retry()
            return math.inf
        if self._want_reports.fire(now_s):
            stale = [
                peer
                for peer, seen in self._seen.items()
                if not (source := member.source(peer))
                or seen.ping.caught_up > source.caught_up
                or seen.ping.covers > source.covers
                or source.knew != member.memory.lives
            ]
            member.send(tuple(stale), m.WantReport())
        return self._want_reports.at_s

    def _fetch(self, now_s: float) -> float:
        ahead = [
            peer
            for peer, seen in self._seen.items()
            if seen.count > len(self.chosen) and seen.is_heard(now_s)
        ]
        if not ahead:
            return math.inf
        if now_s >= self._fetch_at_s:
            # First whoever spoke last, as it is the likeliest to be alive; then each in turn.
            self._fetches = 0 if self._fetch_at_s == -math.inf else self._fetches + 1
            ahead.sort(key=lambda peer: -self._seen[peer].at_s if not self._fetches else 0)
            self.member.send((ahead[self._fetches % len(ahead)],), m.WantValues())
            self._fetch_at_s = now_s + min(REFETCH_S * (1 + self._fetches), MAX_WAIT_S)
        return self._fetch_at_s

    def _drive(self, now: Now) -> float:
        member, now_s = self.member, now.mono_s
        if member.attempt and not self.has_quorum(now_s):
            member.attempt = None  # so that the value is decided afresh when the quorum returns
        unfinished = member.memory.vote(len(self.chosen)).value
        if unfinished is not None and self.may_propose(now):
            member.propose(unfinished)
        if not (attempt := member.attempt):
            return until_s if (until_s := self._quiet_until_s(now_s)) > now_s else math.inf
        transfer_s = len(attempt.value) / SLOWEST_BYTES_PER_S if attempt.accepting else 0.0
        if self._asked != (attempt.ballot, attempt.accepting):
            self._asked, self._ask = (attempt.ballot, attempt.accepting), Retry()
            self._phase_began_s = now_s
            self._ask.fire(now_s, transfer_s)  # the member has just sent it
        elif self._ask.fire(now_s, transfer_s):
            member.ask(tuple(name for name in self._members.names if self._is_up(name, now_s)))
        return self._ask.at_s

    def _poll(self, now_s: float) -> float:
        if not self._reads or self.member.is_fresh(max(self._reads)):
            return math.inf
        if self._query.fire(now_s):
            self.member.send(self._members.names, m.ReadQuery(self._ticket))
        return self._query.at_s

    def _announce(self, now_s: float) -> float:
        ping = self._ping(now_s)
        if ping.proposing:
            self._ping_at_s = min(self._ping_at_s, now_s + BUSY_PING_S)
        if now_s >= self._ping_at_s or replace(ping, proposing=False) != self._announced:
            self._send_ping(self.member.peers, ping, now_s)
            self._seen.pinged(now_s)
            self._announced = replace(ping, proposing=False)
            self._ping_at_s = now_s + (BUSY_PING_S if ping.proposing else PING_S)
        return self._ping_at_s

    def _send_ping(self, to: tuple[str, ...], ping: m.PeerPing, now_s: float) -> None:
        self.member.send(to, replace(ping, sent_s=now_s, echoes=self._seen.echoes()))

    def _ping(self, now_s: float) -> m.PeerPing:
        member, has_quorum = self.member, self.has_quorum(now_s)
        return m.PeerPing(
            member.caught_up, bool(member.attempt), self._trouble(now_s), member.waivers,
            member.covers, member.misses, member.name in member.settled, self._release,
            self._strangers, self.store_trouble, self._names_in_file,
            self.hosts_unheard_s < HEARS_HOSTS_S, member.is_whole,
            0 if has_quorum else member.memory.frontier, self.served,
            member.memory.incarnation if has_quorum else 0, self.trust, self._writes.slow_s(now_s),
            openings=member.memory.openings, restarts=self.restart.is_needed,
        )  # fmt: skip

    def _hold_back(self, now: Now, wait_s: float) -> None:
        until_s = now.mono_s + wait_s + STAGGER_S * self.turn(now)
        self._held_until_s = max(self._held_until_s, until_s)

    def _quiet_until_s(self, now_s: float) -> float:
        """A slow proposer is waited for only as long as this member would be slow itself."""
        if self._held_until_s == -math.inf:
            return -math.inf
        return self._held_until_s + SLACK * self._seen.pace_s(lambda seen: seen.lag_s, now_s)

    def _back_off(self, now: Now) -> None:
        """Rivals that cannot hear each other's pings still stop outbidding each other.

        The winner's pings may come as seldom as answers did, so it gets longer than those took.
        """
        took_s = now.mono_s - self._phase_began_s
        write_s = self._seen.pace_s(lambda seen: seen.ping.write_s, now.mono_s)
        most_s = max(MAX_PATIENCE_S, SLACK * max(self._writes.slow_s(now.mono_s), write_s))
        self._patience_s = min(max(self._patience_s, 2 * took_s), most_s)
        self._hold_back(now, min(self._patience_s * 2 ** min(self._defeats, 16), most_s))
        self._defeats += 1

    def _stamp(self, effects: list[Effect], now: Now) -> list[Effect]:
        if any(isinstance(effect, Write) for effect in effects):
            self._writes.begin(now.mono_s)
        for effect in effects:
            match effect:
                case Broadcast(message=Envelope(body=m.Accept(slot=slot, value=value))):
                    self._offered.add((slot, value))
        return effects

    def _trouble(self, now_s: float) -> str:
        if self._disk_error:
            return f"cannot write to its disk ({self._disk_error})"
        if self._writes.is_stuck(now_s):
            return f"has waited over {self._writes.limit_s(now_s):.0f} s for its disk"
        if self.member.doubts_the_edit and (served := self.member.memory.served):
            heard = (seen.is_heard(now_s) for seen in self._seen.values())
            pings = (seen.ping.is_whole for seen in self._seen.values())
            if all(heard) and None not in (self.member.is_whole, *pings):
                return describe_edit(served.names)
        return ""

    def _is_up(self, name: str, now_s: float) -> bool:
        """Whether it is caught up and was heard lately."""
        if name == self.member.name:
            return self.member.caught_up
        return self._seen[name].is_up(now_s)

    def has_quorum(self, now_s: float) -> bool:
        voters = int(self.member.caught_up and not self._trouble(now_s))
        for peer, seen in self._seen.items():
            voters += self._is_up(peer, now_s) and not seen.ping.trouble
        return voters >= self._members.majority

    def is_in_touch(self, now_s: float) -> bool:
        """Whether a majority has lately answered, so that no `recover` has gone on without it."""
        answering = sum(seen.has_answered(now_s) for seen in self._seen.values())
        return 1 + answering >= self._members.majority

    def quorum(self, now: Now) -> Quorum:
        member, names, now_s = self.member, self._members.names, now.mono_s
        if not member.is_member:
            served_with = member.memory.served.names if member.memory.served else ()
            return describe_outsider(member.name, len(self.chosen), self._members, served_with)
        mine = Sighting(now_s, member.life, len(self.chosen), self._ping(now_s))
        seen = {**self._seen, member.name: mine}
        located = self._members.locate(self._in_file)
        standings = {
            name: replace(seen[name].standing(name, member.name, now_s), location=located.get(name))
            for name in names
        }
        proposer = next((name for name in names if self._is_up(name, now_s)), "")
        covers = [seen[name].ping.covers for name in names if standings[name].state == "voting"]
        known_loss = self.known_loss(standings.values())
        # Whether `recover` is safe shows only once each has read its files.
        is_reading = any(seen[name].ping.is_whole is None for name in _present(standings.values()))
        quorum = describe(
            standings[member.name], tuple(standings.values()), proposer,
            can_catch_up=member.are_enough(covers) or (is_reading and bool(known_loss)),
            excused=excused(member.memory.lives, self._members),
            known_loss=known_loss,
        )  # fmt: skip
        hearing = (seen[name].ping.hears_hosts for name in names if self._is_up(name, now_s))
        is_deaf = self.hosts_unheard_s >= DEAF_S and any(hearing)
        return replace(quorum, caught_up=member.caught_up, is_deaf=is_deaf)


def _present(standings: Iterable[Standing]) -> list[str]:
    return [each.name for each in standings if each.state in ("voting", "catching_up")]
