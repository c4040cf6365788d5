"""One real decider, whose hosts run the agent's real `Tester`, and fail tests as they are told."""

from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core import tester
from firstfault.agent.core.contract import RunTest
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Send
from firstfault.evidence.batch import seal
from firstfault.evidence.positions import Probe
from firstfault.job import diagnosis
from firstfault.wire.messages import Ask
from tests.decider.site import Site
from tests.decider.test_transcripts import TICK_S


class Host:
    def __init__(self, incarnation=1):
        self.incarnation, self._effects = incarnation, []
        self.tester = tester.Tester(self._effects)

    def run(self, site_says, idle, now_s):
        """`site_says` is None while the site's command goes on."""
        self.tester.look(idle, now_s)
        if self._effects and isinstance(self._effects[-1], RunTest):
            test = self._effects[-1].test
            if outcome := site_says if test.kind == "site" else "passed":
                self._effects.clear()
                self.tester.on_result(diagnosis.TestResult(test, outcome), idle, now_s)


class PoolSite(Site):
    def __init__(self, **options):
        super().__init__(**options)
        self.hosts = {host: Host() for host in self._hosts}
        self.failing, self.slow = set(), set()  # in the site's command
        self.has_failed, self.ever_failed = set(), set()  # as their heartbeats have said
        self.says = {}  # by host, the fields of its heartbeats that differ
        self.chosen, self._values = [], []

    @property
    def drained(self):
        return [each.host for each in self._history.quarantines]

    def made(self, kind):
        return [each for each in self.chosen if isinstance(each, kind)]

    def outcomes(self, host):
        ends = (each.conclusions for each in self.made(records.Diagnosed))
        return [each[host].outcome for each in ends if host in each]

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self._now_s += TICK_S
            for host in self._hosts:
                self._decider.on_heartbeat(host, self._beat(host), self._now())
            self._decider.has_read_to(self._now_s)
            for each in self._decider.tick(self._now()):
                is_an_ask = isinstance(each, Send) and isinstance(each.message, Ask)
                if is_an_ask and each.message.test and each.to in self._hosts:
                    idle = not self._beat(each.to).duties
                    self.hosts[each.to].tester.ask(each.message.test, idle, self._now_s)
            if value := self._decider.proposal(self._now(), turn=0):
                self._decider.on_chosen(value, self._now())
                self._history.apply(value)
                self._values.append(value)
                self.on_record(records.decode(value).record)

    def tell(self, event):
        self._decider.on_batch(seal([event]), self._now())

    def on_record(self, record):
        self.chosen.append(record)
        self._loaded.update((each, self.state.view.generation(each)) for each in range(self.job.dp))

    def restart_coordinator(self):
        self._decider = Decider("c0", ("c0",), self.job, self._now())
        self.state = self._state = self._decider.state
        for value in self._values:
            self._decider.on_chosen(value, self._now())
        self._decider.active = True

    def boot(self, host):
        self._hosts += [] if host in self._hosts else [host]
        self.hosts[host] = Host(self.hosts[host].incarnation + 1)
        if self.runs(host):
            self.die(host, "lost", "")

    def runs(self, host):
        return any(duty.phase != "down" for duty in self._beat(host).duties)

    def _beat(self, host):
        beat, own = super()._beat(host), self.hosts[host]
        duties = () if host in self.state.view.halted else beat.duties
        outcome = "failed" if host in self.failing else None if host in self.slow else "passed"
        own.run(outcome, not duties, self._now_s)
        if any(each.outcome == "failed" for each in own.tester.results):
            self.has_failed.add(host)
            self.ever_failed.add(host)
        beat = replace(
            beat,
            incarnation=own.incarnation,
            duties=duties,
            reported=0,
            tested=own.tester.results,
            probes=tuple(Probe(each, "answered", 5.0) for each in self._hosts if each != host),
        )
        return replace(beat, **self.says.get(host, {}))
