"""A job that needs both its replicas loses one, and goes on from the step that the other held."""

import re
import subprocess
import sys
from contextlib import ExitStack
from textwrap import dedent

import pytest

from firstfault.cli.run import local
from firstfault.config.writing import dump_toml
from tests.pytorch.conftest import TOP, read_notes
from tests.run.conftest import needs_torch, script, until

pytestmark = [pytest.mark.processes, needs_torch]

FIRSTFAULT = [sys.executable, "-m", "firstfault"]

# A restart waits for a save as long as the unsaved steps took, so those take their time.
PRELUDE = TOP.replace("checkpoint_steps=10", "checkpoint_steps=EVERY") + dedent("""
    def die_in_a_save(event, arguments):
        if event == "os.link" and "/shard-" in str(arguments[1]) and job.replica == 0:
            die_once()

    def work(step):
        time.sleep(0.5 * (not job.generation))
        model(torch.ones(2) * step.batch).sum().backward()
""")


@pytest.fixture
def site(tmp_path):
    config = tmp_path / "firstfault.toml"
    job = {"dp": 2, "min_replicas": 2, "ranks_per_host": 1, "hosts": ["h0", "h1"], "elastic": True}
    timing = {"step_s": 0.5, "collective_timeout_s": 600.0, "resync_s": 60.0}
    tables = local.tables(job | {"spares": []}, None, {"kernel_log": "kern.log"})
    config.write_text(dump_toml(tables | {"timing": timing, "policy": {"max_full_restarts": 3}}))
    (tmp_path / "notes").touch()

    def do(*words):
        return subprocess.run([*FIRSTFAULT, *words, "-c", config], capture_output=True, text=True)

    def start(text, checkpoint_steps=1000):
        path = script(tmp_path, PRELUDE.replace("EVERY", str(checkpoint_steps)) + dedent(text))
        for host in job["hosts"]:
            command = ["agent", "-c", config, "--host", host, "--", sys.executable, path]
            stack.enter_context(agent := subprocess.Popen([*FIRSTFAULT, *command]))
            stack.callback(agent.terminate)
        stack.callback(do, "stop", "--now", "--yes")
        return do

    with local.coordinator(config, tmp_path / "coordinator.log"), ExitStack() as stack:
        yield start


EPOCHS = """
sys.addaudithook(die_in_a_save)
job.track(model, optimizer)
for epoch in job.phases(range(EPOCHS)):
    for step in job.steps(STEPS * (epoch + 1)):
        with step:
            work(step)
        note(generation=job.generation) if step.committed and job.replica else None
note(is_over=True)
"""


@pytest.mark.parametrize("epochs", [1, 2], ids=["the last", "an epoch's"])
def test_a_twin_makes_a_loops_last_save_if_its_writer_dies_in_it(site, tmp_path, epochs):
    site(EPOCHS.replace("EPOCHS", str(epochs)).replace("STEPS", "16"))
    until(lambda: sum("is_over" in each for each in read_notes(tmp_path)) == 2)
    trained = [each["step"] for each in read_notes(tmp_path) if "generation" in each]
    assert trained == list(range(1, 16 * epochs + 1)) and (tmp_path / "died-0").exists()


def test_and_the_save_of_a_stop(site, tmp_path):
    do = site(EPOCHS.replace("EPOCHS", "1").replace("STEPS", "1000"))
    until(lambda: read_notes(tmp_path))
    assert do("stop", "--yes", "--wait", "100").returncode == 0
    trained = [each["step"] for each in read_notes(tmp_path) if "generation" in each]
    saved = int(re.search(r'"checkpoint_step":(\d+)', do("status", "--json").stdout)[1])
    assert trained == list(range(1, saved + 1)) and (tmp_path / "died-0").exists()


def test_a_survivor_saves_whole_the_step_that_its_twin_died_writing_a_slice_of(site, tmp_path):
    site(
        """
        def die_in_a_slice(event, arguments):
            if event == "os.link" and "/step-16/slices-" in str(arguments[1]) and job.replica:
                die_once()

        sys.addaudithook(die_in_a_slice)
        model.ballast = torch.nn.Parameter(torch.ones(2_000_000), False)
        job.track(model, optimizer)
        for step in job.steps(20):
            with step:
                note() if job.generation else None
                if (step.number, job.replica, job.generation) == (16, 1, 0):
                    time.sleep(3600)
                work(step)
    """,
        checkpoint_steps=16,
    )
    assert until(lambda: read_notes(tmp_path))[0]["step"] == 16


def test_a_survivor_saves_weights_that_its_passes_change_as_they_were_at_the_top(site, tmp_path):
    site("""
        teacher = torch.nn.ParameterList([torch.nn.Parameter(torch.zeros(()), False)])
        job.track(model, optimizer, teacher)
        for step in job.steps(20):
            with step:
                note(passes=teacher[0].item()) if job.generation else None
                with torch.no_grad():
                    teacher[0] += 1
                work(step)
                if (step.number, job.replica) == (16, 0):
                    die_once()
    """)
    first = until(lambda: read_notes(tmp_path))[0]
    assert (first["step"], first["passes"]) == (16, 16)
