"""One member of the ledger: single-decree Paxos for each slot, safe when disks are lost.

There is no time in here. Any order, loss or repetition of calls is safe, by these rules:

1. A vote leaves only after it is synced. A report to a new life need not wait: if its sender
   forgets what it said, it does so by starting a life that must catch up too.
2. A disk cannot show that it is old, so every start begins a new *life*, which votes only once it
   has caught up: from enough caught-up peers to make a majority without it, or else from all.
   A peer that covers for an excused member counts for both (see `firstfault.wire.lives`).
3. Every message carries the latest known life of each member. A reply from a life that is known
   to be over does not count. So a vote that a member forgot either reached it again while it
   caught up, or is struck out by whoever else votes after that.
4. Members whose decided values differ ignore each other. No reply counts from one that is too far
   behind for that to be told.
5. Members work together only under one list of members. Every message carries the sender's list,
   and one under another list only gets a notice. A later list is adopted from a notice, since its
   sender has then compared the two histories.
6. A list gains or loses one member at a time, and only once a majority has *settled* under the
   present list: each has copied a majority that knew of it. So any majority of any list includes
   a member that holds what a majority of that list, or of an earlier one, vouched for.
7. Until the ledger has a list of its own, an operator may edit the file's and restart them all.
   A disk then serves only if the new list meets every majority of the one that it last served in.
   If the edit dropped a member, those that meet it must have whole disks.

An excusal is always safe, but costs its member a catching up. So it needs a majority's answers to
a roll call, and a member heeds news of its own excusal even from a life that is over.
"""

from collections.abc import Collection
from typing import Protocol

from msgspec import Struct
from msgspec.structs import replace

from firstfault.effects import Broadcast, Send
from firstfault.ledger import messages as m
from firstfault.ledger.chosen import SlotMark
from firstfault.ledger.memory import (
    Confirmed,
    Fact,
    Learned,
    Listed,
    MemberMemory,
    Met,
    Served,
    Voted,
    Whole,
    encode,
)
from firstfault.ledger.messages import Ballot, Envelope, Vote
from firstfault.ledger.write_ahead import Effect, WriteAhead
from firstfault.wire.lives import NONCE_BITS, Lives, are_enough, excusal, excusing, show_one_moment
from firstfault.wire.members import MAX_COORDINATORS, Location, Members

MAX_VALUES_BYTES = 4 << 20  # in one message, unless a single value is larger


class EvidenceToCopy(Protocol):
    """Whatever else a new life must copy from the peers that it catches up from."""

    def inventory(self) -> bytes: ...

    def covers(self, inventory: bytes) -> bool:
        """Whether all that a peer's inventory lists is synced here."""


class Attempt(Struct):
    slot: int
    ballot: Ballot
    value: bytes
    accepting: bool = False  # in the second phase
    outranks: Ballot = m.NO_BALLOT  # the highest ballot in which a promiser accepted a value
    voters: Lives = {}  # in this phase


class Absence(Struct):
    """A roll call that is under way."""

    peer: str
    ticket: int
    witnesses: Lives = {}


class PeerReport(Struct, frozen=True):
    """A peer's report, while this member catches up or comes to cover for another."""

    life: int
    caught_up: bool
    knew: Lives
    covers: int
    count: int
    inventory: bytes | None  # None once it is copied

    @property
    def worth(self) -> tuple[int, bool, int, int]:
        """A later report replaces this one only if it is worth more, or the goal would recede."""
        return self.life, self.caught_up, sum(self.knew.values()), self.covers


class Member:
    def __init__(
        self,
        name: str,
        memory: MemberMemory,
        evidence: EvidenceToCopy,
        life: int,
        location: Location | None = None,
    ) -> None:
        """`life` needs fresh random low bits. The rest is a first guess, raised as needed."""
        self.name, self.memory, self._location = name, memory, location
        self.write_ahead = WriteAhead()
        self.life = life
        self._evidence = evidence
        self.files_are_whole: bool | None = True  # its shell knows, once it has read them
        self._whole_peers: Lives = {}  # the lives that have said so
        self._last_round = (0, 0)  # the slot, and the highest round used or refused in it
        self.misses: tuple[str, ...] = ()  # the peers that have long given no answer
        self._roll_calls = 0
        for fact in memory.summary(memory.chosen.first) if memory.lacks_summary else ():
            self.write_ahead.write(encode(fact))  # so that the next start reads no volume again
        self._begin_life()

    @property
    def members(self) -> Members:
        return self.memory.members

    @property
    def peers(self) -> tuple[str, ...]:
        return self.members.peers_of(self.name)

    @property
    def is_member(self) -> bool:
        """False before it is added, and once it is retired or has moved elsewhere."""
        members = self.members
        return members.includes(self.name, self._location) and self.keeps_enough(members.names)

    def keeps_enough(self, names: Collection[str]) -> bool:
        """Whether these hold, between them, all that was vouched for under the file's last list."""
        served = self.memory.served
        if served is None or self.members.number:
            return True
        renamed = self.name in names and self.name not in served.names and served.name not in names
        kept = sum(name in names for name in served.names) + renamed
        return 2 * kept >= len(served.names)

    @property
    def is_whole(self) -> bool | None:
        """Its disk is neither new nor damaged, or was repaired since. None until that is known."""
        return self.memory.is_whole and self.files_are_whole

    def whole_members(self) -> set[str]:
        peers = {peer for peer, life in self._whole_peers.items() if self.is_current(peer, life)}
        return peers | {self.name} if self.is_whole else peers

    @property
    def doubts_the_edit(self) -> bool:
        """Whether a dropped member may hold what the rest lack. If so, nobody may catch up."""
        served = self.memory.served
        if served is None or self.members.number:
            return False
        kept = set(served.names).intersection(self.members.names)
        keeps_all = len(kept) == min(len(served.names), MAX_COORDINATORS)
        return not keeps_all and not self.keeps_enough(self.whole_members())

    def _begin_life(self) -> None:
        if (known := self.memory.lives.get(self.name, 0)) >= self.life:
            self.life += ((known >> NONCE_BITS) + 1 - (self.life >> NONCE_BITS)) << NONCE_BITS
        self.caught_up = False
        self.rebuilt = False  # caught up from members that had all started afresh too
        if self.is_member:
            self._note(Met({self.name: self.life}))
        self._begin_list()

    def _begin_list(self) -> None:
        """Nothing that was gathered under another list, or in another life, counts."""
        self.covers = 0  # the excusal of the member that it covers for
        self.settled: set[str] = set()  # the members that are known to be
        self.attempt: Attempt | None = None
        self.absence: Absence | None = None
        self.waivers: tuple[Lives, ...] = ()
        self.waived: tuple[str, ...] = ()  # the peers that it has been allowed to do without
        self._sources: dict[str, PeerReport] = {}
        self._read: dict[str, tuple[int, int]] = {}  # member -> a life, and its latest ticket
        self.check_caught_up()

    def take_effects(self) -> list[Effect]:
        """Call after any other method. Messages to itself are delivered here."""
        effects: list[Effect] = []
        while batch := self.write_ahead.take():
            for effect in batch:
                if isinstance(effect, Send) and effect.to == self.name:
                    if isinstance(effect.message, Envelope):
                        self.receive(self.name, effect.message)
                else:
                    effects.append(effect)
        return effects

    def send(self, to: tuple[str, ...], body: m.Body) -> None:
        envelope = self._seal(body)
        if peers := tuple(name for name in to if name != self.name):
            self.write_ahead.ready.append(Broadcast(peers, envelope))
        if self.name in to:
            self.write_ahead.ready.append(Send(self.name, envelope))

    def vouch(self, to: str, body: m.Body) -> None:
        self.write_ahead.send_when_synced(Send(to, self._seal(body)))

    def is_current(self, name: str, life: int) -> bool:
        return life >= self.memory.lives.get(name, 0)

    def receive(self, sender: str, envelope: Envelope) -> bool:
        """Returns False if the message's body is ignored, by rule 3, 4 or 5."""
        life = envelope.lives.get(sender, 0)
        if self.is_stranger(envelope):
            return False
        if envelope.members.number > self.members.number and isinstance(envelope.body, m.Notice):
            self._note(Met(envelope.lives))
            self._note(Listed(envelope.members, envelope.origin))
            self._outlive()
        elif envelope.members.number > self.members.number and isinstance(envelope.body, m.Values):
            self._learn(envelope.body)
        if not self._works_with(sender, envelope):
            return False
        is_current = self.is_current(sender, life)
        # Two that had each excused the other would otherwise never find that out.
        if is_current or envelope.lives.get(self.name, 0) > self.life:
            self._note(Met(envelope.lives))
            self._outlive()
        if not is_current:
            return False
        meant_for_this_life = envelope.lives.get(self.name) == self.life
        match body := envelope.body:
            case m.Promise() | m.Accepted() | m.StateReport() | m.ReadAnswer() if (
                self._cannot_compare(envelope)
            ):
                pass  # it is asked again, and fetches the values meanwhile
            case m.Prepare() | m.Accept() if self.caught_up:
                self._vote(sender, body)
            case m.Promise() | m.Accepted():
                self._tally(sender, life, body)
            case m.Refusal():
                self._last_round = max(self._last_round, (body.slot, body.promised.round))
                if (a := self.attempt) and a.slot == body.slot and a.ballot < body.promised:
                    self.attempt = None
            case m.Chosen():
                self._note(Confirmed(body.slot, body.ballot))
            case m.WantValues():
                self._send_values(sender, envelope.count)
            case m.Values():
                self._learn(body)
            case m.WantReport() if not self.doubts_the_edit:
                votes = tuple(sorted(self.memory.votes.items()))
                inventory = self._evidence.inventory()
                self.send((sender,), m.StateReport(self.caught_up, votes, inventory, self.covers))
            case m.StateReport() if meant_for_this_life and self.wants_reports:
                self._adopt(sender, envelope, body)
            case m.ReadQuery() if self.caught_up:
                self.send((sender,), m.ReadAnswer(body.ticket, self.memory.frontier))
            case m.ReadAnswer() if meant_for_this_life and body.frontier <= len(self.memory.chosen):
                self._read[sender] = max((life, body.ticket), self._read.get(sender, (0, 0)))
            case m.RollCall() if self.caught_up:
                self.send((sender,), m.Missing(body.ticket, self.misses))
            case m.Missing() if meant_for_this_life:
                self._witness(sender, life, body)
            case m.PeerPing():
                if body.is_whole:
                    self._whole_peers = self._whole_peers | {sender: life}
                self.settled.update([sender] if body.settled else ())
                for waiver in body.waivers:
                    self.waive(waiver)
        if self.attempt and self.attempt.slot < len(self.memory.chosen):
            self.attempt = None
        self.check_caught_up()
        return True

    def is_stranger(self, envelope: Envelope) -> bool:
        """Whether its sender has another history, or a file that lists other members."""
        theirs, ours = envelope.members, self.members
        differs = theirs.number == ours.number and set(theirs.names) != set(ours.names)
        return differs or self.has_another_history(envelope)

    def has_another_history(self, envelope: Envelope) -> bool:
        memory, body = self.memory, envelope.body
        if memory.origin and envelope.origin not in (b"", memory.origin):
            return True
        # Its sender may have trimmed our end.
        if isinstance(body, m.Values) and memory.contradicts(body.start.slot, body.start.digest):
            return True
        return memory.contradicts(envelope.count, envelope.digest)

    def _cannot_compare(self, envelope: Envelope) -> bool:
        """Its sender's history ends among the volumes. The values that follow show it any fork."""
        return 0 < envelope.count < self.memory.chosen.first

    def _learn(self, found: m.Values) -> None:
        for slot, value in enumerate(found.values, found.start.slot):
            self._note(Learned(slot, value))

    def _works_with(self, sender: str, envelope: Envelope) -> bool:
        if envelope.members.number < self.members.number and self._cannot_compare(envelope):
            self._send_values(sender, envelope.count)
            return False
        if envelope.members.number != self.members.number:
            self.send((sender,), m.Notice())
            return False
        is_notice = isinstance(envelope.body, m.Notice)
        return self.is_member and sender in self.members.names and not is_notice

    def _outlive(self) -> None:
        """Starts over if a higher life than this one is known."""
        if self.is_member and self.memory.lives[self.name] > self.life:
            self._begin_life()

    # Proposing

    @property
    def may_change_members(self) -> bool:
        """Whether a value that adds, moves or retires one member may be proposed."""
        return len(self.settled) >= self.members.majority

    def propose(self, value: bytes) -> None:
        """Tries for the first undecided slot. An earlier attempt's value may win instead."""
        slot = len(self.memory.chosen)
        _, highest = max(self._last_round, (slot, self.memory.vote(slot).promised.round))
        self._last_round = (slot, highest + 1)
        self.attempt = Attempt(slot, Ballot(highest + 1, self.name, self.life), value)
        self.ask(self.members.names)

    def ask(self, members: tuple[str, ...]) -> None:
        """Sends the attempt's current phase to those of these members that have not voted."""
        if a := self.attempt:
            voted = self._voters(a)
            body = m.Accept(a.slot, a.ballot, a.value) if a.accepting else None
            self.send(
                tuple(name for name in members if name not in voted),
                body or m.Prepare(a.slot, a.ballot),
            )

    def _voters(self, attempt: Attempt) -> list[str]:
        return [name for name, life in attempt.voters.items() if self.is_current(name, life)]

    def _tally(self, sender: str, life: int, reply: m.Promise | m.Accepted) -> None:
        a = self.attempt
        ballot = reply.ballot if isinstance(reply, m.Accepted) else reply.vote.promised
        phase = (reply.slot, ballot, isinstance(reply, m.Accepted))
        if a is None or phase != (a.slot, a.ballot, a.accepting):
            return
        vote = reply.vote if isinstance(reply, m.Promise) else Vote()
        if vote.accepted > a.outranks and not self.memory.is_void(a.slot, vote):
            a.outranks, a.value = vote.accepted, vote.value or b""
        a.voters[sender] = life
        if len(self._voters(a)) < self.members.majority:
            return
        if not a.accepting:
            a.accepting, a.voters = True, {}
            self.ask(self.members.names)
            return
        self.attempt = None
        if not self._note(Confirmed(a.slot, a.ballot)):
            self._note(Learned(a.slot, a.value))
        self.send(self.peers, m.Chosen(a.slot, a.ballot) if self.is_member else m.Notice())

    # Voting

    def _vote(self, proposer: str, ask: m.Prepare | m.Accept) -> None:
        slot, ballot = ask.slot, ask.ballot
        promised = self.memory.vote(slot).promised
        if slot < len(self.memory.chosen) or ballot < promised:
            self.send((proposer,), m.Refusal(slot, promised))
        elif isinstance(ask, m.Prepare):
            self._note(Voted(slot, Vote(ballot)))
            self.vouch(proposer, m.Promise(slot, self.memory.vote(slot)))
        else:
            self._note(Voted(slot, Vote(ballot, ballot, ask.value)))
            self.vouch(proposer, m.Accepted(slot, ballot))

    def _send_values(self, peer: str, first: int) -> None:
        chosen = self.memory.chosen
        if first < chosen.first:
            self.write_ahead.ready.append(m.Recall(peer, first))
        elif (digest := chosen.digest(first)) is not None:
            self.send(
                (peer,), m.Values(SlotMark(first, digest), chosen.page(first, MAX_VALUES_BYTES))
            )

    # Trimming

    def archive(self) -> None:
        """Has each full volume written, and the log replaced by one that lacks their values."""
        if self.write_ahead.writing is None and (volumes := self.memory.chosen.full_volumes()):
            facts = self.memory.facts_since(volumes[-1].end.slot)
            self.write_ahead.rewrite(list(map(encode, facts)), volumes)

    def synced(self) -> None:
        if (write := self.write_ahead.writing) and write.volumes:
            self.memory.chosen.trim(write.volumes[-1].end.slot)
        self.write_ahead.synced()

    # Catching up

    def source(self, peer: str) -> PeerReport | None:
        source = self._sources.get(peer)
        return source if source and self.is_current(peer, source.life) else None

    @property
    def wants_reports(self) -> bool:
        is_content = self.name in self.settled and self.excusal in (0, self.covers)
        return self.is_member and not is_content

    @property
    def excusal(self) -> int:
        return excusal(self.memory.lives, self.members)

    def _adopt(self, peer: str, envelope: Envelope, report: m.StateReport) -> None:
        lives, known = envelope.lives, self.source(peer)
        source = PeerReport(
            lives[peer], report.caught_up, lives, report.covers, envelope.count,
            report.inventory,
        )  # fmt: skip
        if known is None or source.worth > known.worth:
            for slot, vote in report.votes:
                self._note(Voted(slot, vote))
            self._sources[peer] = source

    def call_roll(self, peer: str) -> None:
        """Excuses this peer if a majority answers that it misses it. Call again to resend."""
        if self.absence is None or self.absence.peer != peer:
            self._roll_calls += 1
            self.absence = Absence(peer, self._roll_calls)
        self.send(self.members.peers_of(peer), m.RollCall(self.absence.ticket))

    def _witness(self, sender: str, life: int, answer: m.Missing) -> None:
        absence = self.absence
        if absence is None or absence.ticket != answer.ticket:
            return
        if absence.peer not in answer.names or absence.peer not in self.misses:
            self.absence = None
            return
        absence.witnesses[sender] = life
        if len(absence.witnesses) >= self.members.majority:
            self.absence = None
            self.excuse(absence.peer)

    def excuse(self, peer: str) -> None:
        """Always safe. It costs the peer a catching up, and lets one of the rest restart."""
        self._note(Met(excusing(peer, self.memory.lives)))

    def waive(self, present: Lives) -> None:
        """Lets exactly these lives catch up from each other alone. Only an operator may ask.

        Each waiver stands until one of its lives is over, since any of them may be the one that
        can be met.
        """
        is_enough = len(present) >= self.members.majority and self.keeps_enough(present)
        if present.get(self.name) != self.life or not is_enough or present in self.waivers:
            return
        waivers = (*self.waivers, present)
        self.waivers = tuple(w for w in waivers if all(map(self.is_current, w, w.values())))
        if self.caught_up and present in self.waivers:
            self.waived = tuple(peer for peer in self.peers if peer not in present)
        self.check_caught_up()

    def check_caught_up(self) -> None:
        """Call also when evidence has been synced."""
        if not self.wants_reports or self.doubts_the_edit:
            return
        copied: dict[str, PeerReport] = {}
        for peer in self.peers:
            source = self.source(peer)
            if source is None or source.count > len(self.memory.chosen):
                continue
            if source.inventory is None or self._evidence.covers(source.inventory):
                copied[peer] = self._sources[peer] = replace(source, inventory=None)
        sound, members = [each for each in copied.values() if each.caught_up], self.members
        if not self.caught_up:
            self.caught_up = self.are_enough([each.covers for each in sound])
        if not self.caught_up and self.has_copied_all(copied):
            self.caught_up = self.rebuilt = True
        if not self.caught_up and (present := self._met_waiver(copied)):
            self.caught_up = self.rebuilt = True
            self.waived = tuple(peer for peer in self.peers if peer not in present)
        if self.caught_up:
            self._note(Whole())
        if self.caught_up and members.number == 0:
            self._note(Served(self.name, members.names))
        if self.caught_up and (members.number == 0 or 1 + len(sound) >= members.majority):
            self.settled.add(self.name)
        informed = sum(excusal(each.knew, members) == self.excusal for each in sound)
        if self.caught_up and 1 + informed >= members.majority:
            self.covers = self.excusal
        if not self.wants_reports:
            self._sources = {}

    def are_enough(self, covers: list[int]) -> bool:
        return are_enough(covers, self.memory.lives, self.members)

    def has_copied_all(self, copied: dict[str, PeerReport]) -> bool:
        knew = {peer: source.knew for peer, source in copied.items()}
        return len(copied) == len(self.peers) and show_one_moment(knew, self.memory.lives)

    def _met_waiver(self, copied: dict[str, PeerReport]) -> Lives | None:
        lives = {peer: source.life for peer, source in copied.items()} | {self.name: self.life}
        return next((each for each in self.waivers if each.items() <= lives.items()), None)

    # Reading

    def is_fresh(self, ticket: int) -> bool:
        """Whether every value chosen before this ticket's first query is known here.

        A majority accepted each such value, so one of any majority of answers counts its slot.
        """
        answers = (
            cleared >= ticket and self.is_current(name, life)
            for name, (life, cleared) in self._read.items()
        )
        return sum(answers) >= self.members.majority

    def _note(self, fact: Fact) -> bool:
        before, was_member = self.memory.members, self.is_member
        if news := self.memory.apply(fact):
            self.write_ahead.write(encode(fact))
        if self.memory.members is before:
            return news
        if self.is_member == was_member:
            self._begin_list()
        else:
            self._begin_life()
        return news

    def _seal(self, body: m.Body) -> Envelope:
        memory, count = self.memory, len(self.memory.chosen)
        digest = memory.chosen.digest(count) or b""
        return Envelope(self.members, memory.lives, count, digest, body, memory.origin)
