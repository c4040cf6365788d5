"""The transcripts' decider, with hosts that can be sick, unheard or without ranks."""

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Send
from firstfault.evidence.batch import seal
from firstfault.job.spec import Policy
from firstfault.wire.messages import Heartbeat, Orders
from tests.decider.test_transcripts import Script


class Site(Script):
    def __init__(self, spares=2, elastic=True, unheard=(), pp=2, hosts=6, **policy):
        super().__init__()
        self._scene.job = replace(self._scene.job, hosts=tuple(f"h{n}" for n in range(hosts)))
        pool = tuple(f"spare{n}" for n in range(spares))
        self.job = replace(self._scene.job, spares=pool, elastic=elastic, policy=Policy(**policy))
        self.job = replace(self.job, pp=pp, dp=hosts // pp)
        self._decider = Decider("c0", ("c0",), self.job, self._now())
        self._decider.active = True
        self.state = self._state = self._decider.state
        self._hosts = [host for host in (*self.job.hosts, *pool) if host not in unheard]
        self.steps = {}  # of replicas that are out of the view
        self.signalled = set()  # hosts whose rank has ended on SIGTERM
        self.probes = {}  # by prober
        self.ahead_s = {}  # of the hosts whose heartbeats tell the time
        self.sick, self.dead = set(), set()  # hosts that fail their check; whose rank has ended

    @classmethod
    def training(cls, **options):
        site = cls(**options)
        site.wait(4)
        site.load(*range(site.job.dp))
        return site

    @property
    def waiting_for(self):
        return self._decider.live(self._now()).waiting_for

    def ask(self, request):
        self._decider.request(request, str(self._now_s), "ana", self._now())
        self.wait(2)

    def choose(self, record):
        entry = records.Entry(record=record, by="c0", wall_ns=self._now().wall_ns)
        effects = self._decider.on_chosen(records.encode(entry), self._now())
        self._history.apply(records.encode(entry))
        return effects

    def stop(self):
        self.ask(records.StopJob(now=True))

    def start(self, **changes):
        self.ask(records.Begin(replace(self.job, **changes)))

    def lose_agent(self, host):
        self._hosts.remove(host)

    def post(self, host, slot=None, kind="gpu_off_bus", by_agent=False, ahead_s=0):
        """A fatal record, as a monitor posts one."""
        event = self._scene.fault(0, "device")
        event = replace(
            event,
            host=host,
            kind=kind,
            incarnation=7,
            snapshot=event.snapshot if by_agent else None,
            fault=replace(event.fault, ranks=()),
            slot=self.state.slot if slot is None else slot,
            wall_ns=self._now().wall_ns + ahead_s * 10**9,
        )
        self._decider.on_batch(seal([event]), self._now())

    def die(self, host, cause="killed", signature="signal 9", kind="", **position):
        rank, view = self.state.places[host], self.state.view
        self._scene.view, generation = view, view.generation(rank // self.job.pp)
        event = self._scene.fault(
            rank,
            cause,
            signature=signature,
            own_words=True,
            view=view.number,
            generation=generation,
            **position,
        )
        self._reported[host] = event.seq
        self.dead.add((host, generation))
        event = replace(event, host=host, epoch=view.epoch, slot=self.state.slot)
        event = replace(event, kind=kind, wall_ns=self._now().wall_ns) if kind else event
        self._decider.on_batch(seal([event]), self._now())

    def first_orders(self, host, incarnation=2, within_s=2):
        """Those that an agent with an empty disk is sent, if any. It is heard no more after."""
        self._hosts = [each for each in self._hosts if each != host]
        for _ in range(2 * within_s):
            blank = Heartbeat(incarnation, 0, 0, 0, (), True)
            sent = self._decider.on_heartbeat(host, blank, self._now())
            orders = (each.message for each in sent if isinstance(each, Send))
            if first := next((each for each in orders if isinstance(each, Orders)), None):
                return first
            self.wait(0.5)
        return None

    def probers(self, target):
        """The hosts that are asked to probe it."""
        self._now_s += self.job.timing.settle_s / 2
        for host in self._hosts:
            self._decider.on_heartbeat(host, self._beat(host), self._now())
        asks = (each for each in self._decider.tick(self._now()) if isinstance(each, Send))
        return {each.to for each in asks if target in each.message.probe}

    def _beat(self, host):
        beat = super()._beat(host)
        if host in self.ahead_s:
            beat = replace(beat, wall_ns=self._now().wall_ns + self.ahead_s[host] * 10**9)
        duties = tuple(
            replace(duty, phase="down") if (host, duty.generation) in self.dead else duty
            for duty in (beat.duties if self.state.running else ())
        )
        duties = tuple(replace(d, step=self.steps.get(d.replica, d.step)) for d in duties)
        if host in self.signalled:
            duties = tuple(replace(duty, phase="terminated", moving=False) for duty in duties)
        if host in self.sick:
            return replace(beat, duties=(), healthy=False, broken=True)
        return replace(beat, duties=duties, probes=self.probes.get(host, ()))
