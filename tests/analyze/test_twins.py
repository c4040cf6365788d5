"""Incidents with different culprits that leave the same files, so that no answer suits them all."""

import pytest

from tests.analyze.outright import KINDS, Job


@pytest.mark.parametrize(
    ("kind", "seed"), [("a_monitor_kills_a_waiter", 28), ("one_host_has_another_nccl", 0)]
)
def test_the_files_are_the_same_whichever_host_was_the_culprit(tmp_path, kind, seed):
    left = {}
    for host in Job(seed).but(Job(seed).other):
        job = Job(seed)
        job.one = host
        KINDS[kind](job)
        assert job.culprits == {host}
        folder = job.write(tmp_path / host)
        left[host] = {x.relative_to(folder): x.read_text() for x in folder.rglob("*.*")}
    first, *others = left.values()
    assert first and others and all(files == first for files in others)
