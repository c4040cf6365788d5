"""Whom a decider asks to probe the hosts that it misses."""

from itertools import islice

from firstfault import records
from firstfault.job.spec import Job
from firstfault.observe.panels import Panels
from firstfault.recovery.state import JobState


def panels_of(count):
    state, hosts = JobState(), tuple(f"h{n}" for n in range(count))
    begin = records.Begin(Job(dp=count, ranks_per_host=1, hosts=hosts))
    state.apply(records.Entry(record=begin, by="c0", wall_ns=1))
    return Panels(state), hosts


def test_a_dark_pod_takes_few_witnesses_and_fills_none():
    panels, hosts = panels_of(16_384)
    asked = [by for host in hosts[2048:3072] for by in islice(panels.candidates(host, 3), 3)]
    assert len(set(asked)) <= 96 and max(map(asked.count, set(asked))) <= 64


def test_in_a_small_job_each_host_has_witnesses_of_its_own():
    panels, hosts = panels_of(128)
    assert tuple(map(panels.block, hosts)) == hosts
