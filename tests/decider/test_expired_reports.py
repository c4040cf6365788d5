"""A coordinator starts, and the reports that hosts' heartbeats name have expired from its store."""

from firstfault.effects import Send
from tests.decider.site import Site


def asked_within(site, seconds):
    asked, tick = [], site._decider.tick
    site._decider.tick = lambda now: asked.extend(tick(now))
    site.wait(seconds)
    site._decider.tick = tick
    return [each.to for each in asked if isinstance(each, Send) and each.message.refresh]


def test_each_such_host_is_asked_for_a_new_report_but_not_at_once_or_at_every_look():
    site = Site()
    timing = site.job.timing
    site._reported.update(h1=7, h4=9)
    assert asked_within(site, timing.settle_s) == []
    site._reported.update(h2=3)  # which is on its way
    asked = asked_within(site, 4 * timing.settle_s)
    assert set(asked) == {"h1", "h4"} and len(asked) <= 4
