"""Builds evidence by hand: a job of 3 replicas of 2 stages, with one rank on each host."""

from itertools import count

from firstfault.attribution.bundle import Bundle, Silence
from firstfault.attribution.rules import attribute
from firstfault.evidence.events import Event, Fault
from firstfault.evidence.positions import Op, Position, Probe, Snapshot
from firstfault.job.spec import Job, Timing
from firstfault.job.view import View

LONG, SHORT = 6.1, 5.4  # just past the 6 s time-out, and 90% of it
BEAT, PING = 0.42, 0.32  # the periods of heartbeats and of probes


def dp(stage, name="all_reduce"):
    return Op(f"dp@{stage}:{stage + 6}:2", 9, name)


def recv(sender, receiver):
    return Op(f"pp@{sender}>{receiver}", 17, "recv")


class Scene:
    def __init__(self, timeout_s=6.0):
        hosts = tuple(f"h{n}" for n in range(6))
        timing = Timing(step_s=1.0, collective_timeout_s=timeout_s)
        self.job = Job(pp=2, dp=3, ranks_per_host=1, hosts=hosts, hosts_per_rack=2, timing=timing)
        self.view = View()
        self.events, self.silences = [], []
        self._seq = count(1)

    def report(self, rank, op=None, *, still_s=LONG, enqueued=5, state="running", done=(), view=0, generation=0, step=8,
               noticed=False, probes=None, role="report", kind="stall", fault=None, wall_ns=0, view_age_s=100.0, familiar=False, pauses=(), failed_after_s=0.0, printed=True, suspended=False, woken=None, awaits=(), **snapshot):  # fmt: skip
        finished = {each.channel: each.seq for each in done}
        pending = (op,) if op else ()
        position = Position(
            rank, generation, view, step, enqueued, state, pending, finished, still_s, 0, noticed,
            familiar=familiar, pauses=pauses, failed_after_s=failed_after_s, suspended=suspended, woken=woken, awaits=awaits,
        )  # fmt: skip
        results = tuple(Probe(host, *result) for host, result in (probes or {}).items())
        shot = Snapshot(self.view.number, view_age_s, (position,), probes=results, **snapshot)
        seq = next(self._seq)
        event = Event(
            f"h{rank}",
            1,
            "urgent",
            seq,
            seq,
            seq,
            wall_ns,
            0,
            1,
            role,
            kind,
            kind,
            rank if printed else -1,
            fault,
            shot,
        )
        self.events.append(event)
        return event

    def fault(self, rank, cause, op=None, signature="", own_words=False, **position):
        position = {"state": "crashed", "still_s": 0.0, "enqueued": 2} | position
        return self.report(
            rank,
            op,
            role="hardware",
            kind=cause,
            fault=Fault(cause, (rank,), signature),
            printed=own_words or cause != "device",
            **position,
        )

    def others_wait_on_rank_2(self, still_s=LONG, probes=None):
        """Rank 2 is the first stage of replica 1."""
        self.report(3, recv(2, 3), still_s=still_s, enqueued=1)
        for rank in (0, 4, 1, 5):
            self.report(rank, dp(rank % 2), still_s=still_s, probes=probes)

    def silence(self, rank, for_s=LONG + BEAT, **more):
        self.silences.append(Silence(f"h{rank}", for_s, ("c0", "c1"), **more))

    def bundle(self, **more):
        more.setdefault("ended_s", {event.host: LONG for event in self.events if event.fault})
        return Bundle(
            job=self.job,
            views=(self.view,),
            events=tuple(self.events),
            silences=tuple(self.silences),
            **more,
        )

    def verdict(self, **more):
        return attribute(self.bundle(**more))

    def answer(self):
        verdict = self.verdict()
        return verdict and (verdict.outcome, *verdict.hosts)
