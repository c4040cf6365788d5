"""Scripts of several loops, as whole jobs: a new process comes to the place where its job is."""

import json
from itertools import product
from textwrap import dedent

import pytest

from tests.run.conftest import needs_torch, run, script  # noqa: F401

pytestmark = [pytest.mark.job, needs_torch]

TOP = """
import json, math, os, signal, sys, time, torch, firstfault.torch
os.chdir(os.path.dirname(__file__))
job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
model = torch.nn.Linear(2, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)

def note(**facts):
    with open("notes", "a") as file:
        file.write(json.dumps({"replica": job.replica, "step": job.step, **facts}) + "\\n")

def die_once():
    if not os.path.exists(f"died-{job.replica}"):
        open(f"died-{job.replica}", "w").close()
        os.kill(os.getpid(), signal.SIGKILL)

def until_whole(step, after):
    # It ends the job a few steps after a replacement has joined.
    is_whole = step.committed and len(step.members) == job.replicas and step.number > after
    counts.whole += is_whole
    time.sleep(0 if is_whole else 0.1)
    return counts.whole >= 6

counts = firstfault.torch.Counts(whole=0)

def train(step, **facts):
    model(torch.ones(2)).sum().backward()
    step.reduce()
    note(**facts, members=len(step.members)) if job.leads or facts.get("always") else None
    time.sleep(0.3 * (len(step.members) < job.replicas))
"""


@pytest.fixture
def job(run, tmp_path):  # noqa: F811
    def start(text, *arguments, hosts=2, flags=()):
        path = script(tmp_path, TOP + dedent(text))
        (tmp_path / "notes").write_text("")
        done = run("--elastic", f"--local-hosts={hosts}", "--spares=1", *flags, path, *arguments)
        done.status = done.wait()
        done.notes = [json.loads(line) for line in (tmp_path / "notes").read_text().splitlines()]
        return done

    return start


def test_a_replacement_waits_to_see_which_loop_comes_next(job):
    done = job("""
        counts = firstfault.torch.Counts(epochs=0)
        job.track(model, optimizer, counts)
        for epoch in job.phases(range(1, 9)):
            for step in job.steps(5 * epoch):
                with step:
                    train(step, task="first", always=True)
            counts.epochs += 1
            if counts.epochs == 2:
                time.sleep(0.5)
                die_once() if job.replica == 1 else time.sleep(10)
                break
        for step in job.steps(20):
            with step:
                train(step, task="second", always=True)
        note(task="end")
    """)
    late = [note for note in done.notes if note["step"] >= 10]
    assert done.status == 0 and {note["task"] for note in late} == {"second", "end"}
    assert sorted(note["replica"] for note in late if note["task"] == "end") == [0, 1]
    assert len(done.told("Verdict")) == 1


def test_a_restart_does_not_export_an_earlier_stage_again_with_later_weights(job, tmp_path):
    done = job(
        """
        job.track(model, optimizer)
        export = lambda name: job.write(name, lambda file: file.write(b"%d" % job.step))
        export("first")
        for epoch in job.phases([1, 2]):
            for step in job.steps(4 * epoch):
                with step:
                    train(step)
        export("second")
        for step in job.steps(20):
            with step:
                if step.number == 15 and not job.generation:
                    time.sleep(3)
                    die_once()
                train(step)
        export("last")
        """,
        hosts=1,
    )
    held = [(tmp_path / name).read_text() for name in ("first", "second", "last")]
    assert (done.status, held) == (0, ["0", "8", "20"]) and "step-10" in done.output


def test_a_loader_that_the_end_of_a_phase_moves_on_is_moved_in_a_replacement_too(job):
    done = job("""
        place = firstfault.torch.Counts(file=1, at=0)
        job.track(model, optimizer, counts, own=[place])
        for epoch in job.phases([1, 2, 3]):
            for step in job.steps([3, 6, math.inf][epoch - 1]):
                with step:
                    place.at += 1
                    if (step.number, job.replica) == (6, 1):
                        die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(epoch=epoch, file=place.file, at=place.at)
                if until_whole(step, after=5):
                    break
            place.file, place.at = place.file + 1, 0
    """)
    read = [(n["file"], n["at"]) for n in done.notes if (n["replica"], n["epoch"]) == (1, 3)]
    assert done.status == 0 and read and read == [(3, at + 1) for at in range(len(read))]


def test_a_checkpoint_keeps_the_mean_of_what_was_shared_just_after_its_step(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(18):
            with step:
                if step.number == 15 and not job.generation:
                    time.sleep(3)
                    die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed and job.step == 10:
                job.share(score=job.replica + 1)
            if step.committed and step.shared:
                note(again=job.generation > 0, **step.shared)
    """)
    seen = {(note["again"], note["step"], note["score"]) for note in done.notes}
    assert (done.status, seen) == (0, {(False, 11, 1.5), (True, 11, 1.5)})


def test_a_restart_that_never_comes_to_the_jobs_loop_is_refused(job):
    done = job(
        """
        job.track(model, optimizer)
        for total in (3, 20)[: 1 if job.generation else 2]:
            for step in job.steps(total):
                with step:
                    if step.number == 15:
                        time.sleep(3)
                        die_once()
                    train(step)
        """,
        hosts=1,
    )
    assert done.status == 1 and "ended without coming to the loop" in done.output


def test_replicas_in_different_phases_never_average(job):
    done = job("""
        job.track(model, optimizer)
        for epoch in job.phases([1, 2]):
            if epoch == 1 + job.replica:
                for step in job.steps(5):
                    with step:
                        train(step)
    """)
    assert (done.status, done.notes) == (1, []) and "different loops or phases" in done.output


@pytest.mark.parametrize("fault", ["pause", "kill", "kill all"])
@pytest.mark.parametrize("at", [40, 41])
def test_a_stateful_dataloader_reads_each_epoch_from_its_start(job, fault, at):
    pytest.importorskip("torchdata")
    done = job(
        """
        from torchdata.stateful_dataloader import StatefulDataLoader
        fault, at = sys.argv[1], int(sys.argv[2])
        loader = StatefulDataLoader(range(100 * job.replica, 100 * job.replica + 40))
        job.track(model, optimizer, own=[loader])
        for epoch in job.phases([1, 2, 3]):
            batches = iter(loader)
            for step in job.steps(40 * epoch):
                with step:
                    sample = int(next(batches)) % 100
                    if step.number == at and not job.generation:
                        if fault == "kill all":
                            time.sleep(3)
                            die_once()
                        elif job.replica == 1:
                            time.sleep(6) if fault == "pause" else die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(epoch=epoch, sample=sample)
                    time.sleep(0.5 * (len(step.members) < 2))
        """,
        fault,
        at,
    )
    assert done.status == 0 and "StopIteration" not in done.output
    by_step = {(note["replica"], note["step"]): note for note in done.notes}  # after any rollback
    for replica, epoch in product((0, 1), (1, 2, 3)):
        notes = (by_step[key] for key in sorted(by_step) if key[0] == replica)
        read = [note["sample"] for note in notes if note["epoch"] == epoch]
        assert read == list(range(len(read))) and (read or epoch == 2)


@pytest.mark.parametrize("kind", ["loader", "generator"])
def test_a_stream_reads_on_though_another_own_object_moves_between_loops(job, kind):
    if kind == "loader":
        pytest.importorskip("torchdata")
    done = job(
        """
        def read():
            if sys.argv[1] == "loader":
                yield from map(int, source)
            for source.at in range(source.at + 1, 1000):
                yield source.at

        source = firstfault.torch.Counts(at=-1)
        if sys.argv[1] == "loader":
            from torchdata.stateful_dataloader import StatefulDataLoader
            source = StatefulDataLoader(range(1000))
        noise, batches = torch.Generator(), read()
        job.track(model, optimizer, counts, own=[source, noise])
        for epoch in job.phases([1, 2]):
            noise.manual_seed(epoch)
            for step in job.steps(5 if epoch == 1 else math.inf):
                with step:
                    sample = next(batches)
                    if (step.number, job.replica) == (5, 1):
                        die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(sample=sample)
                if until_whole(step, after=4):
                    break
        """,
        kind,
    )
    read = [note["sample"] for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and len(read) > 5 and read == list(range(len(read)))


@pytest.mark.parametrize("fault", ["pause", "kill", "kill all"])
def test_own_state_that_moves_after_the_block_outlasts_a_fault_in_the_next_step(job, fault):
    done = job(
        """
        place = firstfault.torch.Counts(file=0, at=0)
        job.track(model, optimizer, counts, own=[place])
        for step in job.steps(math.inf):
            with step:
                read = place.file, place.at
                if step.number == 10 and not job.generation:
                    if sys.argv[1] == "kill all":
                        time.sleep(3)
                        die_once()
                    elif job.replica == 1:
                        time.sleep(6) if sys.argv[1] == "pause" else die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(read=read)
                place.file, place.at = divmod(5 * place.file + place.at + 1, 5)
            if until_whole(step, after=9):
                break
        """,
        fault,
    )
    read = [note["read"] for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and len(read) > 10
    assert read == [list(divmod(each, 5)) for each in range(len(read))]


def test_a_batch_is_not_used_twice_by_a_replica_that_dies_as_it_fetches_ahead(job):
    done = job("""
        class Stream(firstfault.torch.Counts):
            def __next__(self):
                if (self.at, job.replica) == (7, 1):
                    die_once()
                self.at += 1
                return self.at - 1

        stream = Stream(at=0)
        job.track(model, optimizer, counts, own=[stream])
        item = next(stream)
        for step in job.steps(math.inf):
            with step:
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(item=item)
                item = next(stream)
            if until_whole(step, after=6):
                break
    """)
    read = [note["item"] for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and len(read) > 7 and read == list(range(len(read)))


@pytest.mark.parametrize("ends_by", ["a generator's break", "islice"])
def test_a_replacement_tells_two_loops_of_one_total_apart_however_the_first_ended(job, ends_by):
    done = job(
        """
        from itertools import islice
        job.track(model, optimizer, counts)

        def attempts(task):
            for step in islice(job.steps(10**6), 5 if (task, sys.argv[1]) == (1, "islice") else None):
                yield step
                if (task, job.step) == (1, 5) and sys.argv[1] != "islice":
                    break

        for task in (1, 2):
            for step in attempts(task):
                with step:
                    if (step.number, job.replica) == (8, 1):
                        die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(task=task)
                if until_whole(step, after=7):
                    sys.exit(0)
        """,
        ends_by,
    )
    tasks = {(note["step"] > 5, note["task"]) for note in done.notes}
    assert (done.status, tasks) == (0, {(False, 1), (True, 2)})


def test_what_a_replacement_shares_in_its_warm_up_is_dropped(job):
    done = job("""
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
                step.reduce()
                if job.generation and model.bias.item() > -1:
                    job.share(of_untrained_weights=1)
                if step.number == 0:
                    model.bias.data.fill_(-2)
            if step.committed:
                note(shared=list(step.shared))
            if until_whole(step, after=2):
                break
    """)
    assert done.status == 0 and done.notes and not any(note["shared"] for note in done.notes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warm-up's weights are untrained")
def test_a_guard_on_the_gradient_does_not_end_a_replacements_loop(job):
    done = job("""
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                (model(torch.zeros(2)) - 100).square().sum().backward()
                step.reduce()
                if (step.number or job.generation) and model.bias.grad.abs().item() > 150:
                    note(diverged=True)
                    break
                model.bias.data.fill_(100)
            notes = open("notes").read() if os.path.exists("notes") else ""
            if until_whole(step, after=2) or "diverged" in notes:
                break
    """)
    assert not done.notes


def test_a_hang_in_taking_the_state_for_a_checkpoint_is_named(job):
    done = job(
        """
        def hang(*_):
            is_saving = any(frame.name == "for_a_checkpoint" for frame in traceback.extract_stack())
            if is_saving and not job.generation:
                time.sleep(3600)

        import traceback
        model.register_state_dict_pre_hook(hang if job.replica == 0 else lambda *_: None)
        job.track(model, optimizer)
        for step in job.steps(15):
            with step:
                train(step)
        """,
        flags=["--collective-timeout=10"],
    )
    assert done.status == 0 and "node0" in done.told("Verdict")[0]


def test_a_replicas_ranks_wait_for_each_other_through_a_long_section(job):
    done = job("""
        gloo = torch.distributed.group.WORLD._get_backend(torch.device("cpu"))
        note(days=gloo.options._timeout.days)
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                train(step)
    """)
    assert done.status == 0 and done.notes[0]["days"] == 24


@pytest.mark.xfail(strict=True, reason="no process has run those lines")
def test_own_state_moves_on_though_its_process_dies_just_after_the_block(job):
    done = job("""
        place = firstfault.torch.Counts(at=0)
        job.track(model, optimizer, counts, own=[place])
        for step in job.steps(math.inf):
            with step:
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(read=place.at)
                if (step.number, job.replica) == (4, 1):
                    die_once()
                place.at += 1
            if until_whole(step, after=4):
                break
    """)
    read = [note["read"] for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and read == list(range(len(read)))


def test_a_restart_finds_the_round_that_a_zip_over_the_only_own_loader_has_come_to(job):
    done = job(
        """
        class Loader(firstfault.torch.Counts):
            def __iter__(self):
                while self.at < 8:
                    self.at += 1
                    yield self.at
                self.at = 0

        job.track(model, optimizer, own=[loader := Loader(at=0)])
        for epoch in range(3):
            for _, step in zip(loader, job.steps(24)):
                with step:
                    if step.number == 13 and not job.generation:
                        time.sleep(3)
                        die_once()
                    train(step, epoch=epoch)
        """,
        hosts=1,
    )
    assert done.status == 0 and all(note["epoch"] == note["step"] // 8 for note in done.notes)


@pytest.mark.parametrize("kind", ["generator", "torchdata", "sampler"])
@pytest.mark.parametrize(
    ("fault", "at", "size"),
    [
        ("pause", 0, 5),
        ("pause", 10, 5),
        ("kill", 10, 5),
        ("kill", 14, 5),
        ("kill all", 11, 5),
        ("kill all", 11, 3),
        ("kill all", 23, 5),
    ],
)
def test_each_round_of_a_zip_over_the_only_own_loader_reads_its_own_pass(
    job, kind, fault, at, size
):
    if kind != "generator":
        pytest.importorskip("torchdata")
    done = job(
        """
        kind, fault, at, size = *sys.argv[1:3], *map(int, sys.argv[3:])

        class Loader(firstfault.torch.Counts):
            def __iter__(self):
                while self.at < size:
                    self.at += 1
                    yield self.at - 1
                self.at = 0

        own = loader = Loader(at=0)
        if kind == "torchdata":
            from torchdata.stateful_dataloader import StatefulDataLoader
            own = loader = StatefulDataLoader(range(size))
        if kind == "sampler":
            from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler
            own = StatefulDistributedSampler(range(size), 1, 0, shuffle=False)
            loader = torch.utils.data.DataLoader(range(size), sampler=own)
        job.track(model, optimizer, counts, own=[own])
        for epoch in range(1000):
            for item, step in zip(loader, job.steps(math.inf)):
                with step:
                    if step.number == at and not job.generation:
                        if fault == "kill all":
                            time.sleep(3)
                            die_once()
                        elif job.replica == 1:
                            time.sleep(6) if fault == "pause" else die_once()
                    model(torch.ones(2) + job.replica).sum().backward()
                if step.committed:
                    note(read=[epoch, int(item)])
                if until_whole(step, after=at + 6):
                    sys.exit(0)
        """,
        kind,
        fault,
        at,
        size,
    )
    assert done.status == 0
    by_step = {(note["replica"], note["step"]): note for note in done.notes}  # after any rollback
    for replica in (0, 1):
        read = [by_step[key]["read"] for key in sorted(by_step) if key[0] == replica]
        assert len(read) > at and read == [list(divmod(each, size)) for each in range(len(read))]


@pytest.mark.xfail(strict=True, reason="the weights that gave the earlier scores are gone")
def test_a_restart_passes_the_epochs_of_a_script_that_stops_by_its_score_itself(job):
    done = job(
        """
        job.track(model, optimizer)
        best = math.inf
        for epoch in range(1, 5):
            for step in job.steps(5 * epoch):
                with step:
                    if step.number == 17 and not job.generation:
                        time.sleep(3)
                        die_once()
                    train(step)
            if model.bias.item() >= best:
                break
            best = model.bias.item()
        """,
        hosts=1,
    )
    assert done.status == 0


@pytest.mark.xfail(strict=True, reason="lines between ended loops see the job's present step")
def test_a_rerun_passes_the_epochs_of_a_script_that_stopped_by_its_step(job):
    text = """
        job.track(model, optimizer)
        for epoch in range(1, 5):
            for step in job.steps(100):
                with step:
                    train(step)
                if job.step >= min(5 * epoch, 12):
                    break
            if job.step >= 12:
                break
    """
    assert [job(text, hosts=1).status for _ in range(2)] == [0, 0]


def test_a_start_may_take_its_time_out_and_a_warm_up_what_the_first_attempt_took(job):
    done = job(
        """
        def allowed_s():
            return max(job._runtime.tracker._section_ends_s, default=0) - time.monotonic()

        note(at="start", allowed_s=allowed_s())
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                in_passes_s = allowed_s()
                time.sleep(6 * (step.number == 0 and not job.generation))
                model(torch.ones(2)).sum().backward()
            note(at="step" if step.committed else "warm-up", allowed_s=in_passes_s, new=job.generation)
            if until_whole(step, after=2):
                break
        """,
        flags=["--startup-timeout=7200"],
    )
    starts = [note["allowed_s"] for note in done.notes if note["at"] == "start"]
    warm_up = next(note for note in done.notes if note.get("new"))
    assert done.status == 0 and min(starts) > 3600 and 1 < warm_up["allowed_s"] < 1000
    assert max(note["allowed_s"] for note in done.notes if note["at"] == "step") < 1000


@pytest.mark.parametrize("fault", ["kill", "kill all"])
def test_a_stream_that_each_phase_opens_and_reads_ahead_goes_on_from_its_place(job, fault):
    done = job(
        """
        class Stream(firstfault.torch.Counts):
            def __iter__(self):
                for at in range(self.at, 10**6):
                    self.at = at + 1
                    yield at

        job.track(model, optimizer, counts, own=[stream := Stream(at=0)])
        for epoch in job.phases([0, 1]):
            stream.at = 1000 * epoch
            item = next(items := iter(stream))
            for step in job.steps(math.inf if epoch else 4):
                with step:
                    if step.number == 12 and not job.generation:
                        if sys.argv[1] == "kill all":
                            time.sleep(3)
                            die_once()
                        elif job.replica == 1:
                            die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(item=item)
                    item = next(items)
                if until_whole(step, after=11):
                    break
        """,
        fault,
    )
    by_step = {note["step"]: note["item"] for note in done.notes if note["replica"] == 1}
    read = [by_step[step] for step in sorted(by_step)]
    assert done.status == 0 and read == [*range(4), *range(1000, 996 + len(read))]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a joiner is in the step that it copies"
)
def test_survivors_train_on_while_a_joiner_loads_their_state(job):
    done = job(
        """
        def load_slowly(*_):
            before, give_up_s = os.path.getsize("notes"), time.monotonic() + 5
            while os.path.getsize("notes") < before + 200 and time.monotonic() < give_up_s:
                time.sleep(0.1)
            note(others_went_on=os.path.getsize("notes") >= before + 200)

        if job.generation:
            model.register_load_state_dict_post_hook(load_slowly)
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
            note()
            if until_whole(step, after=2):
                break
    """,
        flags=["--no-sit-out"],
    )
    went_on = [note["others_went_on"] for note in done.notes if "others_went_on" in note]
    if done.status or not went_on:
        raise RuntimeError(done.output)
    assert all(went_on)


@pytest.mark.xfail(strict=True, reason="nothing tells it from a count that is only logged")
def test_data_is_not_read_twice_by_an_untracked_counter_beside_step_batch(job):
    done = job("""
        job.track(model, optimizer, counts)
        row = 0
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                torch.manual_seed(step.batch)
                model(torch.full([2], row / 100)).sum().backward()
            if step.committed:
                note(row=row)
                row += 1
            if until_whole(step, after=2):
                break
    """)
    read = [note["row"] for note in done.notes if note["replica"] == 1]
    assert "RefusalError" in done.output or read == list(range(len(read)))


@pytest.mark.xfail(strict=True, reason="nothing sees that item being read")
def test_a_source_that_is_opened_and_read_ahead_by_its_own_method_goes_on_from_its_place(job):
    done = job("""
        class Source(firstfault.torch.Counts):
            def draw(self):
                self.at += 1
                return self.at - 1

        job.track(model, optimizer, counts, own=[source := Source(at=0)])
        source.at = 1000
        item = source.draw()
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(item=item)
                item = source.draw()
            if until_whole(step, after=2):
                break
    """)
    read = [note["item"] for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and read == list(range(1000, 1000 + len(read)))
