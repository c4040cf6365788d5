"""Own state, in whole jobs: through any fault, a replica trains on each of its samples once."""

import re

import pytest

from tests.run.conftest import needs_torch

pytest.importorskip("torchdata")
pytestmark = [pytest.mark.job, needs_torch]

# Each weight counts the uses of one sample, so these tests read what was trained, and not a log.
COUNTING = """
        from torch.utils.data import DistributedSampler
        from torchdata.stateful_dataloader import StatefulDataLoader
        model = torch.nn.Embedding(job.replicas * 1000, 1, dtype=torch.double)
        torch.nn.init.zeros_(model.weight)
        optimizer = torch.optim.SGD(model.parameters(), 1)

        def use(step, *samples):
            (-model(torch.tensor([job.replica * 1000 + int(at) for at in samples]))).sum().backward()
            step.reduce()
            model.weight.grad *= len(step.members)
            optimizer.step()
            optimizer.zero_grad()

        def end():
            note(uses=model.weight.view(job.replicas, -1).round(decimals=6).tolist())

        def suffer(step, fault, at):
            if step.number == int(at) + 12:  # which is past another checkpoint
                open("went-on", "w").close()
            if step.number == int(at) and not job.generation and not os.path.exists("paused"):
                if fault == "kill all":
                    await_checkpoint(10)
                    die_once()
                elif job.replica == 1 and fault == "pause":
                    open("paused", "w").close()
                    while not os.path.exists("went-on"):
                        time.sleep(0.05)
                elif job.replica == 1:
                    die_once()
"""


def used(done):
    """For each replica, how often it trained on each sample."""
    assert done.status == 0, done.output
    uses = next(note["uses"] for note in done.notes if "uses" in note)
    return [{sample: count for sample, count in enumerate(each) if count} for each in uses]


def assert_each_is_used_once(done, past):
    for uses in used(done):
        assert len(uses) > past and uses == dict.fromkeys(range(len(uses)), 1)


@pytest.mark.parametrize("fault", ["pause", "kill", "kill all"])
def test_a_stream_reads_whole_shuffled_passes_through_phases_and_needs_no_restart(job, fault):
    text = """
        sampler = DistributedSampler(range(7), 1, 0)
        loader = StatefulDataLoader(range(7), sampler=sampler, num_workers=1, collate_fn=lambda rows: 7 * sampler.epoch + rows[0])
        batches = job.stream(loader, on_pass=sampler.set_epoch)
        job.track(model, optimizer, counts, own=[batches])
        for total in job.phases([4, math.inf]):
            for step in job.steps(total, manual=True):
                with step:
                    samples = [next(batches) for _ in range(7 if step.number % 2 else 14)]
                    suffer(step, sys.argv[1], 11)
                    use(step, *samples)
                if until_whole(step, after=11):
                    job.stop()
        end()
    """
    assert_each_is_used_once(done := job(COUNTING + text, fault), past=7 * 17)
    assert len(done.told("Plan")) == (fault != "pause") or fault == "kill all"


@pytest.mark.parametrize(
    ("kind", "fault", "at"),
    [
        *(("loader", fault, 11) for fault in ("pause", "kill", "kill all")),
        ("loader", "kill", 0),
        ("loader", "kill", 4),
        ("counts", "pause", 11),
        ("counts", "kill", 11),
    ],
)
def test_a_bare_source_goes_on_in_a_new_process_and_a_pause_blames_nobody(job, kind, fault, at):
    text = """
        def read(place):
            for place.at in range(place.at + 1, 1000):
                yield place.at

        is_loader = sys.argv[1] == "loader"
        source = StatefulDataLoader(range(1000)) if is_loader else firstfault.torch.Counts(at=-1)
        job.track(model, optimizer, counts, own=[source])
        batches = iter(source) if is_loader else read(source)
        for total in job.phases([4, math.inf]):
            for step in job.steps(total, manual=True):
                with step:
                    sample = next(batches)
                    suffer(step, *sys.argv[2:])
                    use(step, sample)
                if until_whole(step, after=11):
                    job.stop()
        end()
    """
    assert_each_is_used_once(done := job(COUNTING + text, kind, fault, at), past=6)
    if fault != "kill all":
        assert len(done.told("Plan")) == 1
        assert len(done.told("Verdict: attributed")) == (
            fault == "kill"
        ) and "a strike" not in done.output * (fault == "pause")


def test_a_warm_up_that_reads_another_amount_than_the_last_batch_is_left_out_next_time(job):
    text = """
        job.track(model, optimizer, counts, own=[loader := StatefulDataLoader(range(1000))])
        batches = iter(loader)
        for step in job.steps(math.inf, manual=True):
            with step:
                samples = [next(batches) for _ in range(1 + 2 * (job.batches > 9))]
                suffer(step, "kill", 5)
                use(step, *samples)
            if until_whole(step, after=5):
                job.stop()
        end()
    """
    assert_each_is_used_once(done := job(COUNTING + text), past=10)
    assert "its warm-up did not leave" in done.output and len(done.told("Verdict")) == 1


def test_a_source_whose_iterator_begins_by_resetting_it_goes_on_in_a_replacement(job):
    text = """
        class Source(firstfault.torch.Counts):
            def __iter__(self):
                self.at = 0
                while True:
                    self.at += 1
                    yield self.at - 1

        job.track(model, optimizer, counts, own=[source := Source(at=0)])
        batches = iter(source)
        for step in job.steps(math.inf, manual=True):
            with step:
                samples = [next(batches) for _ in range(1 + (job.step >= 5))]
                suffer(step, "kill", 5)
                use(step, *samples)
            if until_whole(step, after=5):
                job.stop()
        end()
    """
    assert_each_is_used_once(done := job(COUNTING + text), past=10)
    assert len(done.told("Plan")) == 1


MENDED = """
        batches = job.stream(loader, on_pass=sampler.set_epoch)
        job.track(model, optimizer, own=[batches])
        for epoch in job.phases(range(3)):
            for step in job.steps(5 * epoch + 5, manual=True):
                with step:
                    use(step, 5 * (step.number // 5) + next(batches), 500 + 5 * sampler.epoch + step.number % 5)
        end()
"""
REFUSED = {
    "fetching ahead": (0, r"fetching ahead.* job\.stream\(loader\)", """
        job.track(model, optimizer, own=[loader])
        for sample, step in zip(loader, job.steps(5, manual=True)):
            with step:
                use(step, sample)
    """),
    "moving after the block": (4, r"after step\.reduce\(\).* job\.stream\(loader\)", """
        job.track(model, optimizer, own=[loader])
        batches, ahead = iter(loader), []
        for step in job.steps(5, manual=True):
            with step:
                use(step, (ahead or [next(batches)]).pop(), 500 + step.number)
            if (job.step, job.replica) == (3, 1) and step.committed:
                ahead.append(next(batches))
    """),
    "set_epoch": (5, r"between two loops.*on_pass=sampler\.set_epoch", """
        job.track(model, optimizer, own=[loader])
        for epoch in job.phases(range(3)):
            sampler.set_epoch(epoch)
            batches = iter(loader)
            for step in job.steps(5 * epoch + 5, manual=True):
                with step:
                    use(step, next(batches), 500 + step.number)
    """),
    "a second loop": (5, r"second loop outside job\.phases.* for epoch in job\.phases", """
        job.track(model, optimizer, own=[batches := job.stream(loader)])
        for epoch in range(3):
            for step in job.steps(5 * epoch + 5, manual=True):
                with step:
                    use(step, next(batches), 500 + step.number)
    """),
    "an unsaved order": (0, r"order from a RandomSampler.* job\.stream\(loader\)", """
        sampler = torch.utils.data.RandomSampler(range(5))
        job.track(model, optimizer, own=[StatefulDataLoader(range(5), sampler=sampler)])
    """),
}  # fmt: skip


@pytest.mark.parametrize("form", REFUSED)
def test_a_refused_form_needs_no_fault_and_its_checkpoint_resumes_once_it_is_mended(job, form):
    top = f"""{COUNTING}
        sampler = DistributedSampler(range(5), 1, 0)
        loader = StatefulDataLoader(range(5), sampler=sampler)
    """
    step, advice, text = REFUSED[form]
    refused = job(top + text)
    assert refused.status == 1 and not refused.told("Verdict")
    assert re.search(advice, refused.told("the job has failed")[0].replace("`", ""))
    mended = job(top + MENDED)
    assert used(mended) == [dict.fromkeys([*range(15), *range(500, 515)], 1)] * 2
    assert re.findall(r"resuming from .*step-(\d+)", mended.output) == [str(step)] * bool(step)


def test_a_mended_script_that_counts_its_totals_does_not_run_its_first_loop_again(job):
    text = f"""{COUNTING}
        job.track(model, optimizer)
        for epoch in range(3):
            for step in job.steps(job.step + 5, manual=True):
                with step:
                    use(step, epoch)
        end()
    """
    assert job(text).status == 1
    mended = job(text.replace("in range(3)", "in job.phases(range(3))"))
    assert used(mended) == [{0: 5, 1: 5, 2: 5}] * 2


def test_a_rerun_only_finishes_a_counted_total_that_an_earlier_rerun_extended(job):
    text = f"""{COUNTING}
        job.track(model, optimizer)
        for step in job.steps(job.step + 5, manual=True):
            with step:
                use(step, step.number)
            if step.committed and job.step == 7:
                break
        end()
    """
    job(text), job(text)
    assert {note["step"] for note in job(text).notes} - {5, 7} == {10}
