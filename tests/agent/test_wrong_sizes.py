"""A tensor of the wrong size aborts its receiver, which is no more to blame than its sender."""

from tests.agent.driver import Driver
from tests.attribution.scene import Scene, dp

GLOO = (
    "  what():  [enforce fail at gloo/transport/tcp/pair.cc:456] op.preamble.length <= op.nbytes."
)


def test_the_verdict_quotes_the_line_of_a_rank_that_had_no_time_to_notice():
    driver, scene = Driver.training(), Scene()
    driver.do("on_lines", [GLOO], source=(1, 0))
    driver.wait(0.1)
    scene.report(0, dp(0))
    scene.events += driver.events()
    verdict = scene.verdict(failure="a rank has failed")
    assert (verdict.outcome, verdict.findings[0].chain[0].text) == ("unattributed", GLOO)
    assert "unexpected size" in verdict.summary
