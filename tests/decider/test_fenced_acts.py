"""What `fenced_acts_total` counts."""

from tests.decider.site import Site


def test_a_fault_that_a_plan_has_answered_is_no_act_of_a_fenced_rank():
    site = Site.training()
    site.die("h2")
    site.wait(10)
    assert site.state.view.epoch == 1
    assert site._decider.live(site._now()).refused == 0
