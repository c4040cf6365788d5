"""The watcher changes no result, keeps no tensor and hangs nothing."""

import pytest

from tests.run.conftest import PRELUDE, needs_torch, script, until

pytestmark = [pytest.mark.job, needs_torch]

JOIN = PRELUDE + "dist.init_process_group('gloo')\n"
SCATTERS = """
import torch.distributed._functional_collectives as functional
def scatter():
    return functional.reduce_scatter_tensor(torch.ones(4), "sum", 0, dist.group.WORLD)
"""
LEAVE = "dist.barrier()\ndist.destroy_process_group()\ntime.sleep(0.5)\n"


def test_a_functional_reduce_scatter_is_seen_to_end_and_is_let_go_of(run, tmp_path):
    body = """
result = scatter().wait()
assert result.tolist() == [2, 2]
assert not published().pending and list(published().done.values()) == [1, 1], published()
kept = weakref.ref(result.untyped_storage())
del result
assert kept() is None
compiled = torch.compile(lambda: scatter() + 1, backend="aot_eager")
assert compiled().tolist() == [3, 3] and not published().pending
"""
    assert run("--nproc-per-node=2", script(tmp_path, JOIN + SCATTERS + body + LEAVE)).wait() == 0


def test_a_rank_that_never_enters_a_functional_reduce_scatter_is_named(run, tmp_path):
    body = "scatter().wait()\ntime.sleep(600 * RANK)\nscatter().wait()\n"
    job = run("--local-hosts=2", "--collective-timeout=5", script(tmp_path, JOIN + SCATTERS + body))
    assert job.wait() == 1
    assert job.told("Verdict: attributed node1:") and "#2" in job.told("Verdict")[0]


def test_a_script_may_join_all_its_threads_and_give_seconds_for_a_time_out(run, tmp_path):
    body = """
import threading
dist.barrier()
assert threading.enumerate() == [threading.main_thread()]
if hasattr(dist.group.WORLD, "set_timeout"):
    dist.group.WORLD.set_timeout(99.0)
"""
    assert run("--nproc-per-node=2", script(tmp_path, JOIN + body + LEAVE)).wait() == 0


def test_a_child_that_outlives_the_job_is_left_alone(run, tmp_path):
    (tmp_path / "export.py").write_text(f"""
import os, time, torch.distributed as dist, firstfault.watch
while not os.path.exists("{tmp_path}/over"):
    time.sleep(0.05)
try:
    firstfault.watch.step(1)
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    dist.barrier()
    dist.destroy_process_group()
    print("exported")
finally:
    print("ended")
""")
    text = (
        f"import subprocess, sys\nsubprocess.Popen([sys.executable, '-u', '{tmp_path}/export.py'])"
    )
    job = run(script(tmp_path, text))
    assert job.wait() == 0
    (tmp_path / "over").touch()
    log = next(job.folder.rglob("rank-0-g0.log"))
    until(lambda: "ended" in log.read_text())
    assert "exported" in log.read_text()


def test_a_child_in_its_own_session_does_not_write_its_ranks_position(run, tmp_path):
    body = """
import subprocess, sys
watch.step(7)
hint = "import firstfault.watch; firstfault.watch.step(99)"
subprocess.run([sys.executable, "-c", hint], start_new_session=True, check=True)
assert published().step == 7
"""
    assert run(script(tmp_path, PRELUDE + body)).wait() == 0
