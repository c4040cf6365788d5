"""A restarted script must not lose what an earlier life saved, nor leave copies if it resumes."""

import os
import pickle
import subprocess
import sys
import textwrap

import pytest

from tests.run.conftest import needs_torch, script

KEPT = "before-restart-1"


def saved(path, step, age_s):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(pickle.dumps(step))
    os.utime(path, (1e9 - age_s, 1e9 - age_s))


def restarted_life(folder, text):
    """An audit hook cannot be removed, so it gets a process of its own."""
    start = "import os, pickle\nfrom firstfault.rank.watch import overwrite\noverwrite.install()\n"
    start += "save = lambda name, step: pickle.dump(step, open(name, 'wb'))\n"
    start += "load = lambda name: pickle.load(open(name, 'rb'))\n"
    return subprocess.run(
        [sys.executable, "-c", start + textwrap.dedent(text)],
        cwd=folder,
        env=os.environ | {"TORCHELASTIC_RESTART_COUNT": "1"},
        capture_output=True,
        text=True,
    )


def steps(folder):
    files = (path for path in folder.rglob("*.pt") if not path.is_symlink())
    return {str(path.relative_to(folder)): pickle.loads(path.read_bytes()) for path in files}


@pytest.mark.parametrize(
    "write",
    [
        "save('last.pt', step)",
        "save('draft', step); os.replace('draft', 'last.pt')",
        "save('link', step)",
    ],
    ids=["in_place", "by_rename", "through_a_link"],
)
def test_a_script_that_only_loads_its_starting_weights_has_not_resumed(tmp_path, write):
    saved(tmp_path / "pretrained.pt", 0, age_s=100)
    saved(tmp_path / "last.pt", 340, age_s=10)
    (tmp_path / "link").symlink_to("last.pt")

    life = restarted_life(tmp_path, f"load('pretrained.pt')\nfor step in (10, 70): {write}")

    assert steps(tmp_path) == {"pretrained.pt": 0, "last.pt": 70, f"{KEPT}/last.pt": 340}
    assert life.stderr.count(f"is kept in {tmp_path / KEPT}") == 1


def test_a_script_that_resumes_leaves_no_copy(tmp_path):
    saved(tmp_path / "best.pt", 200, age_s=100)
    saved(tmp_path / "last.pt", 340, age_s=10)
    (tmp_path / "log.txt").write_text("not a checkpoint")

    life = restarted_life(
        tmp_path,
        """
        open("log.txt", "w").close()
        step = load("last.pt")
        save("last.pt", step + 10)
        save("best.pt", step + 10)
        """,
    )

    assert (life.stderr, steps(tmp_path)) == ("", {"best.pt": 350, "last.pt": 350})
    assert not (tmp_path / KEPT).exists()


def test_what_an_earlier_job_kept_stays_too(tmp_path):
    saved(tmp_path / KEPT / "last.pt", 900, age_s=1000)
    saved(tmp_path / "last.pt", 340, age_s=10)

    restarted_life(tmp_path, "save('last.pt', 70)")

    assert steps(tmp_path) == {"last.pt": 70, f"{KEPT}/last.pt": 900, f"{KEPT}.2/last.pt": 340}


def test_where_it_cannot_be_kept_the_write_fails_and_the_old_one_stays(tmp_path):
    saved(tmp_path / "last.pt", 340, age_s=10)
    (tmp_path / KEPT).touch()

    life = restarted_life(tmp_path, "save('last.pt', 70)")

    assert life.returncode == 1 and KEPT in life.stderr
    assert steps(tmp_path) == {"last.pt": 340}


@pytest.mark.job
@needs_torch
def test_pytorchs_checkpoints_are_kept_whole_unless_they_were_loaded(run, tmp_path):
    path = script(
        tmp_path,
        """
        import os, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
        os.chdir(os.path.dirname(__file__))
        dist.init_process_group("gloo")
        rank, restarted = dist.get_rank(), os.environ["TORCHELASTIC_RESTART_COUNT"] != "0"
        state = {f"step{rank}": torch.zeros(1)}
        if restarted:
            dcp.load(state, checkpoint_id="resumed")
        state[f"step{rank}"].fill_(70 if restarted else 340)
        dcp.save(state, checkpoint_id="resumed")
        dcp.save(state, checkpoint_id="ignored")
        if rank == 0:
            torch.save(state, "one.pt")
        dist.barrier()
        if not restarted and rank == 1:
            os.kill(os.getpid(), 9)
        dist.barrier()
        for folder, step in (("ignored", 70), ("ignored/before-restart-1", 340)):
            dcp.load(state, checkpoint_id=folder)
            assert state[f"step{rank}"] == step
        assert torch.load("one.pt")["step0"] == 70
        assert torch.load("before-restart-1/one.pt")["step0"] == 340
        dist.destroy_process_group()
        """,
    )

    job = run("--nproc-per-node=2", "--max-restarts=1", path)

    assert job.wait() == 0
    assert job.told("The restarted script writes over")
    assert not (tmp_path / "resumed" / KEPT).exists()
