"""The shipped batch script and drain hook, under a real Slurm. `make test-slurm` runs these."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.site.cluster import XID_79

pytestmark = pytest.mark.skipif(
    not os.environ.get("FIRSTFAULT_TEST_SLURM"), reason="run `make test-slurm`"
)


@pytest.fixture
def partition():
    from tests.slurm.partition import Partition

    folder = Path(tempfile.mkdtemp())  # pytest's own are private to root
    folder.chmod(0o755)
    partition = Partition(folder)
    try:
        partition.open()
        yield partition
        print(partition.output(), partition.report())
    finally:
        partition.close()
        print((folder / "slurmctld.log").read_text()[-3000:])
        shutil.rmtree(folder)


def test_a_job_swaps_in_its_spare_drains_the_host_and_finishes(partition):
    job = partition.submit(steps=200)
    partition.trains([0, 1])
    partition.ask("/v1/events", {"id": "monitor", "host": "h1", "lines": [XID_79]})
    partition.until("the spare trains", lambda: partition.holder(1) == "h2")
    partition.until("h1 is drained", lambda: partition.nodes()["h1"].startswith("drain"))
    partition.until("the job completes", lambda: partition.state(job) == "COMPLETED")
    assert partition.named() == [["h1"]]


def test_a_job_that_loses_its_first_node_trains_on_and_then_frees_the_rest(partition):
    job = partition.submit(steps=260)
    partition.until("a checkpoint is recorded", lambda: partition.status()["checkpoint_step"])
    partition.cut_power("h0")
    partition.until("it finishes", lambda: "(finished)" in partition.status()["headline"])
    partition.until("the nodes are free", lambda: partition.nodes()["h1"] == "idle")
    assert partition.state(job) != "RUNNING"
    assert (partition.named(), partition.restarted()) == ([["h0"]], [0])


def test_a_job_that_loses_its_first_node_saves_before_its_time_limit(partition):
    job = partition.submit()
    partition.until("a checkpoint is recorded", lambda: partition.status()["checkpoint_step"])
    partition.cut_power("h0")
    partition.until("the spare trains", lambda: partition.holder(0) == "h2")
    partition.slurm("scontrol", "update", f"jobid={job}", "timelimit=9")
    partition.until("it saves", lambda: "(stopped)" in partition.status()["headline"])


def test_a_job_that_is_cancelled_after_it_lost_its_first_node_has_ended(partition):
    job = partition.submit()
    partition.until("a checkpoint is recorded", lambda: partition.status()["checkpoint_step"])
    partition.cut_power("h0")
    partition.until("Slurm knows", lambda: partition.nodes()["h0"].startswith("down"))
    partition.slurm("scancel", job)
    partition.until("the job is gone", lambda: partition.state(job) == "CANCELLED")
    assert partition.status()["condition"] == "ended"


def test_a_job_whose_first_node_is_set_down_is_requeued_and_resumes(partition):
    job = partition.submit(steps=200)
    partition.until("a checkpoint is recorded", lambda: partition.status()["checkpoint_step"])
    partition.trains([0, 1])
    down_s = time.monotonic()
    partition.slurm("scontrol", "update", "nodename=h0", "state=down", "reason=test")
    partition.until("the job completes", lambda: partition.state(job) == "COMPLETED")
    assert min(each.step for each in partition.begun(down_s)) > 0
    steps = [each.step for each in partition.begun() if each.rank == 1]
    assert steps == sorted(steps), "the job went back"
    # Slurm killed that node's rank while its twin trained on, as it does on any node.
    assert (partition.named(), partition.aside()) == ([["h0"]], {"h0": "suspect"})


def test_a_requeued_job_resumes_with_nobody_blamed(partition):
    job = partition.submit(steps=200)
    partition.until("a checkpoint is recorded", lambda: partition.status()["checkpoint_step"])
    requeued_s = time.monotonic()
    partition.slurm("scontrol", "requeue", job)
    partition.until("the job completes", lambda: partition.state(job) == "COMPLETED")
    assert min(each.step for each in partition.begun(requeued_s)) > 0
    assert (partition.named(), partition.aside()) == ([], {})


def test_a_job_that_cannot_go_on_gives_up_its_allocation(partition):
    (partition.home / "fails.py").write_text("raise SystemExit('no such data set')\n")
    job = partition.submit("fails.py", elastic="false")
    partition.until("the job fails", lambda: partition.state(job) == "FAILED")
    assert "giving up" in partition.output()
    assert partition.aside() == {}


def test_a_job_whose_agents_step_is_ended_gives_up_its_allocation(partition):
    job = partition.submit(steps=2000)
    partition.trains([0, 1])
    partition.slurm("scancel", "--signal=KILL", f"{job}.0")
    partition.until("the job fails", lambda: partition.state(job) == "FAILED")
    assert "srun has ended" in partition.output()
    assert (partition.status()["condition"], partition.aside()) == ("ended", {})


def test_ranks_get_to_save_after_scancel(partition):
    (partition.home / "saves.py").write_text(
        "import os, signal, time\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])\n"
        "open('up-' + os.environ['RANK'], 'w').close()\n"
        "signal.sigwait([signal.SIGTERM])\n"
        "time.sleep(8)\n"
        "open('saved-' + os.environ['RANK'], 'w').close()\n"
    )
    job = partition.submit("saves.py", elastic="false")
    partition.until("both ranks run", lambda: len([*partition.home.glob("up-*")]) == 2)
    partition.slurm("scancel", job)
    partition.until("the job is gone", lambda: partition.state(job) == "CANCELLED")
    assert len([*partition.home.glob("saved-*")]) == 2
    assert (partition.status()["condition"], partition.named()) == ("ended", [])


def test_a_job_moves_off_a_node_that_is_drained(partition):
    def follow():
        env = partition.env | {"FIRSTFAULT_CONFIG": str(partition.folder / "firstfault.toml")}
        env["PATH"] = f"{Path(sys.executable).parent}:{os.defpath}"
        subprocess.run([Path(__file__).parents[2] / "deploy/slurm/follow_drains.py"], env=env, check=True)  # fmt: skip

    partition.submit()
    partition.trains([0, 1])
    partition.slurm("scontrol", "update", "nodename=h1", "state=drain", "reason=new firmware")
    partition.until("h1 is evicted", lambda: follow() or partition.aside() == {"h1": "evicted"})
    partition.until("the spare trains", lambda: partition.holder(1) == "h2")
    partition.slurm("scontrol", "update", "nodename=h1", "state=resume")
    follow()
    assert not partition.aside() and not partition.named()
