"""A new process goes on as the old ones would have, or stops before it does otherwise."""

import shutil
from pathlib import Path

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

KEPT = Path(__file__).parents[1] / "fixtures/checkpoints"

RESTARTS = """
    def restart_in(step, number, saved):
        if step.number == number and not job.generation:
            await_checkpoint(saved)
            open(f"ready-{job.replica}", "w").close()
            await_file("ready-0"), await_file("ready-1")
            die_once()
"""

MEAN_LOSS = """
    job.track(model, optimizer)
    for epoch in job.phases([1, 2]):
        losses = []
        for step in job.steps(6 * epoch):
            with step:
                if (str(step.number), job.replica) == (sys.argv[1], 1):
                    die_once()
                (loss := model(torch.ones(2) * step.batch).sum()).backward()
            if step.committed:
                losses.append(loss.item())
        if (sys.argv[1], epoch, job.generation) == ("all", 2, 0):
            await_checkpoint(12)
            die_once()
        note(mean=sum(losses) / len(losses))
"""


@pytest.mark.parametrize(("dies_in", "finishers"), [(5, [0, 1]), (11, [0])])
def test_a_replacement_that_has_no_losses_to_average_does_not_end_the_job(job, dies_in, finishers):
    done = job(MEAN_LOSS, dies_in)
    assert done.status == 0 and "full restart" not in done.output
    assert len(done.told("Verdict: attributed")) == 1
    assert sorted(note["replica"] for note in done.notes if note["step"] == 12) == finishers


def test_nor_does_a_restart_from_an_epochs_end(job):
    done = job(MEAN_LOSS, "all", hosts=1)
    assert (done.status, [note["step"] for note in done.notes]) == (0, [6, 12])
    assert "step-10" in done.output and "of step 10" in done.told("Plan")[-1]


UPDATES = f"""{RESTARTS}
    limit, updates = 99, 0
    average = torch.zeros(2 if sys.argv[1] == "average" else 1)
    job.track(model, optimizer)
    for step in job.steps(14, manual=True):
        with step:
            restart_in(step, 13, saved=10)
            model(torch.rand(2) + step.batch).sum().backward()
            step.reduce()
            limit = 0.1 if step.number == 5 or (step.number > 5 and sys.argv[1] != "limit") else limit
            torch.nn.utils.clip_grad_norm_(model.parameters(), limit)
            optimizer.step(), optimizer.zero_grad()
        if step.committed:
            updates = updates + 1 if sys.argv[1] == "counter" else job.step
            optimizer.param_groups[0]["lr"] = 0.01 / updates
            average.lerp_(torch.ones(1), 0.1 * (step.number > 6))
"""


@pytest.mark.parametrize(
    ("lost", "status", "said"),
    [
        ("limit", 1, "step 10 moves the weights otherwise"),
        ("counter", 1, "step 10 sets 'lr' in group 0"),
        ("nothing", 0, "step 10 gives the same update"),
    ],
)
def test_a_restart_must_make_the_same_update_of_the_same_mean(job, lost, status, said):
    done = job(UPDATES, lost, flags=["--no-sit-out"])
    assert done.status == status and said in done.output


def test_an_average_that_is_not_tracked_is_refused_after_a_restart(job):
    done = job(UPDATES, "average", flags=["--no-sit-out"])
    assert done.status == 1 and "lacks `average`" in done.output


def test_a_rerun_whose_data_is_divided_among_more_replicas_is_refused(job):
    text = """
        own = range(job.replica, 96, int(os.environ["WORLD_SIZE"]))
        job.track(model, optimizer, own=[items := job.stream(own)])
        for step in job.steps(job.step + 3):
            with step:
                model(torch.ones(2) * next(items)).sum().backward()
    """
    assert job(text, hosts=1).status == 0
    done = job(text, hosts=2)
    assert done.status == 1 and "places of 1 replicas" in done.output


BARE = """
    class Rows(firstfault.torch.Counts):
        def __next__(self):
            self.at += 1
            return job.replica + self.at * eval(sys.argv[2])

    rows = Rows(at=0) if sys.argv[1] == "source" else firstfault.torch.Counts(at=0)
    job.track(model, optimizer, own=[rows])
    for step in job.steps(job.step + 2):
        with step:
            row = Rows.__next__(rows)
            model(torch.ones(2) * (step.batch if sys.argv[1] == "tally" else row)).sum().backward()
"""


@pytest.mark.parametrize(
    ("holder", "stride", "status"),
    [
        ("source", "int(os.getenv('WORLD_SIZE'))", 1),
        ("count", "job.replicas", 1),
        ("source", "99 * bool(os.environ.copy())", 0),
        ("tally", "int(os.environ['WORLD_SIZE'])", 0),
    ],
)
def test_so_is_one_whose_own_source_may_be_divided_by_their_number(job, holder, stride, status):
    assert job(BARE, holder, stride, hosts=1).status == 0
    done = job(BARE, holder, stride, hosts=2)
    assert (done.status, "places of 1 replicas" in done.output) == (status, bool(status))


TOTALS = """
    job.track(model, optimizer, counts)
    total, lengths = 0, []
    for name in job.phases(["a", "bbbbbb", "c" * 9]):
        lengths.append(len(name))
        if sys.argv[1] == "carried":
            total += len(name)
        counts.whole += len(name)
        ends = {"carried": total, "hidden": sum(lengths), "tracked": counts.whole}
        for step in job.steps(ends.get(sys.argv[1], job.step + len(name))):
            with step:
                if (step.number, job.replica) == (3, job.replicas - 1):
                    await_checkpoint(2), die_once()
                train(step)
    note(ended=True)
"""


def ends(done):
    return done.status, [note["step"] for note in done.notes if "ended" in note]


def test_a_carried_total_is_refused_with_no_fault_and_the_mended_script_goes_on(job):
    done = job(TOTALS, "carried", hosts=1)
    assert (done.status, len(done.notes), done.told("Plan")) == (1, 1, [])
    assert "job.steps(job.step + length)" in done.output
    done = job(TOTALS, "counted", hosts=1)
    assert (ends(done), done.notes[0]["step"]) == ((0, [16]), 1) and done.told("Plan")


def test_a_replacement_takes_its_twins_total_where_its_own_was_added_up(job):
    done = job(TOTALS, "hidden")
    assert (ends(done), len(done.told("Plan"))) == ((0, [16, 16]), 1)


def test_with_no_twin_it_is_refused_before_its_first_update_and_the_mended_script_goes_on(job):
    done = job(TOTALS, "hidden", hosts=1)
    assert (done.status, done.notes[-1]["step"]) == (1, 6)
    assert "skipped phases add to" in done.output
    assert ends(job(TOTALS, "counted", hosts=1)) == (0, [16])


def test_a_total_that_is_tracked_is_trained_to(job):
    assert ends(job(TOTALS, "tracked", hosts=1)) == (0, [16])


def test_a_lead_that_has_sat_out_does_not_lead(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(9):
            with step:
                model(torch.ones(2) * step.batch).sum().backward()
            if step.committed and (job.step, job.replica) == (5, 0):
                while not os.path.exists("went-on"):
                    time.sleep(0.05)
                note(leads=job.leads)
            if step.committed and job.step == 7:
                open("went-on", "w").close()
    """)
    assert (done.status, [note["leads"] for note in done.notes]) == (0, [False])


def test_a_stop_exports_no_weights_that_are_not_finite(job, tmp_path):
    text = """
        import glob, subprocess
        job.track(model, optimizer)
        for total in job.phases([2, 10**6]):
            for step in job.steps(total, manual=True):
                with step:
                    step.reduce()
                    if step.number == 4:
                        model.bias.data += math.nan
                        config, = glob.glob("logs/*/firstfault.toml")
                        command = [sys.executable, "-m", "firstfault", "stop", "-y", "--wait=0", "-c", config]
                        with job.long_section(100):
                            subprocess.run(command, env={"PATH": os.environ["PATH"]})
                        wait_for(lambda: view().stopping)
            job.write("model", lambda file: file.write(b"%d" % job.step))
    """
    done = job(text, hosts=1, flags=[f"--log-dir={tmp_path}/logs"])
    assert (done.status, (tmp_path / "model").read_text()) == (1, "2")
    assert "mend what made it diverge" in done.output


@pytest.mark.parametrize(("items", "status"), [("range(3)", 0), ("range(1, 3)", 1), ("[2]", 1)])
def test_a_checkpoint_of_format_3_keeps_exports_and_skips_no_epoch(run, tmp_path, items, status):
    pytest.importorskip("torchdata")
    shutil.copytree(KEPT / "2e3414c-epochs", folder := tmp_path / "checkpoints")
    (export := tmp_path / "first").write_text("step 0")
    text = (KEPT / "epochs.py").read_text()
    patch = (
        "import firstfault.torch\nplain = firstfault.torch.Training.phases\n"
        "def phases(job, _):\n"
        f"    job.write({str(export)!r}, lambda file: file.write(b'later'))\n"
        f"    return plain(job, {items})\n"
        "firstfault.torch.Training.phases = phases\n"
    )
    (script := tmp_path / "epochs.py").write_text(patch + text)
    done = run("--elastic", "--local-hosts=2", script, folder, "stream")
    assert (done.wait(), export.read_text()) == (status, "step 0")
    assert ("other items than before" in done.output) == bool(status)


def test_a_count_that_had_moved_after_the_block_goes_on_from_there_once_it_is_mended(job):
    text = """
        job.track(model, optimizer, own=[place := firstfault.torch.Counts(at=0)])
        for step in job.steps(5):
            with step:
                at, place.at = place.at, place.at + (sys.argv[1] == "mended")
                train(step, at=at)
            place.at += step.committed and sys.argv[1] != "mended"
    """
    runs = [job(text, form, hosts=1) for form in ("late", "mended")]
    assert [done.status for done in runs] == [1, 0]
    assert [note["at"] for done in runs for note in done.notes] == [0, 1, 2, 3, 4]


def test_a_rehearsal_leaves_the_scripts_own_files_as_they_were(job, tmp_path):
    names = "saved", "opened", "replaced", "folder/removed", "link"
    (tmp_path / "folder").mkdir(), (tmp_path / "link").symlink_to("target")
    for name in names:
        (tmp_path / name).write_text("real")
    text = """
        import shutil
        if job.rank == 0:
            torch.save(0, "saved"), open("opened", "w").close()
            os.rename("folder", "old"), shutil.rmtree("old")
            os.remove("link"), os.symlink("nowhere", "link")
            open("draft", "w").close(), os.replace("draft", "replaced")
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                train(step)
    """
    assert job(text, flags=["--rehearse"]).told("the job has finished")
    assert [(tmp_path / name).read_bytes() for name in names] == [b"real"] * 5
    assert not (tmp_path / "old").exists()


def test_a_phase_that_opens_again_does_not_unfreeze_one_more_layer(job):
    script = """
        layers = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(3)))
        job.track(layers.requires_grad_(False), torch.optim.SGD(layers.parameters(), 0.01))
        for phase in job.phases(range(int(sys.argv[1]))):
            [each for each in layers if not each.weight.requires_grad][-1].requires_grad_()
            for step in job.steps(phase + 1):
                with step:
                    layers(torch.ones(2)).sum().backward()
        note(flags=[each.weight.requires_grad for each in layers])
    """
    job(script, 1, hosts=1)
    assert job(script, 2, hosts=1).notes[0]["flags"] == [False, True, True]


def test_a_phase_that_opens_by_making_a_pruning_final_can_be_resumed(job):
    script = """
        from torch.nn.utils import prune
        job.track(model, optimizer)
        for phase in job.phases(range(2)):
            prune.remove(model, "weight") if phase else prune.identity(model, "weight")
            for step in job.steps(int(sys.argv[1]) if phase else 1):
                with step:
                    model(torch.ones(2)).sum().backward()
    """
    job(script, 2, hosts=1)
    assert job(script, 3, hosts=1, flags=["--max-restarts=0"]).status == 0
