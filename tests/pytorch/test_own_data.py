"""No standby, resize or rerun repeats a replica's own samples, or leaves them out."""

import pytest

pytest.importorskip("torch")

from tests.open_bugs import the_rest_is_an_open_bug
from tests.pytorch.conftest import read_notes
from tests.pytorch.test_planned_work import Operated

pytestmark = pytest.mark.job

# The first argument says how each phase finds its samples, and the second how many steps the last
# takes. All phases run the same lines.
SCRIPT = """
import numpy
forms, steps = sys.argv[1].split(), int(sys.argv[2])
place = firstfault.torch.Counts(next=job.replica if "cursor" in forms else 0, passes=0)
job.track(model, optimizer, own=[place] * bool({"cursor", "lockstep", "tally"} & {*forms}))
for phase, form in job.phases([*enumerate(forms)]):
    is_last = phase == len(forms) - 1
    for step in job.steps(job.step + (steps if is_last else 100_000)):
        with step:
            sample = step.batch
            if form == "cursor":
                sample, place.next = place.next, place.next + job.replicas
            if form == "lockstep":
                sample = place.passes * job.replicas + step.batch % job.replicas
            if "divided" in form:
                sample = step.number * job.replicas + job.replica
            place.passes += form in ("lockstep", "tally")
            x = torch.randn(8, 2, generator=torch.Generator().manual_seed(sample))
            if "noisy" in form:
                x += torch.tensor(numpy.random.default_rng().normal(size=(8, 2))).float()
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
            if "kill" in sys.argv and (step.number, job.host) == (3, "node1"):
                die_once()
        if step.committed:
            note(number=step.number, phase=phase, samples=[sample] * (job.replica in step.members))
            time.sleep(0.05)
            if os.path.exists("enough") and not is_last:
                job.stop()
"""
STANDBY = "--standby=1", "--spares=2"


def samples_of(notes):
    return sorted(sample for note in notes for sample in note.get("samples", ()))


def is_each_once(notes):
    samples = samples_of(notes)
    return bool(samples) and samples == [*range(len(samples))]


@pytest.mark.parametrize("form", ["cursor", "lockstep", "noisy-divided"])
def test_a_standby_is_refused_before_any_update_if_replicas_have_their_own_samples(job, form):
    done = job(SCRIPT, form, 5, flags=STANDBY)
    assert done.status == 1 and "a standby must be able to train" in done.output
    assert not done.notes and not done.told("Verdict")


@pytest.mark.parametrize("form", ["tally", "noisy"])
def test_but_not_for_counts_or_noise_that_choose_no_sample(job, form):
    done = job(SCRIPT, form, 8, "kill", flags=STANDBY)
    assert done.status == 0 and done.told("Verdict") and is_each_once(done.notes)


@pytest.mark.parametrize(
    ("form", "before", "after"), [("cursor", 2, 1), ("cursor", 1, 2), ("divided", 3, 2)]
)
def test_so_is_a_rerun_with_other_replicas(job, form, before, after):
    first = job(SCRIPT, form, 3, hosts=before).notes
    done = job(SCRIPT, form, 6, hosts=after)
    assert done.status == 1 and f"places of {before} replicas" in done.output and not done.notes
    done = job(SCRIPT, form, 6, hosts=before)
    assert done.status == 0 and done.notes and is_each_once(first + done.notes)


def test_and_one_whose_counts_first_choose_data_after_the_first_step(job, request):
    text = SCRIPT.replace(
        "= place.next, place", "= place.next if step.number % 3 else sample, place"
    )
    first, done = job(text, "cursor", 3, hosts=2).notes, job(text, "cursor", 6, hosts=3)
    assert is_each_once(first) and done.status == (not done.notes)
    the_rest_is_an_open_bug(request, "only a loop's first step shows what its Counts choose")
    assert is_each_once(first + done.notes)


def test_a_rerun_with_other_replicas_goes_on_with_the_next_batch(job):
    first, done = job(SCRIPT, "tally", 3).notes, job(SCRIPT, "tally", 6, hosts=3)
    assert done.status == 0 and done.notes and is_each_once(first + done.notes)


def test_a_job_whose_counts_choose_its_samples_keeps_its_size(run, tmp_path):
    job = Operated(run, tmp_path, "cursor", 100_000, standby=0, text=SCRIPT)
    assert "samples might be skipped" in job.do("resize", 3, status=1)
    assert not job.run.plans()


@pytest.mark.parametrize("size", [1, 3])
@pytest.mark.parametrize("later", ["divided", "plain"])
def test_each_later_loop_of_a_resized_job_is_judged_anew(run, tmp_path, later, size):
    text = SCRIPT.replace("sample = step.batch\n", "sample = 'divided' in form or step.batch\n")
    job = Operated(run, tmp_path, f"plain {later}", 3, standby=0, text=text)
    job.do("resize", size)
    job.trains(2)
    (tmp_path / "enough").touch()
    status, notes = job.run.wait(), read_notes(tmp_path)
    phases = {note["phase"] for note in notes}
    assert (status, phases) == ((1, {0}) if later == "divided" else (0, {0, 1}))
    assert ("has been resized" in job.run.output) == (later == "divided") and is_each_once(notes)


@pytest.mark.xfail(strict=True, reason="with no twin, nothing shows that a Counts chooses no data")
def test_a_job_that_only_keeps_a_tally_goes_on_to_a_later_loop_with_one_replica(run, tmp_path):
    job = Operated(run, tmp_path, "tally tally", 3, standby=0, text=SCRIPT)
    job.do("resize", 1)
    job.trains(2)
    (tmp_path / "enough").touch()
    assert job.run.wait() == 0 and is_each_once(read_notes(tmp_path))
