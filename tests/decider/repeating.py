"""A decider behind a front's backlog, with enough hosts that most heartbeats pass as repeats."""

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.backlog import Backlog
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Now, Send
from firstfault.job.spec import Job, Timing
from firstfault.observe.beats import decode
from firstfault.wire.messages import Duty, Heartbeat, Late, Orders

HOSTS = tuple(f"h{n}" for n in range(256))
JOB = Job(dp=len(HOSTS), ranks_per_host=1, hosts=HOSTS, timing=Timing(10.0, 600.0, 40.0))


class Repeating:
    def __init__(self):
        self.now_s, self.front, self.one_by_one, self.told, self.asked = 0.0, Backlog(), [], [], []
        self.decider = Decider("c0", ("c0",), JOB, self.now)
        for record in (records.Begin(JOB), records.Healed(tuple(range(JOB.dp)))):
            entry = records.Entry(record=record, by="c0", wall_ns=1, greets=dict.fromkeys(HOSTS, 1))
            self.decider.on_chosen(records.encode(entry), self.now)
        self.decider.active, self.roster = True, self.decider._roster

    @property
    def now(self):
        return Now(self.now_s, int(self.now_s * 1e9))

    def beat(self, host, doing=None, since_s=0.0, point=9, needed_s=0.5):
        """Of a host that trains, or whose rank has been `doing` that since then."""
        rank, still_s = int(host[1:]), self.now_s - since_s
        duty = Duty(rank, 0, "training", 0, 4, True, first_rank=rank, points=(point,))
        beat = Heartbeat(1, 2, 1, 0, (duty,), True, ledger=self.decider.state.ledger)
        if doing is None:
            return replace(beat, calm=1)
        late = (Late(rank, doing, still_s, needed_s),)
        duty = replace(duty, moving=False, least_still_s=still_s, late=late)
        return replace(beat, duties=(replace(duty, has_stopped=doing == "idle"),), still=2)

    def send(self, beats):
        for host, beat in beats.items():
            self.front.add(host, beat)
        while self.front:
            run = self.front.take(50)
            rest, orders = self.decider.on_repeats(run.repeats, self.now)
            self.told += ((host, each.message) for each in orders for host in each.to)
            rest = [(host, decode(data)) for host, data in rest]
            for host, beat in (*rest, *run.messages):
                self.one_by_one.append(host)
                effects = self.decider.on_heartbeat(host, beat, self.now)
                self.told += ((e.to, e.message) for e in effects if isinstance(e.message, Orders))

    def round(self, beats=None, hosts=HOSTS):
        """Half a second on, each host beats. Returns the record that is then proposed."""
        self.now_s += 0.5
        beat_of = beats if callable(beats) else (beats or {}).get
        self.send({host: beat_of(host) or self.beat(host) for host in hosts})
        self.asked += (each for each in self.decider.tick(self.now) if isinstance(each, Send))
        value = self.decider.proposal(self.now, 0)
        return value and records.decode(value).record

    def settle(self, beats=None):
        for _ in range(8):
            self.round(beats)
        self.one_by_one.clear()
