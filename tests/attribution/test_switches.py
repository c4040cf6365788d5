"""h2 and h3 have gone silent. They are under the leaf `b`, with a spare."""

import pytest
from msgspec.structs import replace

from firstfault.attribution import bundle, verifier
from firstfault.attribution.rules import examine
from firstfault.job.switches import Switch
from tests.attribution.scene import LONG, Scene, dp

SWITCHES = (
    Switch("a", "h[0-1]"),
    Switch("b", "h[2-3],s0"),
    Switch("c", "h[4-5]"),
    Switch("top", "", "a,b,c"),
)


def dark(spare=None):
    scene = Scene()
    scene.job = replace(scene.job, switches=SWITCHES, spares=("s0",))
    probes = dict.fromkeys(("h2", "h3"), ("silent", LONG))
    for rank in (0, 1, 4, 5):
        scene.report(rank, dp(rank % 2), probes=probes | ({"s0": (spare, LONG)} if spare else {}))
    scene.silence(2)
    scene.silence(3)
    return scene


def test_the_switch_is_named_and_the_spare_under_it_is_probed():
    scene = dark("silent")
    verdict = scene.verdict()
    assert (verdict.switches, verdict.hosts, verdict.claim) == (("b",), ("h2", "h3"), "origin")
    assert not list(verifier.objections(verdict, scene.bundle()))
    assert examine(dark().bundle()).needs.neighbours == [{"s0"}]


@pytest.mark.parametrize("result", ["answered", "refused"])
def test_not_if_that_spare_responds(result):
    verdict = dark(result).verdict()
    assert (verdict.switches, verdict.hosts) == ((), ("h2", "h3"))


@pytest.mark.parametrize(
    ("spare", "switch", "objection"),
    [
        ("answered", "b", "s0 answers a probe"),
        ("silent", "top", "nothing shows that h0 is away"),
        ("silent", "a", "a is not over two of its hosts"),
        ("silent", "unknown", "unknown is not over two of its hosts"),
    ],
)
def test_the_verifier_rejects_any_other(spare, switch, objection):
    scene = dark(spare)
    (found,) = verifier.objections(replace(scene.verdict(), switches=(switch,)), scene.bundle())
    assert found.endswith(objection)


def test_a_bundle_with_an_impossible_topology_is_refused():
    scene = dark()
    scene.job = replace(scene.job, switches=(Switch("a", "", "a"),))
    with pytest.raises(ValueError, match="its topology has a cycle"):
        bundle.decode(bundle.encode(scene.bundle()))
