"""A joiner holds the state once it has trained, whether or not its own agent can say so."""

import pytest

from tests.decider.site import Site


def test_the_steps_of_its_twins_show_that_an_unheard_joiner_has_healed():
    site = Site.training(pp=1)
    site.break_gpu("h1")
    site._loaded.add((1, site.state.view.generation(1)))
    while site.state.view.healing:
        site.wait(0.1)
    site.lose_agent("spare0")
    site.wait(0.9)
    assert site.state.replicas.unproven == {1}
    site.wait(5)
    assert site.state.replicas.holders == set(range(6))


def last_twin_dies_beside_an_unheard_joiner(after_s):
    site = Site.training(pp=3, spares=6)
    site.break_gpu("h3")
    site._loaded.add((1, site.state.view.generation(1)))
    while site.state.view.healing:
        site.wait(0.1)
    for host in site.state.plans[0].moves.values():
        site.lose_agent(host)
    site.wait(after_s)
    site.break_gpu("h0")
    return site


def test_so_its_last_twins_death_within_those_steps_rolls_nothing_back():
    assert last_twin_dies_beside_an_unheard_joiner(after_s=2).state.plans[1].scope == "partial"


@pytest.mark.parametrize("copied", ["half", "all"])
def test_before_its_first_step_it_is_counted_on_only_with_the_whole_state(copied):
    site = last_twin_dies_beside_an_unheard_joiner(after_s=0.5)
    assert "replica 1 is not heard, and may have copied" in site.waiting_for
    if copied == "half":
        site._loaded.remove((1, site.state.view.generation(1)))
    site._hosts += site.state.plans[0].moves.values()
    site.wait(3)
    assert site.state.plans[1].escalation == (None if copied == "all" else "no_live_holder")


def test_it_is_waited_for_no_longer_than_a_restart_costs():
    site = last_twin_dies_beside_an_unheard_joiner(after_s=0.5)
    site.steps = {0: 12, 1: 12}  # which took 12 s
    site.wait(5)
    assert len(site.state.plans) == 1
    site.wait(10)
    assert site.state.plans[1].escalation == "no_live_holder"
