"""Rigid groups split the replicas into blocks, at a cost that follows the job's size."""

import time

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.recovery import placement


def test_groups_that_overlap_make_one_block():
    topology = Topology(Job(hosts=(), dp=8, shard=2, groups=((1, 2), (3, 7))))
    assert topology.blocks([6, 5]) == [(0, 1, 2, 3, 6, 7), (4, 5)]
    assert topology.whole_within({0, 1, 4, 5}) == (4, 5)


def test_a_job_that_is_sharded_over_all_its_replicas_is_placed_at_once():
    job = Job(hosts=tuple(map(str, range(3072))), tp=8, dp=3072, shard=3072, ranks_per_host=8)
    began_s = time.process_time()
    assert placement.begin(job, None, (), ()).parked == ()
    assert time.process_time() - began_s < 5  # it takes milliseconds
