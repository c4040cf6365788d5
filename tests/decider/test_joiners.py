"""A joiner holds the state once it has trained, whether or not its own agent can say so."""

from msgspec.structs import replace

from tests.decider.site import Site


def test_the_steps_of_its_twins_show_that_an_unheard_joiner_has_healed():
    site = Site.training(pp=1)
    site.break_gpu("h1")
    site._loaded.add((1, site.state.view.generation(1)))
    while site.state.view.healing:
        site.wait(0.1)
    site.lose_agent("spare0")
    site.wait(2)
    assert site.state.replicas.unproven == {1}
    site.wait(5)
    assert site.state.replicas.holders == set(range(6))


def test_a_slow_replacement_gets_the_whole_start_up_time_out_however_short_the_other_limits():
    site = Site.training(pp=1)
    site.stop()
    site.start(timing=replace(site.job.timing, resync_s=15.0))
    site.load(*range(site.job.dp))
    site.break_gpu("h1")
    timing = site.state.job.timing
    site.wait(timing.start_up_s + timing.stall_limit_s)
    assert "no progress in healing" not in " ".join(site.said)
    site.wait(60)
    assert "no progress in healing" in " ".join(site.said)
