"""A standby is one more replica, on the first spares."""

import pytest

from firstfault.config.job import JobFile
from firstfault.config.loading import validate
from firstfault.job.topology import Topology


def job_of(**table):
    usual = {"tp": 2, "pp": 2, "dp": 3, "ranks_per_host": 2, "elastic": True, "standby": 1}
    usual |= {"hosts": "h[0-5]", "spares": "s[0-4]"}
    return validate({"job": usual | table}, JobFile, "the file").spec()


@pytest.mark.parametrize("layout", ["replica_major", "stage_major"])
@pytest.mark.parametrize("standby", [1, 2])
def test_standbys_take_the_first_spares_and_every_other_host_keeps_its_work(layout, standby):
    def work(job):
        topology = Topology(job)
        return {
            host: [(topology.replica(rank), topology.shard(rank)) for rank in topology.ranks_at(at)]
            for at, host in enumerate(job.hosts)
        }

    plain, job = job_of(layout=layout, standby=0), job_of(layout=layout, standby=standby)
    assert (job.dp, job.seats) == (3 + standby, 3)
    assert job.spares == plain.spares[2 * standby :]
    assert work(plain).items() <= work(job).items()
    assert {work(job)[host][0][0] for host in plain.spares[: 2 * standby]} == {3, 2 + standby}
    assert Topology(job).listed_hosts() == list(plain.hosts)


@pytest.mark.parametrize("layout", ["replica_major", "stage_major"])
def test_so_they_do_where_hosts_serve_two_replicas(layout):
    job = job_of(layout=layout, dp=4, ranks_per_host=4, hosts="h[0-3]")
    assert job.hosts == ("h0", "h1", "h2", "h3", "s0")
    assert Topology(job).listed_hosts() == ["h0", "h1", "h2", "h3"]


def test_a_standby_that_fits_on_the_last_host_takes_no_spare():
    job = job_of(ranks_per_host=8, hosts="h[0-1]", spares=[])
    assert (job.hosts, job.ranks) == (("h0", "h1"), 16)


@pytest.mark.parametrize(
    ("table", "words"),
    [
        ({"spares": "s0"}, "is 1, which takes 2 of the spares, but the job has 1"),
        ({"elastic": False}, "needs an elastic job"),
        ({"shard": 3}, "tie replicas together by 3"),
        ({"groups": [[0, 4]]}, "does not go with groups"),
        ({"standby": -1}, "standby"),
    ],
)
def test_a_standby_that_cannot_run_is_refused(table, words):
    with pytest.raises(ValueError, match=words):
        job_of(**table)
