"""Healthy scripts that must finish, and broken ones on which `firstfault run` must not idle."""

import os
import signal
import sys
import sysconfig
import textwrap

import pytest

from tests.run.conftest import needs_torch, script, until

pytestmark = [pytest.mark.job, needs_torch]

PRELUDE = """
import os, sys, time, torch, torch.distributed as dist
from datetime import timedelta
import firstfault.watch as watch

def wait_for(name):
    while not os.path.exists(os.path.join(os.path.dirname(__file__), name)):
        time.sleep(0.05)

def train(steps):
    for _ in range(steps):
        dist.all_reduce(torch.ones(1))
        time.sleep(0.05)

dist.init_process_group("gloo")
rank, world = dist.get_rank(), dist.get_world_size()
dist.barrier()
"""


@pytest.fixture
def start(run, tmp_path):
    def start(text, *flags):
        text = f"{PRELUDE}{textwrap.dedent(text)}\ndist.destroy_process_group()"
        return run(*flags, script(tmp_path, text))

    return start


HEALTHY = {
    # Some rank is always waiting for longer than a stall takes to be noticed.
    "a_pipeline_that_is_never_all_moving": """
        token = torch.zeros(1)
        for step in range(7):
            if rank or step:
                dist.recv(token, (rank - 1) % world)
            time.sleep(1.2)
            if (rank, step) != (world - 1, 6):
                dist.send(token, (rank + 1) % world)
        """,
    "an_evaluation_under_a_groups_longer_time_out": """
        patient = dist.new_group(timeout=timedelta(hours=2))
        train(5)
        time.sleep(12 if rank == 0 else 0)
        dist.barrier(group=patient)
        train(5)
        """,
    "a_declared_section_with_operations_inside": """
        with watch.long_section(300 if rank == 0 else 0):
            train(5)
            time.sleep(24 if rank == 0 else 0)
            train(5)
        """,
}


@pytest.mark.parametrize("name", HEALTHY)
def test_a_healthy_script_finishes_with_no_verdict(start, name):
    job = start(HEALTHY[name], "--local-hosts=3", "--collective-timeout=6")

    assert job.wait() == 0
    assert not job.told("Verdict")


def test_ranks_may_all_evaluate_for_longer_than_the_time_out_while_nobody_waits(start):
    """It looks just like an outage of storage, so it may be told of. Nothing may be done."""
    job = start("train(5)\ntime.sleep(24)\ntrain(5)", "--local-hosts=3", "--collective-timeout=6")

    assert job.wait() == 0
    assert job.told("Verdict") == job.told("Verdict: unattributed") and not job.told("Plan")


def test_a_port_that_the_job_does_not_use_may_go_down(start, tmp_path):
    log = tmp_path / "kern.log"
    log.touch()
    job = start(
        f"""
        train(5)
        if rank == 0:
            with open("{log}", "a") as log:
                print("[9021.100000] mlx5_core 0000:5e:00.1 ens9f1np1: Link down", file=log)
        train(160)
        time.sleep(3)
        train(5)
        """,
        "--nproc-per-node=2",
        "--collective-timeout=6",
        f"--kernel-log={log}",
    )

    assert job.wait() == 0
    assert not job.told("Verdict")


def test_a_slow_save_gets_a_verdict_that_closes_as_resumed(start, tmp_path):
    job = start(
        """
        train(5)
        if rank == 1:  # in one long call, since a rank that polls is only a lead
            import pathlib, signal
            signal.signal(signal.SIGUSR2, lambda *_: None)
            pathlib.Path(__file__).with_name("saver").write_text(str(os.getpid()))
            signal.pause()
        train(5)
        wait_for("enough")
        """,
        "--local-hosts=2",
    )

    assert "attributed node1:" in until(lambda: job.told("Verdict"))[0]
    os.kill(int((tmp_path / "saver").read_text()), signal.SIGUSR2)
    until(lambda: job.told("incident 1 closed as resumed"))
    (tmp_path / "enough").touch()

    assert job.wait() == 0
    assert not job.told("Plan")


def test_a_hang_is_named_at_the_time_out_that_the_script_gave(start):
    job = start(
        """
        hasty = dist.new_group(timeout=timedelta(seconds=6))
        dist.barrier(group=hasty)
        time.sleep(600 if rank == 2 else 0)
        dist.barrier(group=hasty)
        """,
        "--local-hosts=3",
    )

    assert job.wait() == 1
    assert "attributed node2:" in job.told("Verdict")[0]


def test_a_python_that_imports_no_site_gets_no_name_and_is_told_why(run, tmp_path):
    text = f"import sys; sys.path.append({sysconfig.get_path('purelib')!r})" + textwrap.dedent("""
        import datetime, time, torch.distributed as dist
        dist.init_process_group("gloo")
        hasty = dist.new_group(timeout=datetime.timedelta(seconds=6))
        dist.barrier(group=hasty)
        time.sleep(600 if dist.get_rank() == 2 else 0)
        dist.barrier(group=hasty)
        """)
    job = run("--local-hosts=3", "--no-python", sys.executable, "-S", script(tmp_path, text))

    assert job.wait() == 1
    (verdict,) = job.told("Verdict")
    assert verdict.split()[2] == "unattributed:" and "as under `python -S`" in job.output


def test_a_rank_whose_workers_never_start_an_enqueued_operation_is_named(start):
    job = start(
        """
        if rank != 2:
            wait_for("hooked")
        for _ in range(2):  # as many as Gloo has workers
            work = dist.all_reduce(torch.ones(4), async_op=True)
            if rank == 2:
                work.get_future().then(lambda _: time.sleep(600))
        open(os.path.join(os.path.dirname(__file__), "hooked"), "w").close()
        time.sleep(1)
        train(1)
        """,
        "--local-hosts=3",
        "--collective-timeout=6",
        "--shutdown-timeout=1",
    )

    assert job.wait() == 1
    assert "Verdict: attributed node2:" in job.told("Verdict")[0]


def test_a_step_hint_on_one_rank_does_not_hide_its_hang(start):
    job = start(
        """
        for step in range(10):
            if rank == 0:
                watch.step(step)
                time.sleep(600 if step == 5 else 0)
            train(1)
        """,
        "--local-hosts=3",
        "--tp=1",
        "--collective-timeout=6",
    )

    assert job.wait() == 1
    assert "attributed node0:" in job.told("Verdict")[0]


@pytest.mark.parametrize(
    "peers",
    ["[(rank + 1) % 4], [(rank - 1) % 4]", "[(rank + 1) % 4, (rank - 1) % 4], " * 2],
    ids=["ring", "both_ways"],
)
def test_a_rank_that_hangs_between_batches_of_sends_and_receives_is_named(start, peers):
    """Gloo does not coalesce, so the script publishes each batch as NCCL's would be."""
    job = start(
        f"""
        from firstfault.rank.watch.batch import Batch
        from firstfault.rank.watch.cpu import blocked, plain_wait
        from firstfault.rank.watch.publisher import publisher
        from firstfault.rank.watch.tracker import Part

        (targets, sources), tracker, batch = ({peers}), publisher().tracker, Batch("batch")
        for peer in targets:
            batch.add(Part(f"p2p@{{rank}}>{{peer}}", "send"), 0)
        for peer in sources:
            batch.add(Part(f"p2p@{{peer}}>{{rank}}", "recv"), 0)
        for step in range(20):
            time.sleep(600 if (rank, step) == (2, 5) else 0)
            works = [dist.isend(torch.ones(1), peer) for peer in targets]
            works += [dist.irecv(torch.ones(1), peer) for peer in sources]
            blocked(tracker, tracker.begin(batch.parts(rank, 4)), lambda: list(map(plain_wait, works)))
        """,
        "--local-hosts=4",
        "--collective-timeout=6",
    )

    assert job.wait() == 1
    assert "Verdict: attributed node2:" in job.told("Verdict")[0]


def test_a_rank_that_exits_early_with_status_0_is_named_and_the_run_fails(start):
    job = start("train(5)\nif rank == 2: sys.exit(0)\ntrain(5)", "--local-hosts=3")

    assert job.wait() == 1
    assert "attributed node2:" in job.told("Verdict")[0]
    assert job.told("giving up") and "firstfault resume" not in job.output


def test_a_rank_that_raises_ends_the_run_though_no_other_rank_notices(start):
    job = start(
        "train(5)\nif rank == 0: raise KeyError('labels')\nwait_for('never')", "--local-hosts=2"
    )

    assert job.wait() == 1
    assert any("KeyError: 'labels'" in line for line in job.told())


def test_an_outage_of_storage_that_stops_every_first_stage_blames_no_host(start):
    job = start(
        """
        from torch.distributed.device_mesh import init_device_mesh
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "dp"))
        stages, x = mesh.get_group("pp"), torch.ones(1)
        for step in range(10):
            if mesh.get_local_rank("pp") == 0:
                time.sleep(600 if step == 5 else 0)
                dist.send(x, group=stages, group_dst=1)
            else:
                dist.recv(x, group=stages, group_src=0)
            dist.all_reduce(x, group=mesh.get_group("dp"))
        """,
        "--local-hosts=4",
        "--pp=2",
        "--collective-timeout=6",
    )

    assert job.wait() == 1
    assert "unattributed" in job.told("Verdict")[0]


@pytest.mark.parametrize(("allowed", "status"), [(4, 0), (1, 1)])
def test_faults_between_spells_of_training_are_restarted_as_often_as_asked(start, allowed, status):
    job = start(
        """
        life = int(os.environ["TORCHELASTIC_RESTART_COUNT"])
        if rank == 0:
            print("a life begins")
        train(20)
        if life < 4 and rank == life % world:
            os.kill(os.getpid(), 9)
        train(5)
        """,
        "--local-hosts=2",
        "--spares=4",
        f"--max-restarts={allowed}",
    )

    assert job.wait() == status
    assert job.output.count("a life begins") == allowed + 1


def test_a_replica_that_sits_out_and_comes_back_is_told_of(run, tmp_path):
    path = script(
        tmp_path,
        """
        import os, sys, time, torch, firstfault.torch
        folder = os.path.dirname(__file__)
        job = firstfault.torch.join(folder + "/checkpoints")
        model = torch.nn.Linear(4, 4)
        job.track(model, torch.optim.SGD(model.parameters(), 0.01))
        for step in job.steps(100_000):
            with step:
                time.sleep(0.1)
                model(torch.ones(4)).sum().backward()
            while (job.rank, step.number) == (0, 20) and not os.path.exists(folder + "/go"):
                time.sleep(0.05)
        """,
    )
    job = run("--elastic", "--local-hosts=3", path)

    until(lambda: job.told("replica 0 sits out"))
    (tmp_path / "go").touch()

    until(lambda: job.told("replica 0 is back"))
    assert not job.told("Plan")
