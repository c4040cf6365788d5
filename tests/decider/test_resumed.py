"""A verdict that names no host closes as resumed only once the ranks that it is about have moved."""

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution.verdict import Finding, Verdict
from firstfault.recovery.holds import Holds
from tests.attribution.scene import Scene
from tests.decider.site import Site


def test_the_others_training_does_not_show_that_a_replacement_has_moved():
    site = Site.training()
    site.break_gpu("h2")
    finding = Finding(
        "recurring_error", "unattributed", (), (2,), "the same hang", (),
        may_resume=True, trouble="recurring",
    )  # fmt: skip
    verdict = Verdict("unattributed", (), (2,), finding.summary, (finding,), (), 5)
    site.choose(records.Ruling(verdict, bundles.encode(Scene().bundle()), held="it may resume"))
    holds, roster = Holds(site.state, site._decider._roster), site._decider._roster
    since_s = site._now_s
    holds.look(None, since_s)

    def closing(still_s):
        for _ in range(15):
            site._now_s += 0.1
            for host in site._hosts:
                beat = site._beat(host)
                duties = (
                    replace(duty, most_still_s=still_s if duty.replica == 1 else 0.0)
                    for duty in beat.duties
                )
                site._decider.on_heartbeat(host, replace(beat, duties=tuple(duties)), site._now())
        return holds.closing(site._now_s)

    assert closing(still_s=60.0) is None and roster.motion.moved_at_s > since_s
    assert closing(still_s=0.0) == records.Dismiss((2,))


def test_a_new_coordinator_does_not_take_a_lack_of_probes_for_the_end_of_a_cut():
    site = Site.training()
    site.break_gpu("h2")
    ends = ("h0", site.state.view.holder(site.job, 2))  # a donor, and the joiner that it serves
    finding = Finding("dead_path", "ambiguous", ends, (), "the path is dead", (), trouble="cut")
    verdict = Verdict("ambiguous", ends, (), finding.summary, (finding,), (), 5)
    site.choose(records.Ruling(verdict, bundles.encode(Scene().bundle()), held="it may resume"))
    holds = Holds(site.state, site._decider._roster)
    for _ in range(50):
        site._now_s += 0.1
        for host in site._hosts:
            site._decider.on_heartbeat(host, site._beat(host), site._now())
        holds.look(None, site._now_s)
    assert holds.closing(site._now_s) is None
