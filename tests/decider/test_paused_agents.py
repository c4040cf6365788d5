"""A paused agent answers no probe, but its host's kernel still answers handshakes."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core.contract import Handshake
from firstfault.wire.messages import Ask
from tests.agent.driver import Driver
from tests.decider.site import Site


def test_a_prober_sends_handshakes_to_a_silent_host_and_tells_that_its_kernel_answers():
    driver = Driver.training()
    for _ in range(3):
        driver.do("on_message", "c0", Ask(relay=("h1",)))
        driver.wait(0.5)
    assert Handshake("h1") in driver.effects
    for _ in range(10):
        driver.do("on_answer", "h1")
        driver.wait(0.1)
    assert driver.beat.kernels_up == ("h1",)


@pytest.mark.parametrize(
    ("kernels_up", "troubled", "is_up"),
    [(["h5"], ("h2", "h4"), True), ([], ("h2", "h4"), False), (["h5"], ("h0",), False)],
)
def test_it_is_up_while_another_host_keeps_its_replica_out(kernels_up, troubled, is_up):
    site = Site.training()
    decider, beat = site._decider, site._beat
    site._beat = lambda host: replace(beat(host), kernels_up=tuple(kernels_up))
    site.lose_agent("h5")
    site.wait(2)
    site.choose(records.SitOut((2,), "it has gone silent", hosts=("h5",)))
    silences = decider._investigation._silences
    (silence,) = silences.describe({"h5": 2.0}, [troubled, ("h5",)], site._now())
    assert silence.served == is_up
