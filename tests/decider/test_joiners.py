"""A joiner holds the state once it has trained, whether or not its own agent can say so."""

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
