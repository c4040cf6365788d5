"""The controller asks again for what was refused, and each refusal is a record in the ledger."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

pytest.importorskip("kubernetes")

from firstfault.coordinator.api.errors import Rejected
from firstfault.integrations.kubernetes import controller, policy
from tests.kube.test_policy import NOW, SETTINGS, World


def test_a_refused_request_is_repeated_ever_less_and_still_goes_through(monkeypatch):
    client, clock = Mock(**{"act.side_effect": Rejected("too few hosts")}), SimpleNamespace(s=0)
    monkeypatch.setattr(controller, "time", SimpleNamespace(monotonic=lambda: clock.s))
    monkeypatch.setattr(controller.Controller, "_picture", Mock())
    monkeypatch.setattr(policy, "changes", lambda _: [policy.Ask("evict", {"hosts": ("a",)})])
    asker = controller.Controller(None, "", None, client)
    for clock.s in range(3600):
        assert asker.look() == {"`evict` was refused: too few hosts"}
    assert client.act.call_count < 150
    client.act.side_effect, clock.s = None, clock.s + controller.MAX_REFUSED_WAIT_S
    assert asker.look() == set()


@pytest.mark.parametrize("is_refused", [True, False])
def test_a_deleted_pod_stops_the_job_only_once_its_eviction_has_been_refused(
    monkeypatch, is_refused
):
    (world := World()).pod("h0", left_s=1)
    api, client = Mock(), Mock(stale=False)
    api.nodes.objects, api.pods.objects = world.nodes, world.pods
    api.jobs.objects = {"r-1": world.job}
    client.status.return_value, client.hosts.return_value = world.status, world.rows.values()
    client.act.side_effect = Rejected("too few hosts") if is_refused else None
    monkeypatch.setattr(controller, "datetime", Mock(**{"now.return_value": NOW}))
    asker = controller.Controller(SETTINGS, "us", api, client)
    asker.look()
    assert client.act.call_args.args == ("evict",) and not api.patch.called
    asker.look()
    asker.look()
    assert api.patch.call_count == 2 * is_refused
    world.pod("h0")
    asker.look()
    assert not asker.latest.is_interrupted
    world.pod("h0", left_s=1)
    asker.look()
    assert not asker.latest.is_interrupted
