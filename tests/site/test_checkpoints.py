"""Checkpoints on a site: ranks that have not heard of their end, and hosts without the mount."""

import shutil
import signal
from pathlib import Path

import pytest

from tests.site import cluster

pytestmark = pytest.mark.job

FAILED = 4  # the exit status of a command whose job needs attention


@pytest.fixture(autouse=True)
def saver(monkeypatch, tmp_path):
    """Takes the place of the example."""
    shutil.copy(Path(__file__).with_name("saver.py"), tmp_path / "train.py")
    monkeypatch.setattr(cluster, "EXAMPLES", tmp_path)
    (tmp_path / "unmounted").mkdir()


def saved(site, lineage):
    shards = site.folder.glob(f"checkpoints/lineage-{lineage}/step-*/shard-0")
    return sorted(int(shard.parent.name.removeprefix("step-")) for shard in shards)


def saves_again(site, times):
    wanted = saved(site, 0)[-1] + 3 * times
    site.until(f"step {wanted} is saved", lambda: saved(site, 0)[-1] >= wanted)


def test_a_restart_loads_what_its_plan_names_whatever_the_old_ranks_save_and_prune(start):
    site = start(dp=2, pp=1)
    gate = site.folder / "gate"
    for spare in site.spares:
        site.request(f"joined-{spare}", f"while not os.path.exists({str(gate)!r}): time.sleep(0.1)")
    for host in site.hosts:
        site.agents[host].send_signal(signal.SIGSTOP)  # its rank trains on, and hears nothing
    saves_again(site, 4)
    site.command("evict", *site.hosts, "--yes", "--wait", 0)
    site.until("its plan, which waits for a save", lambda: site.status()["epoch"] == 1)
    planned = site.status()["checkpoint_step"]
    saves_again(site, 4)
    gate.touch()

    site.until("the new ranks save", lambda: len(saved(site, 1)) > 1)
    assert min(begun.step for begun in site.begun() if begun.host in site.spares) == planned
    site.until("the ledger supersedes the old lineage", lambda: not saved(site, 0))


def test_a_spare_without_the_mount_never_trains_or_saves(start):
    site = start(dp=2, pp=1)
    (site.folder / "unmounted/s0").touch()
    site.log_kernel("h0", cluster.XID_79)
    site.until("the other spare writes", lambda: site.holder(0) == "s1")
    site.is_well()

    assert "s0" not in {begun.host for begun in site.begun()}
    assert not (site.folder / "disk-of-s0").exists()
    assert "does not see the job's files" in site.command("explain", 2)
    site.command("stop", "--yes")
    assert site.status()["checkpoint_step"] == saved(site, 0)[-1] > site.begun()[-1].step


def test_a_job_whose_hosts_share_no_folder_fails_in_its_first_steps(build):
    site = build(dp=2, pp=1, spares=0)
    for host in site.hosts:
        (site.folder / "unmounted" / host).touch()
    site.start()
    assert "not the same folder on every host" in site.until(
        "it fails", lambda: site.status()["failure"]
    )
    assert site.named() == []


def test_a_failed_last_save_fails_stop_and_an_emptied_folder_fails_start(start):
    site = start(dp=2, pp=1, spares=0)
    site.until("a checkpoint is recorded", lambda: site.status()["checkpoint_step"])
    (site.folder / "checkpoints").rename(site.folder / "aside")  # as when its mount is lost
    site.until("status says so", lambda: "Checkpoints are failing" in str(site.status()))
    site.command("stop", "--yes", statuses=(FAILED,))
    assert "no final checkpoint" in site.status()["failure"]

    last = site.begun()[-1]
    site.command("start", statuses=(FAILED,))
    assert "check that it is mounted" in site.status()["failure"]
    assert site.begun()[-1] == last

    (site.folder / "aside").rename(site.folder / "checkpoints")
    kept = saved(site, 0)
    site.command("start")
    assert site.begun(last.at_s + 1)[0].step == kept[-1]
