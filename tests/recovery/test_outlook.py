"""What a real decider's `status` says, given only heartbeats."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Now
from firstfault.job.spec import CAUTIOUS_TIMING, Job
from firstfault.report.history import History
from firstfault.report.status import status
from firstfault.wire.messages import Duty, Heartbeat

HOSTS = ("h0", "h1", "h2")
TICK_S = 0.05


class Watched:
    def __init__(self, elastic, timing=CAUTIOUS_TIMING):
        self.job = Job(
            dp=3,
            hosts=HOSTS,
            spares=("s0",),
            ranks_per_host=1,
            timing=timing,
            elastic=elastic,
        )
        self.ticks, self.history = 0, History()
        self.decider = Decider("c0", ("c0",), None, self.now)
        self.moved_at_s, self.step = dict.fromkeys(HOSTS, 0.0), 0
        for record in records.Begin(self.job), records.Healed((0, 1, 2)):
            value = records.encode(records.Entry(record=record, by="c0", wall_ns=0))
            self.history.apply(value)
            self.decider.on_chosen(value, self.now)

    @property
    def now(self):
        return Now(mono_s=self.ticks * TICK_S, wall_ns=0)

    def run(self, for_s, *doing):
        """Each host does as told. Returns the conditions that were shown, in their order."""
        said = []
        for _ in range(round(for_s / TICK_S)):
            self.ticks += 1
            self.step += self.job.elastic and "steps" in doing
            for index, how in enumerate(doing):
                if how in ("steps", "moves"):
                    self.moved_at_s[HOSTS[index]] = self.now.mono_s
                if how and self.ticks % 10 == 3 * index:
                    self._beat(HOSTS[index], self._duty(index, how))
            if self.ticks % 10 == 0 and doing:
                self._beat("s0")
            said.append(status(self.history, self.decider.live(self.now), None, ()).condition)
        return [each for each, last in zip(said, [None, *said], strict=False) if each != last]

    def _duty(self, index, how):
        still_s = self.now.mono_s - self.moved_at_s[HOSTS[index]]
        view = self.history.state.view
        duty = Duty(index, view.generation(index), "training", view.number, self.step)
        return replace(duty, moving=how not in ("stuck", "hung"), least_still_s=still_s,
                       only_waits=how in ("waits", "stuck", "hung"), has_stopped=how == "hung",
                       declared=how == "declared")  # fmt: skip

    def _beat(self, host, *duties):
        self.decider.on_heartbeat(host, Heartbeat(1, 2, 1, 0, duties, True), self.now)


STEPS, STUCK, SILENT = ["steps"] * 3, ["stuck"] * 3, [None] * 3


@pytest.fixture(params=[True, False], ids=["elastic", "unchanged"])
def job(request):
    return Watched(request.param)


def test_a_coordinator_that_starts_does_not_guess(job):
    assert job.run(1, *SILENT) == ["unheard"]  # only the spare is heard
    assert job.run(2, *STEPS) == ["unheard", "training"]


def test_one_that_starts_in_a_stall_says_so_within_two_seconds(job):
    assert job.run(2, *STUCK) == ["unheard", "stalled"]


@pytest.mark.parametrize("tenths", range(10, 40))
@pytest.mark.parametrize("hears", [[], SILENT], ids=["nobody", "only a spare"])
def test_a_job_that_is_heard_again_stays_heard(tenths, hears):
    job = Watched(elastic=True)
    job.run(3, *STEPS)
    job.run(tenths / 10, *hears)
    assert job.run(4, *STEPS) in (["training"], ["unheard", "training"])


def test_old_news_of_a_step_does_not_stand_for_a_job_that_has_stopped_meanwhile():
    job = Watched(elastic=True)
    job.run(3, *STEPS)
    job.run(2.2, *SILENT)
    job.run(1, *STUCK)
    assert job.run(3, *STUCK) == ["unheard", "stalled"]


@pytest.mark.parametrize("deaf_s", [1, 1.3, 2, 5])
@pytest.mark.parametrize("hears", [[], SILENT], ids=["nobody", "only a spare"])
def test_not_having_heard_is_no_stall(job, deaf_s, hears):
    job.run(3, *STEPS)
    said = job.run(deaf_s, *hears) + job.run(3, *STEPS)
    assert set(said) <= {"training", "unheard"} and said[-1] == "training"


@pytest.mark.parametrize("root", ["stuck", "hung", None])
def test_a_stall_is_shown_with_nothing_in_between_and_ends_at_once(job, root):
    job.run(5, *STEPS)
    assert job.run(4, root, "stuck", "stuck") == ["training", "stalled"]
    # With no steps to go by, it waits until it can believe the host that was silent.
    between = [] if root or job.job.elastic else ["unheard"]
    assert job.run(2, *STEPS) == ["stalled", *between, "training"]


@pytest.mark.parametrize("then", ["waits", "works"])
@pytest.mark.parametrize("before", ["stuck", "as after"])
@pytest.mark.parametrize("other", ["stuck", "hung", None])
def test_one_rank_that_stirs_ends_no_stall(job, then, before, other):
    job.run(5, "stuck", "stuck" if before == "stuck" else other, "stuck")
    said = job.run(0.2, "moves", other, "stuck") + job.run(15, then, other, "stuck")
    assert set(said) == {"stalled"}


def test_a_second_stir_is_quiet_for_as_long_as_its_rank_counts_unless_one_has_stopped(job):
    for root, says in ("hung", ["stalled"]), ("stuck", ["quiet"]):
        job.run(5, *STEPS)
        for _ in range(2):
            job.run(5, "stuck", root, "stuck")
            job.run(0.6, "moves", root, "stuck")
        assert job.run(1.5, "waits", root, "stuck") == says
        assert job.run(2, "stuck", root, "stuck")[-1] == "stalled"


def test_stuck_ranks_that_stir_twice_and_tell_no_steps_are_not_training(job):
    job.run(5, *STEPS)
    for _ in range(2):
        job.run(5, "stuck", "stuck", "stuck")
        job.run(0.6, "moves", "stuck", "stuck")
    assert "training" not in job.run(1.5, "waits", "stuck", "stuck")


@pytest.mark.parametrize(("root", "says"), [("hung", "stalled"), (None, "unheard")])
def test_ranks_that_are_used_to_long_waits_hide_no_stall(job, root, says):
    job.run(5, *STEPS)
    assert job.run(4, root, "waits", "waits") == ["training", says]


def test_a_hung_ranks_agent_that_restarts_ends_no_stall(job):
    job.run(5, *STEPS)
    job.run(4, "hung", "waits", "waits")
    said = job.run(2, None, "waits", "waits") + job.run(4, "hung", "waits", "waits")
    assert "training" not in said and said[-1] == "stalled"


@pytest.mark.parametrize(("third", "says"), [("moves", "training"), ("stuck", "quiet")])
def test_passes_that_are_long_operations_are_no_stall_once_any_host_is_used_to_them(
    job, third, says
):
    job.run(5, *STUCK)
    job.run(0.6, "moves", "moves", third)
    job.run(7, "waits", "stuck", "stuck")
    job.run(0.6, "moves", "moves", third)
    for _ in range(3):
        assert job.run(7, "waits", "stuck", "stuck") in ([says], ["training", says])
        job.run(0.1, "moves", "moves", third)


@pytest.mark.parametrize(
    "doing", [("waits",) * 3, ("works", "stuck", "stuck"), ("declared", "stuck", "stuck")]
)
def test_a_long_operation_or_pass_is_no_stall(job, doing):
    assert "stalled" not in job.run(10, *doing)
    is_a_step = "declared" not in doing and (job.job.elastic or "works" not in doing)
    assert job.run(5, *doing) == ["training" if is_a_step else "quiet"]


def test_a_pause_that_comes_every_few_uncounted_steps_is_not_training():
    job = Watched(elastic=False)
    job.run(3, *STEPS)
    for _ in range(3):
        assert job.run(6, "works", "works", "works")[-1] == "quiet"
        assert job.run(64, "works", "works", "works") == ["quiet"]
        assert job.run(1.5, *STEPS)[-1] == "training"


@pytest.mark.parametrize("how", ["moves", "declared"])
def test_work_that_goes_on_ends_a_stall_though_others_still_wait(job, how):
    job.run(5, "stuck", "hung", "stuck")
    assert job.run(3.5, how, "hung", "stuck")[-1] == ("training" if how == "moves" else "quiet")


def test_a_coordinator_does_not_take_its_own_pause_for_the_jobs():
    job = Watched(elastic=True, timing=replace(CAUTIOUS_TIMING, step_s=0.1))
    job.run(3, *STEPS)
    assert set(job.run(2.9) + job.run(3, *STEPS)) <= {"training", "unheard"}


def test_ranks_that_stir_and_finish_no_step_are_not_training(monkeypatch):
    job, duty = Watched(elastic=True), Watched._duty
    monkeypatch.setattr(Watched, "_duty", lambda *its: replace(duty(*its), took_s=TICK_S))
    job.run(5, *STEPS)
    assert job.run(6, "moves", "moves", "moves") == ["training", "quiet"]
    shown = status(job.history, job.decider.live(job.now), None, ())
    assert shown.progress_age_s == pytest.approx(6, abs=0.6)
    assert shown.headline.startswith(f"No step has finished for {shown.progress_age_s} s")
    assert job.run(1, *STEPS) == ["quiet", "training"]
