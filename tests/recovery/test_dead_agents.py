"""Only an agent can start a rank."""

from pathlib import Path

import pytest

from tests.virtual.test_regressions import violations_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stall might never have ended")
def test_a_full_restart_beside_a_dead_agent_trains_no_less_than_waiting():
    assert violations_of(Path(__file__).with_name("parked-for-a-dead-agent.toml")) == []
