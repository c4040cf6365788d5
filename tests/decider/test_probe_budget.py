"""Probes are work for agents, so few are asked for while many agents are late."""

from types import SimpleNamespace

import pytest

from firstfault.attribution.results import Needs
from firstfault.coordinator.decider.inquiry import MAX_TARGETS, WITNESSES
from tests.decider.site import Site


@pytest.mark.parametrize("are_late", [False, True])
def test_the_rules_needs_are_thinned_only_while_agents_are_late(are_late):
    decider, hosts = Site.training()._decider, [f"n{number}" for number in range(1000)]
    decider._roster.late_agents.slack.extra_s = float(are_late)
    probes = {host: {"awaited by all", hosts[at - 1]} for at, host in enumerate(hosts)}
    case = SimpleNamespace(needs=Needs(set(), set(), probes=probes), leads=[])
    asks = decider._investigation._inquiry.ask(case, [], [], [], [], [], 0.0)
    targets = [target for ask in asks for target in ask.message.probe]
    assert targets.count("awaited by all") >= WITNESSES
    assert len(targets) <= WITNESSES * MAX_TARGETS if are_late else len(targets) == 2000
