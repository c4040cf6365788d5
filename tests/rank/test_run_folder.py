"""A rank and an agent of different formats refuse each other, and say which to upgrade."""

import msgspec
import pytest

from firstfault.job.spec import Job
from firstfault.rank import run_folder

JOB = Job(tp=1, pp=1, dp=1, ranks_per_host=1, hosts=("h0",))


def test_a_rank_from_before_standbys_cannot_take_the_job_for_one_that_it_knows(tmp_path):
    run_folder.announce(tmp_path, JOB)
    assert (tmp_path / "job").read_bytes()[0] != 1 and run_folder.read_job(tmp_path) == JOB


@pytest.mark.parametrize(("ahead", "behind"), [(-1, "the agent"), (1, "firstfault in the job's")])
def test_a_rank_says_which_is_behind(tmp_path, ahead, behind):
    (tmp_path / "job").write_bytes(bytes([run_folder.FORMAT + ahead]) + msgspec.msgpack.encode(JOB))
    with pytest.raises(ValueError, match=f"upgrade {behind}"):
        run_folder.read_job(tmp_path)


def test_an_agent_reads_what_its_predecessor_has_left(tmp_path):
    (tmp_path / "job").write_bytes(b"\1" + msgspec.msgpack.encode(JOB))
    assert run_folder.read_job(tmp_path, run_folder.OLDEST_FORMAT) == JOB
