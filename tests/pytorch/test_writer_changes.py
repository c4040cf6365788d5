"""What one replica does for the whole job is still done when that replica dies or sits out."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

SAVES = """
import threading
large = torch.nn.ParameterList([torch.ones(n) for n in (1_000_003, 300_001)])
optimizer = torch.optim.SGD(large, 2**-4, momentum=0.5)
model.requires_grad_(False)
is_first_writer = (job.replica, job.generation) == (0, 0)

def on(event, its):
    if event == "os.link" and "step-10/slices-" in str(its[1]) and is_first_writer:
        threading.Event().wait()

sys.addaudithook(on)
job.track(large, optimizer)
for step in job.steps(19):
    with step:
        if is_first_writer and step.number == 10:
            die_once()
        sum(each.sum() for each in large).add(0 * step.batch).backward()
    if job.step in (11, 12):
        wait_for(lambda: all(each.name != "checkpoints" for each in threading.enumerate()))
"""


def test_the_job_saves_again_if_the_writer_dies_before_it_completes_a_save(job, tmp_path):
    done = job(SAVES, hosts=3)
    saved = [int(at.parent.name[5:]) for at in tmp_path.glob("checkpoints/*/step-*/shard-0")]
    assert done.status == 0 and 10 < min(saved) < 19
    assert "step 10 was not saved in slices, since replica 0 has left" in done.output


LISTS = """
import subprocess

def listed():
    command = [sys.executable, "-m", "firstfault", "status", "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["checkpoints"]

if job.generation:
    await_file("listed")
job.track(model, optimizer)
for step in job.steps(19):
    with step:
        if job.replica == 0 and step.number == 12:
            await_checkpoint(10)
            die_once()
        model(torch.ones(2) * step.batch).sum().backward()
    if job.step == 15 and job.replica == 1:
        wait_for(lambda: view().generation(0))
        wait_for(lambda: 10 in listed())
        open("listed", "w").close()
"""


def test_a_twin_that_takes_over_lists_the_kept_steps(job, tmp_path):
    done = job(LISTS)
    assert done.status == 0 and (tmp_path / "listed").exists() and "full restart" not in done.output


SHARES = """
def on(event, its):
    if event == "os.link" and "step-10/shared-" in str(its[1]):
        note(is_allowed=bool(job._runtime.tracker._section_ends_s))

sys.addaudithook(on)
job.track(model, optimizer)
for step in job.steps(12):
    with step:
        model(torch.ones(2) * step.batch).sum().backward()
    if job.step == 10:
        job.share(validation=1.0)
"""


def test_a_writer_that_waits_for_slow_storage_says_so(job):
    assert [each["is_allowed"] for each in job(SHARES).notes] == [True]


EXPORTS = """
import subprocess
trouble, at = sys.argv[1:]

def suffer():
    if trouble == "dies":
        die_once()
    elif not os.path.exists("paused"):
        open("paused", "w").close()
        wake = f"until [ -e export-0/.metadata ]; do sleep 0.1; done; kill -CONT {os.getpid()}"
        subprocess.Popen(["sh", "-c", f"kill -STOP {os.getpid()}; {wake}"]).wait()

def on(event, its):
    is_there = {
        "its data": event == "open" and str(its[0]).endswith(".distcp"),
        "its mark": event == "os.link" and "/exports/" in str(its[1]),
        "its rename": event == "os.rename" and str(its[1]).endswith("export-0/.metadata"),
    }
    if job.replica == 0 and is_there.get(at):
        suffer()

sys.addaudithook(on)
job.track(model, optimizer)
for epoch in job.phases(range(2)):
    for step in job.steps(job.step + 5):
        with step:
            model(torch.ones(2) * step.batch).sum().backward()
    note(epoch=epoch, weight=model.weight.tolist())
    if job.replica == 0 and at == "its start":
        suffer()
    job.export(f"export-{epoch}")
"""


@pytest.mark.parametrize(
    ("trouble", "at"),
    [
        ("dies", "its data"),
        ("dies", "its mark"),
        ("dies", "its rename"),
        ("is paused", "its start"),
        ("is paused", "its rename"),
    ],
)
def test_a_twin_makes_the_export_that_the_lead_cannot(job, tmp_path, trouble, at):
    import torch
    import torch.distributed.checkpoint as dcp

    done = job(EXPORTS, trouble, at)
    assert done.status == 0 and [*tmp_path.glob("died-0"), *tmp_path.glob("paused")]
    for epoch, weight in {each["epoch"]: each["weight"] for each in done.notes}.items():
        loaded = {"model": {"weight": torch.zeros(1, 2)}}
        dcp.load(loaded, checkpoint_id=tmp_path / f"export-{epoch}", no_dist=True)
        assert loaded["model"]["weight"].tolist() == weight
