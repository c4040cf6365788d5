"""The model of who sits out, fed with heartbeats alone. Each replica is two hosts of one rank."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.evidence.positions import Probe
from firstfault.job.spec import CAUTIOUS_TIMING, Job
from firstfault.observe.roster import Roster
from firstfault.recovery.laggards import Laggards
from firstfault.recovery.sit_out.core import UNFORMED, SitOuts
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.wire.messages import Duty, Heartbeat, Late, Lull, Overheard

HERE, FURTHER = 4, 9  # points in the step


class Site:
    def __init__(self, dp=4, **job):
        hosts = tuple(f"h{rank}" for rank in range(2 * dp))
        job = Job(pp=2, dp=dp, ranks_per_host=1, hosts=hosts, timing=CAUTIOUS_TIMING, **job)
        self.state, self.roster, self.now_s = JobState(), Roster("c0", 1, 0.0), 0.0
        self.roster.set_timing(job.timing)
        self.model = SitOuts(self.state, self.roster)
        self.record(records.Begin(job))
        self.record(records.Healed(tuple(range(dp))))
        self.beats = {}
        for rank in range(2 * dp):
            self.rank(rank, FURTHER)
        self.after(10.0)

    def record(self, record):
        self.state.apply(records.Entry(record=record, by="c0", wall_ns=1))
        self.model.on_record(self.now_s)

    def rank(self, rank, point, doing=None, for_s=0.0, needed_s=0.5, **fields):
        channel = f"pp@{rank ^ 1}>{rank}" if doing == "inside" else ""
        late = (Late(rank, doing, for_s, needed_s, channel),) if doing else ()
        duty = Duty(
            rank // 2, 0, "training", self.state.view.number, 5, first_rank=rank, points=(point,),
            late=late, waits_across=doing == "across",
        )  # fmt: skip
        self.beats[f"h{rank}"] = Heartbeat(1, 2, 1, 0, (replace(duty, **fields),), True)

    def says(self, host, **fields):
        self.beats[host] = replace(self.beats[host], **fields)

    def probes(self, target, result, by=("h4", "h6")):
        for host in by:
            self.says(host, probes=(*self.beats[host].probes, Probe(target, result, 2.0)))

    def after(self, seconds=0.5):
        """Who should sit out, once these heartbeats have come for so long."""
        for _ in range(round(seconds / 0.5)):
            self.now_s += 0.5
            for host, beat in self.beats.items():
                self.roster.hear(host, beat, 0, self.now_s)
                self.model.hear(host, beat, self.now_s)
            self.asks = self.model.look(self.now_s)
        record = self.model.next_record()
        return record.replicas if record else ()


def test_a_rank_that_is_late_stays_and_one_that_has_stopped_sits_out_before_anyone_waits():
    site = Site()
    site.rank(2, HERE, "idle", for_s=3.9, needed_s=1.0)
    assert site.after() == ()
    site.rank(2, HERE, "idle", for_s=4.0, needed_s=1.0)
    assert site.after() == (1,)


def test_a_pause_is_shared_until_most_twins_are_past_it_and_then_lasts_as_theirs_did():
    site = Site()
    for rank in (0, 2, 4):
        site.rank(rank, HERE, "idle", for_s=100.0)
    assert site.after() == ()
    for rank in (0, 4):
        site.rank(rank, FURTHER, lulls=(Lull(5, HERE, 30.0),))
    assert site.after() == ()
    site.rank(2, HERE, "idle", for_s=120.0)
    assert site.after() == (1,)


def test_a_pause_that_it_has_been_through_does_not_excuse_a_hang_later_in_the_step():
    site = Site()
    for rank in (0, 4, 6):
        site.rank(rank, FURTHER, lulls=(Lull(5, 0, 30.0),))
    site.rank(2, HERE, "idle", for_s=3.0)
    assert site.after() == ()  # it may count its operations differently
    site.rank(2, HERE, "idle", for_s=3.0, lulls=(Lull(5, 0, 28.0),))
    assert site.after() == (1,)


def test_a_new_process_goes_by_its_twins_history_and_may_warm_up():
    site = Site()
    site.rank(2, HERE, "idle", for_s=9.0, needed_s=None)
    assert site.after() == ()
    site.rank(0, FURTHER, usual_s=45.0)
    site.rank(2, HERE, "idle", for_s=60.0, needed_s=None)
    assert site.after() == ()
    site.rank(0, FURTHER, lulls=(Lull(5, 1, 20.0),))
    assert site.after() == ()
    site.rank(0, FURTHER, usual_s=1.0)
    assert site.after() == (1,)


def test_a_joiner_gets_twice_as_long_after_each_try_that_a_stop_has_ended():
    site = Site()
    site.record(records.SitOut((1,), "a test"))
    for limit_s in (4.0, 8.0, 16.0, 4.0):
        site.record(records.Admit((1,), at_once=True))
        site.after(20.0)
        for rank in range(8):
            site.rank(rank, FURTHER)
        site.rank(2, HERE, "idle", for_s=limit_s - 0.1, needed_s=1.0)
        assert site.after() == ()
        site.rank(2, HERE, "idle", for_s=limit_s, needed_s=1.0)
        assert site.after() == (1,)
        record = site.model.next_record()
        if limit_s == 16.0:
            site.record(records.Healed((1,)))
        site.record(record)
        site.rank(2, FURTHER)


def test_a_wait_on_a_stage_that_moves_is_no_stop_however_long():
    site = Site()
    site.rank(3, HERE, "inside", for_s=500.0)
    assert site.after() == ()
    site.rank(2, HERE, "inside", for_s=3.0, needed_s=1.0)
    assert site.after() == ()
    site.rank(2, HERE, "inside", for_s=4.0, needed_s=1.0)
    assert site.after() == (1,)


def test_a_wait_on_a_host_with_no_agent_gets_as_long_as_its_twins_might_need():
    site = Site()
    site.rank(0, FURTHER, usual_s=10.0)
    site.rank(3, HERE, "inside", for_s=50.0)
    del site.beats["h2"]
    assert site.after(1.0) == ()  # one heartbeat may simply have been lost
    site.rank(3, HERE, "inside", for_s=39.0)
    assert site.after(1.0) == ()
    site.rank(3, HERE, "inside", for_s=40.0)
    assert site.after() == (1,)


@pytest.mark.parametrize(("min_replicas", "out"), [(2, (0, 1, 2, 3)), (3, ())])
def test_any_number_of_dead_replicas_sit_out_while_enough_hold_the_state(min_replicas, out):
    site = Site(dp=6, min_replicas=min_replicas)
    site.record(records.Pause())
    for rank in (0, 2, 4, 6):
        site.rank(rank, HERE, phase="down")
    assert site.after() == out


@pytest.mark.parametrize(
    ("result", "is_waited_on", "out"),
    [("silent", True, (1,)), ("silent", False, ()), ("refused", True, ()), ("answered", True, ())],
    ids=["a dead host", "a stalled agent", "a dead agent", "a management cut"],
)
def test_an_unheard_host_needs_silent_probes_and_a_rank_that_is_late_for_it(
    result, is_waited_on, out
):
    site = Site()
    del site.beats["h2"]
    if is_waited_on:
        site.rank(3, HERE, "inside", for_s=1.0)
    assert site.after(1.0) == ()
    assert [ask.message.check for ask in site.asks] == [("h2",)] * 3
    site.probes("h2", result)
    assert site.after() == out


def test_a_host_whose_kernel_answers_neither_of_two_others_sits_out_with_nobody_late_for_it():
    site = Site(dp=6)
    for host in ("h0", "h1", "h2"):
        del site.beats[host]
    assert site.after(1.0) == ()
    assert all(set(ask.message.handshake) & site.beats.keys() for ask in site.asks)  # its control
    site.says("h4", unanswered=("h0", "h2"))
    assert site.after() == ()
    site.says("h6", unanswered=("h0",))
    assert site.after() == (0,)
    site.record(records.SitOut((0,), "a test"))
    site.says("h8", unanswered=("h2",))
    assert site.after() == (1,)


@pytest.mark.parametrize(("for_s", "out"), [(0.5, ()), (2.0, (1,))])
def test_probes_that_failed_while_an_agent_stalled_count_only_if_they_outlast_that(for_s, out):
    site = Site()
    beat = site.beats.pop("h2")
    site.probes("h2", "silent", by=list(site.beats))
    assert site.after(2.0) == ()
    site.beats["h2"] = beat
    site.rank(3, HERE, "inside", for_s=1.0)
    assert site.after(for_s) == out


def test_two_failed_probes_drop_no_host_that_is_heard_until_the_rest_of_its_panel_has_told():
    site = Site()
    beat = site.beats.pop("h2")
    site.probes("h2", "silent")
    assert site.after(2.0) == ()
    site.beats["h2"] = beat
    site.rank(3, HERE, "inside", for_s=1.0)
    assert site.after(2.0) == ()
    asked = {
        ask.to
        for _ in range(2)
        if not site.after()
        for ask in site.asks
        if "h2" in ask.message.check
    }
    site.probes("h2", "silent", by=asked - {"h4", "h6"})
    assert site.after() == (1,)


def test_agents_that_stall_together_drop_nobody_while_their_kernels_answer():
    site = Site(dp=6)
    for host in ("h0", "h1", "h2", "h3"):
        del site.beats[host]
        site.probes(host, "silent")
    assert site.after(5.0) == ()


@pytest.mark.parametrize(("unanswered", "out"), [(("h2",), (1,)), ((), ())])
def test_a_port_that_is_down_drops_its_replica_at_once_only_if_handshakes_fail_too(unanswered, out):
    site = Site()
    site.says("h2", unplugged=True)
    assert site.after() == ()
    for ask in site.asks:
        assert "h2" in ask.message.handshake
        site.says(ask.to, unanswered=unanswered)
    assert site.after() == out


def test_a_silent_host_that_the_job_has_stepped_with_has_only_a_stalled_agent():
    site = Site()
    del site.beats["h2"]
    site.after(1.0)
    for rank in (0, 1, 4, 5, 6, 7):
        site.rank(rank, FURTHER, step=7)
    site.rank(3, HERE, "inside", for_s=1.0, step=7)
    site.probes("h2", "silent")
    assert site.after() == ()


def test_a_host_that_only_answers_probes_is_judged_on_what_it_tells_its_prober():
    site = Site()
    site.rank(2, HERE, "idle", for_s=3.0)
    duties = site.beats.pop("h2").duties
    assert site.after(1.0) == ()
    site.probes("h2", "answered")
    site.says("h4", overheard=(Overheard("h2", duties, 0.1),))
    assert site.after() == (1,)


def test_one_end_of_a_dead_path_sits_out_once_all_wait():
    site = Site()
    for rank in range(8):
        site.rank(rank, FURTHER, "across", for_s=3.0)
    site.probes("h0", "silent", by=["h2"])
    assert site.after() == ()  # either end may be cut off from everyone
    site.probes("h0", "answered")
    site.probes("h2", "answered")
    assert site.after() == (1,)


def test_a_path_whose_ends_only_different_hosts_reach_may_be_a_cut():
    site = Site()
    for rank in range(8):
        site.rank(rank, FURTHER, "across", for_s=3.0)
    site.probes("h2", "silent", by=["h0"])
    site.probes("h0", "answered", by=["h4", "h5"])
    site.probes("h2", "answered", by=["h6", "h7"])
    assert site.after(2.0) == ()


def all_wait_for_the_path(site, prober, target):
    for rank in range(len(site.beats)):
        site.rank(rank, FURTHER, "across", for_s=3.0)
    for host in (prober, target):
        site.probes(host, "answered", by=site.beats.keys() - {prober, target})
    site.probes(target, "silent", by=[prober])
    site.probes(prober, "silent", by=[target])


def test_a_dead_path_between_the_last_holder_and_a_joiner_drops_the_joiner():
    site = Site(dp=2)
    site.record(records.SitOut((0,), "a test"))
    site.record(records.Admit((0,), at_once=True))
    all_wait_for_the_path(site, "h0", "h2")
    assert site.after(3.0) == (0,)


def test_a_replica_that_waits_to_be_let_in_does_not_keep_a_cut_off_one_in():
    site = Site()
    site.record(records.SitOut((3,), "a test"))
    all_wait_for_the_path(site, "h0", "h2")
    site.record(records.Admit((3,)))
    for rank in (6, 7):
        site.rank(rank, FURTHER, phase="ready")
    assert site.after(3.0) == (1,)


def test_a_host_that_is_out_is_apart_while_a_path_that_it_needs_is_dead_and_that_is_probed_on():
    site = Site()
    site.record(records.SitOut((1,), "a test"))
    site.probes("h5", "silent", by=["h2"])
    site.after()
    assert site.model.apart() == set()  # those two exchange no data
    site.probes("h4", "silent", by=["h2"])
    asks = [ask for _ in range(5) if not site.after() for ask in site.asks]
    assert site.model.apart() == {"h2"}
    assert ("h2", ("h4",)) in [(ask.to, ask.message.check) for ask in asks]
    del site.beats["h4"], site.beats["h5"]
    site.after(1.0)
    assert site.model.apart() == set()  # their agents may only have stalled


def test_a_suspended_process_sits_out_whatever_its_step_takes_unless_the_whole_job_is():
    site = Site()
    for rank in range(8):
        site.rank(rank, HERE, "suspended", for_s=30.0, needed_s=45.0)
    assert site.after() == ()
    for rank in range(1, 8):
        site.rank(rank, HERE)
    assert site.after() == ()  # the news that it has woken may be on its way
    assert site.after() == (0,)


def test_an_admitted_replica_is_not_late_until_the_others_need_it():
    site = Site()
    site.record(records.SitOut((1,), "a test"))
    for rank in (0, 4, 6):
        site.rank(rank, FURTHER)
    site.record(records.Admit((1,)))
    site.rank(2, 0, "idle", for_s=40.0, phase="ready")
    assert site.after(40.0) == ()
    site.rank(0, FURTHER)  # it has entered the view that admits the other
    assert site.after(1.5) == ()
    assert site.after(1.0) == (1,)


@pytest.mark.parametrize(
    ("channel", "for_s", "out"), [("form@1:8:2", 26, (1,)), ("form@1:8:2", 20, ()), ("", 26, ())]
)
def test_a_joiner_with_which_the_group_does_not_form_sits_out(channel, for_s, out):
    site = Site()
    site.record(records.SitOut((1,), "a test"))
    site.record(records.Admit((1,)))
    site.record(records.Healed((1,)))
    for rank in range(8):
        site.rank(rank, HERE, "across", **({"points": (), "late": ()} if rank in (2, 3) else {}))
    site.after(30.0)
    site.rank(1, HERE, "across", late=(Late(1, "across", for_s, 0.5, channel),))
    assert site.after() == out
    assert not out or site.model.next_record().upset == "h3"


@pytest.mark.parametrize(("step", "out"), [(0, ()), (5, (1,))], ids=["standing by", "let in"])
def test_after_a_regroup_a_joiner_answers_for_the_group_only_once_it_runs_the_step(step, out):
    site = Site()
    site.record(records.SitOut((1,), "a test"))
    site.record(records.Admit((1,)))
    site.record(records.Regroup("a test", b""))
    for rank in range(8):
        joins = {"points": (), "late": (), "step": step} if rank in (2, 3) else {}
        site.rank(rank, HERE, "across", **joins)
    assert site.after(30.0) == ()
    site.rank(1, HERE, "across", late=(Late(1, "across", 26, 0.5, "form@1:8:2"),))
    assert site.after() == out


@pytest.mark.parametrize(("earlier", "out", "upset"), [([], 1, ""), (["h6"], 0, "h0")])
def test_the_host_at_which_failed_paths_meet_sits_out_and_has_it_counted(earlier, out, upset):
    site = Site()
    site.probes("h0", "silent", by=earlier)
    site.after()
    for rank in range(8):
        site.rank(rank, FURTHER, "across", for_s=3.0)
    site.probes("h0", "silent", by=["h2"])
    for host in ("h0", "h2"):
        site.probes(host, "answered", by=["h4", "h5", "h6", "h7"])
    assert site.after() == (out,)
    assert site.model.next_record().upset == upset


@pytest.mark.parametrize(("why", "counted"), [("no probe passes", 3), (UNFORMED, 1)])
def test_a_replica_that_drops_out_again_before_it_has_trained_is_counted_again(why, counted):
    site = Site()
    laggards = Laggards(site.state, site.roster, Supplies(site.state, site.roster))
    for record in (records.SitOut((1,), f"h2: {why}", upset="h2"), records.Admit((1,))) * 3:
        site.record(record)
        laggards.apply(records.Entry(record=record, by="c0", wall_ns=1))
    assert len(laggards.upsets["h2"]) == counted


@pytest.mark.parametrize(("result", "upset"), [("silent", "h2"), ("answered", "")])
def test_whether_a_cut_counts_against_a_host_does_not_depend_on_who_tells_first(result, upset):
    spares = ("s0", "s1", "s2")
    site = Site(dp=2, spares=spares)
    site.beats |= {spare: Heartbeat(1, 2, 1, 0, (), True) for spare in spares}
    site.rank(3, HERE, "inside", for_s=3.0)
    site.probes("h2", "silent", by=("h0", "h1", "h3"))
    assert site.after(2.0) == ()
    site.probes("h2", result, by=spares)
    assert site.after() == (1,)
    assert site.model.next_record().upset == upset


def falls_silent(site, host):
    """Its pings fail and its replica's other rank waits for it. Returns its last heartbeat."""
    beat = site.beats.pop(host)
    site.probes(host, "silent")
    site.rank(int(host[1:]) ^ 1, HERE, "inside", for_s=1.0)
    return beat


def test_a_silent_agent_gets_four_times_as_long_as_another_has_just_slept():
    calm, starved = Site(), Site()
    beat = starved.beats.pop("h0")
    starved.after(2.5)
    starved.beats["h0"] = beat
    starved.after(5.0)
    for site in (calm, starved):
        falls_silent(site, "h2")
    assert (calm.after(2.0), starved.after(11.0), starved.after(2.0)) == ((1,), (), (1,))


def test_a_kernel_that_does_not_answer_gets_no_such_time():
    site = Site()
    beat = site.beats.pop("h0")
    site.after(2.5)
    site.beats["h0"] = beat
    site.after(5.0)
    falls_silent(site, "h2")
    for witness in ("h4", "h6"):
        site.says(witness, unanswered=("h2",))
    assert site.after(2.0) == (1,)


def test_failed_pings_of_a_host_that_is_heard_show_nothing_while_its_kernel_answers():
    site = Site()
    witnesses = [host for host in site.beats if host != "h2"]
    site.rank(3, HERE, "inside", for_s=1.0)
    for witness in witnesses:
        site.says(witness, probes=(Probe("h2", "silent", 2.0, kernel_answers=True),))
    assert site.after(4.0) == ()
    for witness in witnesses:
        site.says(witness, probes=(Probe("h2", "silent", 2.0),))
    assert site.after(1.0) == (1,)


@pytest.mark.parametrize("point", [1, 3])
def test_a_replica_stays_while_it_waits_for_a_twin_that_has_not_come(point):
    """The third waits for that twin too. One that has just rejoined may do so at a later point."""
    site = Site(dp=3)
    for rank in (0, 1):
        site.rank(rank, 1, "across", for_s=10.0)
        site.rank(2 + rank, 0, between_steps=True)
        site.rank(4 + rank, point, "across", for_s=10.0, needed_s=None)
    assert 0 not in site.after(10.0)


@pytest.mark.parametrize(
    ("record", "out"),
    [(records.SitOut((3,), "a test"), (1,)), (records.Regroup("a test", b""), ())],
)
def test_twins_that_have_yet_to_follow_a_drop_still_show_that_a_rank_has_stopped(record, out):
    site = Site()
    site.rank(2, HERE, "idle", for_s=4.0, needed_s=1.0)
    site.record(record)
    assert site.after() == out
    assert site.after(4.0) == ()
