"""Which link a survey's transfers name, and which certificates the verifier accepts."""

import pytest
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute
from firstfault.attribution.slow_links import Timings
from firstfault.evidence.links import Group, SlowLink, Transfer
from firstfault.job.spec import Job
from firstfault.job.switches import Fabric, regular
from firstfault.job.view import View
from firstfault.observe.operations import Operations, Wait
from firstfault.observe.survey import neighbours, ring

HOSTS = tuple(f"h{n}" for n in range(24))
SWITCHES = regular([HOSTS], 4, 2)
SITE, UNKNOWN = Fabric(SWITCHES), Fabric(())
LINKS = (*HOSTS, *(each.name for each in SWITCHES))


def survey(*slow, told=SITE, one_way=False, is_floor=False, laps=2):
    def transfer(source, target):
        out = {source, *SITE.above(source) - SITE.above(target)}
        way = out if one_way else {source, target, *SITE.between(source, target)}
        return Transfer(source, target, 100.0 if way.isdisjoint(slow) else 25.0, is_floor)

    orders = (ring(HOSTS, told, lap + 1) for lap in range(laps))
    pairs = (pair for each in orders for pair in zip(each, each[1:] + each[:1], strict=True))
    return Timings([transfer(*ends) for pair in pairs for ends in (pair, pair[::-1])], told)


def named(timings):
    return {name for link in timings.located() for name in link.switches or link.behind}


@pytest.mark.parametrize("one_way", [False, True])
def test_two_laps_name_any_one_link(one_way):
    assert [named(survey(link, one_way=one_way)) for link in LINKS] == [{link} for link in LINKS]


@pytest.mark.parametrize(
    ("slow", "expected"),
    [
        (["h1", "h2"], ["h1", "h2"]),
        (["h1", "rack3"], ["h1", "rack3"]),
        (HOSTS[4:8], ["rack1"]),
        (HOSTS, []),
        ([f"rack{n}" for n in range(6)], []),
    ],
    ids=["neighbours", "a port and a rack", "a leaf's ports", "every port", "every uplink"],
)
def test_several_slow_links(slow, expected):
    assert named(survey(*slow, laps=4)) == set(expected)


@given(st.sets(st.sampled_from(LINKS), max_size=4), st.booleans(), st.integers(2, 4))
@example({"h0", "h1", "h2", "rack1"}, False, 2)
@example({"h0", "h2", "rack1"}, False, 2)
def test_no_host_is_named_that_is_behind_no_slow_link(slow, one_way, laps):
    for link in survey(*slow, one_way=one_way, laps=laps).located():
        assert all(slow & {host, *SITE.above(host)} for host in link.behind)
        assert link.switches or link.behind <= slow


def test_with_no_topology_a_port_is_named_and_no_host_for_its_switch():
    found = [named(survey(link, told=UNKNOWN, laps=4)) for link in LINKS]
    assert found == [{link} & set(HOSTS) for link in LINKS]


def test_a_host_that_is_too_busy_to_send_is_no_slow_link():
    assert named(survey("h3", is_floor=True)) == set()


@pytest.mark.parametrize(
    "spoil",
    [
        lambda seen: {"controls": ()},
        lambda seen: {"slow": seen.slow[:2]},
        lambda seen: {"slow": tuple(replace(each, is_floor=True) for each in seen.slow)},
        lambda seen: {"switches": ("rack2",), "hosts": HOSTS[8:12]},
        lambda seen: {"hosts": HOSTS[4:9]},
        lambda seen: {"group": replace(seen.group, took_s=0.26)},
    ],
)
def test_a_verdict_replays_and_needs_all_of_its_evidence(spoil):
    (link,) = survey("rack1").located()
    group = Group("the sum", 1.0, 0.25, False)
    seen = SlowLink(HOSTS[4:8], link.switches, link.slow, link.controls, 100.0, group, 10.0)
    job = Job(hosts=HOSTS, dp=24, ranks_per_host=1, switches=SWITCHES)
    bundle = bundles.Bundle(job=job, views=(View(),), events=(), laggard=seen)
    assert attribute(bundles.decode(bundles.encode(bundle))).switches == ("rack1",)
    assert attribute(replace(bundle, laggard=replace(seen, **spoil(seen)))) is None


def test_a_slowdown_of_a_whole_large_job_is_surveyed_a_few_groups_at_a_time():
    operations, sizes = Operations(), []
    for waited_s in [0.1] * 5 + [1.0] * 3:
        waits = (Wait(f"h{n}", "replica {}", n // 16, waited_s) for n in range(320))
        operations.take_round(waits, 10.0, is_explained=False)
    while hosts := operations.unchecked(128):
        sizes.append(len(hosts))
        operations.note_checked(hosts)
    assert sizes == [128, 128, 64]


def test_a_survey_of_some_hosts_takes_in_one_more_of_their_rack_and_of_their_pod():
    assert neighbours({"h0", "h1"}, HOSTS, SITE) == {"h3", "h7"}
