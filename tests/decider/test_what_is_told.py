"""What the screens and `run` make of the decider's state."""

from types import SimpleNamespace

from msgspec.structs import replace

from firstfault import records
from firstfault.cli.run.session import Session
from tests.decider.site import Site


class Changed(Site):
    def _beat(self, host):
        return replace(super()._beat(host), command="new" if host == "h1" else "old")


def test_a_holder_whose_command_has_changed_is_told_of():
    site = Changed.training()
    site.state.views[-1] = replace(site.state.view, command="old")
    assert site._decider.live(site._now()).mismatched == ("h1",)


def test_a_signal_to_a_node_of_a_parked_replica_ends_no_other():
    site = Site.training(spares=0)
    site.ask(records.Evict(("h2",), "for repair"))

    def is_needed(host):
        hosts, terms = [SimpleNamespace(name=host)], SimpleNamespace(coordinator=None)
        node = SimpleNamespace(_state=site.state, _hosts=hosts, _terms=terms, _ranks="")
        return Session._is_needed.fget(node)

    assert (is_needed("h0"), is_needed("h3")) == (True, False)
