"""Which tests a diagnosis runs, and whom their results convict."""

from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from firstfault import records
from firstfault.job import diagnosis as job
from firstfault.pool.diagnoses import Diagnosis
from firstfault.pool.trial import Trial


def run(hosts, partners, fails, dies=None):
    """`fails` gives a test's outcome if it is no pass. `dies` maps a member to its last test."""
    diagnosis = Diagnosis(1, records.Diagnose(tuple(hosts), tuple(partners)), {}, 0)
    told, gone, order = dict.fromkeys(diagnosis.members, ()), {}, []
    while due := (trial := Trial(diagnosis, 7, told, gone)).next_tests():
        for host in due:
            if len(told[host]) == (dies or {}).get(host):
                gone[host] = "its agent is not heard"
        for host, test in due.items():
            outcome = "failed" if test.peer in gone else fails(host, test) or "passed"
            told[host] += (job.TestResult(test, outcome),) if host not in gone else ()
        order.append("".join(sorted(due)) + ":" + next(iter(due.values())).kind)
    return trial, order


def outcome(trial, host, is_reached=True, may_retry=False):
    return trial.conclusion(host, is_reached=is_reached, was_cut=False, may_retry=may_retry).outcome


def cut(*paths):
    return lambda host, test: "failed" if {host, test.peer} in map(set, paths) else None


def test_a_sound_host_runs_each_test_once_and_its_partners_only_help():
    trial, order = run("a", "xy", cut())
    assert order == ["a:compute", "a:local", "ax:peer", "ay:peer", "a:site"]
    assert outcome(trial, "a") == "passed"


@pytest.mark.parametrize("kind", ["compute", "local", "site"])
@pytest.mark.parametrize("result", ["failed", "inconclusive"])
def test_a_test_of_one_host_speaks_of_that_host_alone(kind, result):
    trial, _ = run("ab", "x", lambda host, test: (host, test.kind) == ("a", kind) and result)
    assert (outcome(trial, "a"), outcome(trial, "b")) == (result, "passed")


def test_a_host_that_fails_twice_with_two_that_pass_together_is_broken():
    trial, order = run("a", "xy", cut("ax", "ay"))
    assert order[2:] == ["ax:peer", "ay:peer", "xy:peer", "ax:peer", "ay:peer"]
    assert (outcome(trial, "a"), trial.paths()) == ("failed", [])


def test_unless_a_switch_may_have_cut_it_off():
    trial, _ = run("a", "xy", cut("ax", "ay"))
    assert outcome(trial, "a", is_reached=False) == "inconclusive"


def test_a_pair_that_fails_only_together_has_a_dead_path():
    trial, _ = run("ab", "xy", cut("ab"))
    assert (outcome(trial, "a"), outcome(trial, "b")) == ("passed", "passed")
    assert trial.paths() == [("a", "b")]


def test_an_outage_that_ends_before_the_second_attempt_convicts_nobody():
    trial, _ = run("a", "xy", lambda h, t: "a" in (h, t.peer) and "-1/" in t.id and "failed")
    assert (outcome(trial, "a"), trial.paths()) == ("passed", [])


def test_where_no_exchange_works_the_probes_decide():
    trial, _ = run("a", "xy", cut("ax", "ay", "xy"))
    assert (outcome(trial, "a"), trial.paths()) == ("passed", [])


@pytest.mark.parametrize(("is_reached", "expected"), [(True, "passed"), (False, "inconclusive")])
def test_so_they_do_with_no_partner(is_reached, expected):
    trial, order = run("a", "", cut())
    assert order == ["a:compute", "a:local", "a:site"]
    assert outcome(trial, "a", is_reached, may_retry=True) == expected


def test_a_host_whose_partners_died_is_tried_again_once():
    trial, _ = run("a", "xy", cut(), dies={"x": 0, "y": 0})
    assert (outcome(trial, "a", may_retry=True), outcome(trial, "a")) == ("inconclusive", "passed")


@given(
    hosts=st.sampled_from(["a", "ab", "abc"]),
    partners=st.sampled_from(["", "x", "xy"]),
    broken=st.sets(st.sampled_from("abcxy")),
    dies=st.dictionaries(st.sampled_from("abcxy"), st.integers(0, 6)),
    path=st.sampled_from(list(combinations("abcxy", 2))),
)
def test_no_other_hosts_port_or_death_convicts_a_sound_host(hosts, partners, broken, dies, path):
    def fails(host, test):
        ends = {host, test.peer}
        return test.kind == "peer" and (ends & broken or ends == set(path)) and "failed"

    trial, _ = run(hosts, partners, fails, dies)
    assert {host for host in hosts if outcome(trial, host) == "failed"} <= broken
    assert set(trial.paths()) <= {path}
