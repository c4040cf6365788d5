"""`firstfault run` as a launcher. These scripts do not need torch."""

import json
import random
import signal
import socket
import ssl

import httpx
import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import load_config
from tests.run.conftest import needs_torch, script, until


@pytest.mark.job
def test_ranks_get_torchruns_variables_and_their_own_arguments(run, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import os; os.environ['SITE'] = 'ran'")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    path = script(
        tmp_path,
        "import json, os, sys\n"
        "names = 'RANK LOCAL_RANK GROUP_RANK WORLD_SIZE LOCAL_WORLD_SIZE SITE MASTER_ADDR'.split()\n"
        "print(json.dumps([*map(os.environ.get, names), *sys.argv[1:], 'torch' in sys.modules]))",
    )
    job = run(
        "--standalone",
        "--nproc_per_node=2",
        "--local-hosts=2",
        "--tee=3",
        "--log-line-prefix-template=[${rank}]",
        path,
        "--nnodes",
        "$x y",
    )

    assert job.wait() == 0
    seen = sorted(json.loads(line) for line in job.output.splitlines() if line.startswith('["'))
    assert seen == [
        [
            str(rank),
            str(rank % 2),
            str(rank // 2),
            "4",
            "2",
            "ran",
            "127.0.0.1",
            "--nnodes",
            "$x y",
            False,
        ]
        for rank in range(4)
    ]


@pytest.mark.job
@pytest.mark.parametrize(("flags", "tries"), [([], 1), (["--max-restarts=1"], 2)])
def test_a_script_that_always_fails_is_restarted_as_often_as_asked(run, tmp_path, flags, tries):
    path = script(tmp_path, "print('trying')\nraise ValueError('bad flag')")
    job = run(*flags, path)

    assert job.wait() == 1
    assert job.output.count("trying") == tries
    assert job.told("giving up") and "firstfault resume" not in job.output


@needs_torch
@pytest.mark.job
def test_a_restart_that_needs_its_suspect_waits_for_that_hosts_tests(run, tmp_path):
    text = """
        import os, time
        if os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
            if os.environ["RANK"] == "1":
                raise RuntimeError("CUDA error: uncorrectable ECC error encountered")
            time.sleep(600)
        """
    assert run("--local-hosts=2", "--max-restarts=1", script(tmp_path, text)).wait() == 0


@pytest.mark.job
def test_a_signal_that_ends_every_rank_is_not_held_against_their_one_host(run, tmp_path):
    job = run("--nproc-per-node=2", script(tmp_path, "import signal\nsignal.raise_signal(14)"))

    assert job.wait() == 1
    assert "unattributed: 2 ranks on 1 host failed with the same error" in job.output


@pytest.mark.job
@pytest.mark.parametrize("nodes", [1, 2])
def test_a_local_program_without_the_runs_token_is_refused(run, tmp_path, nodes):
    path = script(tmp_path, "import time\nprint('training')\ntime.sleep(600)")
    flags = f"--nnodes={nodes}", f"--master-port={free_ports(16)}"
    job, *_ = [run(*flags, f"--node-rank={node}", path) for node in range(nodes)]
    until(lambda: "training" in job.output and job.records())
    config = load_config(next(job.folder.glob("*/firstfault.toml")))
    trust = ssl.create_default_context(cafile=config.credentials / "ca.pem")

    url = f"https://{config.coordinators[0].api_address}/v1/status"
    assert httpx.get(url, verify=trust, trust_env=False).status_code == 401
    assert config.credentials.stat().st_mode & 0o077 == 0
    assert next(job.folder.glob("*/firstfault.toml")).parent.stat().st_mode & 0o077 == 0


@pytest.mark.job
def test_a_job_may_be_named_in_any_script_and_follow_no_kernel_log(run, tmp_path):
    path = script(tmp_path, "import os\nprint(ascii(os.environ['TORCHELASTIC_RUN_ID']))")
    job = run("--rdzv-id=größe 模型", "--kernel-log=/dev/null", path)

    assert job.wait() == 0
    assert ascii("größe 模型") in job.output


@pytest.mark.job
@pytest.mark.parametrize("node", [0, 1])
def test_a_node_waits_for_the_others_as_long_as_it_is_told_to(run, tmp_path, node):
    flags = "--nnodes=2", f"--node-rank={node}", f"--master-port={free_ports(16)}"
    job = run(*flags, "--rdzv-conf=join_timeout=5", script(tmp_path, "print('began')"))

    assert job.wait() == 1
    assert job.told("giving up") and "began" not in job.output


@pytest.mark.job
def test_commands_with_a_rendezvous_endpoint_share_out_the_nodes(run, tmp_path):
    flags = "--nnodes=2", "--rdzv-backend=c10d", f"--rdzv-endpoint=localhost:{free_ports(16)}"
    path = script(tmp_path, "import os\nprint('I am node', os.environ['GROUP_RANK'])")
    jobs = [run(*flags, path) for _ in range(2)]

    assert [job.wait() for job in jobs] == [0, 0]
    assert sorted("I am node 0" in job.output for job in jobs) == [False, True]


@pytest.mark.job
@needs_torch
def test_a_script_may_meet_on_a_port_of_its_own(run, tmp_path):
    text = f"""
        import os, torch.distributed as dist
        os.environ["MASTER_PORT"] = "{free_ports(1)}"
        dist.init_process_group("gloo")
        dist.barrier()
        dist.destroy_process_group()
        """
    assert run("--nproc-per-node=2", script(tmp_path, text)).wait() == 0


@pytest.mark.job
@needs_torch
def test_a_rendezvous_port_that_is_taken_is_named_at_once(run, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as other:
        port = other.getsockname()[1]
        job = run(
            "--nproc-per-node=2",
            f"--master-port={port}",
            script(tmp_path, "import time\ntime.sleep(600)"),
        )

        assert job.wait() == 1
    assert any(f"cannot meet on port {port}" in line for line in job.told())


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--nnodes=1:4"], "fixed size"),
        (["--nproc-per-node=0"], "positive number"),
        (["--nproc=0"], "positive number"),
        (["--exit-barrier-timeout=60", "--nnodes=2"], "--node-rank"),
        (["--nnode", "2"], "give each command its --node-rank"),
        (["--nnodes=2"], "--node-rank"),
        (["--nnodes=2", "--node-rank=2"], "below --nnodes"),
        (["--nnodes=2", "--node-rank=0", "--master-addr=h0.invalid"], "need credentials"),
        (["--nproc-per-node=3", "--tp=2"], "does not divide 3 ranks"),
        (["--rdzv-id=a\x1b"], "job.name"),
        (["--signals-to-handle=SIGTERM,USR1"], "'USR1' is not a signal"),
        (["--collective-timeout=nan"], "collective_timeout_s"),
        (["--config=missing.toml"], "cannot be read"),
        (["missing.py"], "no script"),
    ],
)
def test_a_mistake_is_named_before_anything_starts(tmp_path, flags, cause):
    arguments = ["run", "--log-dir", str(tmp_path / "logs"), *flags, str(script(tmp_path, ""))]
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code in (1, 2) and cause in result.output
    assert not (tmp_path / "logs").exists()


@pytest.mark.parametrize("kind", ["gpu", "xpu"])
def test_ranks_are_counted_by_the_devices_that_pytorch_sees(monkeypatch, kind):
    monkeypatch.setattr("firstfault.cli.run.torchrun._devices", lambda: 3)
    result = CliRunner().invoke(main, ["run", f"--nproc-per-node={kind}", "--tp=2", __file__])
    assert "does not divide 3 ranks" in result.output


def test_two_runs_never_draw_the_same_ports(monkeypatch):
    first = free_ports(20)
    draws, later = [first + 16, first], random.choice
    monkeypatch.setattr(random, "choice", lambda blocks: draws.pop() if draws else later(blocks))

    assert free_ports(4) not in range(first, first + 20)


def test_an_unchanged_script_is_not_run_as_an_elastic_job(tmp_path):
    config = tmp_path / "firstfault.toml"
    config.write_text('[[coordinator]]\nname = "c0"\n[job]\nhosts = "h0"\nelastic = true\n')
    result = CliRunner().invoke(main, ["run", "--config", str(config), str(script(tmp_path, ""))])
    assert result.exit_code == 2 and "job.elastic = false" in result.output


@needs_torch
@pytest.mark.job
def test_hosts_that_end_sooner_than_the_rest_after_a_signal_are_not_blamed(run, tmp_path):
    path = script(
        tmp_path,
        """
        import os, signal, time, torch.distributed as dist
        dist.init_process_group("gloo")
        dist.barrier()
        if os.environ["RANK"] != "0":
            signal.signal(signal.SIGTERM, lambda *_: (time.sleep(7), os._exit(0)))
        print("ready", flush=True)
        time.sleep(60)
        """,
    )
    job = run("--local-hosts=3", "--max-restarts=1", path)
    until(lambda: job.output.count("ready") == 3)
    job.process.send_signal(signal.SIGTERM)

    assert job.wait() == 128 + signal.SIGTERM
    assert "Verdict" not in job.output and "Plan" not in job.output


@pytest.mark.job
@pytest.mark.parametrize("port", [0, 65_534])
def test_any_master_port_that_torchrun_takes(run, port):
    job = run(f"--master-port={port}", "--no-python", "sh", "-c", "echo port $MASTER_PORT.")
    assert job.wait() == 0
    assert f"port {port}." in job.output if port else "port 0." not in job.output
