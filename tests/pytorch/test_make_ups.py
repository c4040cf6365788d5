"""A process dies after its batch has counted, and before the lines that move its own state on.

Each weight counts the uses of one sample, so these tests read what was trained, and not a log.
"""

from textwrap import dedent

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

COUNTING = """
model = torch.nn.Embedding(job.replicas * 1000, 1, sparse="sparse" in sys.argv, dtype=torch.double)
torch.nn.init.zeros_(model.weight)
model.register_buffer("last", torch.tensor(0))
optimizer = torch.optim.SGD(model.parameters(), 1)

def use(step, sample):
    model.last.fill_(job.replica)
    (-model(torch.tensor([job.replica * 1000 + int(sample)]))).sum().backward()
    step.reduce()
    assert not job.leads or model.last == min(step.members)
    model.weight.grad *= len(step.members)
    optimizer.step()
    optimizer.zero_grad()

def end():
    uses = model.weight.view(job.replicas, -1).round(decimals=6).tolist()
    note(uses=uses, batches=job.batches)
"""


def assert_each_is_used_once(done, past, samples=range(1000)):
    ends = [note for note in done.notes if "uses" in note]
    assert done.status == 0 and ends, done.output
    for end in ends:
        assert sum(map(sum, end["uses"])) == end["batches"]
        for uses in end["uses"]:
            used = {sample: count for sample, count in enumerate(uses) if count}
            assert len(used) > past and used == dict.fromkeys(samples[: len(used)], 1)


def counting(text):
    return COUNTING + dedent(text)


@pytest.mark.parametrize(
    ("rank", "hosts", "width", "kind"),
    [(0, 3, 1, "dense"), (1, 2, 1, "sparse"), (3, 4, 2, "dense")],
)
def test_own_state_moves_on_though_its_process_dies_just_after_the_block(
    job, rank, hosts, width, kind
):
    text = """
        place = firstfault.torch.Counts(at=0)
        job.track(model, optimizer, counts, own=[place])
        for step in job.steps(math.inf, manual=True):
            with step:
                use(step, place.at)
            if step.committed:
                if (step.number, job.rank) == (4, int(sys.argv[1])):
                    time.sleep(0.3)  # the rest of its replica runs the next line
                    die_once()
                place.at += 1
            if until_whole(step, after=4):
                break
        end()
    """
    done = job(counting(text), rank, kind, hosts=hosts, flags=[f"--pp={width}"])
    assert_each_is_used_once(done, past=5)


@pytest.mark.parametrize("again", ["in the block", "after it"])
def test_so_it_does_if_the_replacement_dies_in_the_step_that_makes_up(job, again):
    text = """
        place = firstfault.torch.Counts(at=0)
        job.track(model, optimizer, counts, own=[place])
        for attempt, step in enumerate(job.steps(math.inf, manual=True)):
            dies = job.generation and attempt == 1 and not os.path.exists("twice")
            with step:
                if dies and sys.argv[1] == "in the block":
                    open("twice", "w").close()
                    os.kill(os.getpid(), signal.SIGKILL)
                use(step, place.at)
            if step.committed:
                if dies:
                    open("twice", "w").close()
                    os.kill(os.getpid(), signal.SIGKILL)
                if (step.number, job.replica) == (4, 1):
                    die_once()
                place.at += 1
            if until_whole(step, after=4):
                break
        end()
    """
    done = job(counting(text), again, flags=["--spares=2"])
    assert_each_is_used_once(done, past=5)
    assert len(done.told("Verdict")) == 2


@pytest.mark.parametrize("kind", ["generator", "torchdata"])
@pytest.mark.parametrize(("fault", "at"), [("kill", 9), ("kill", 7), ("kill all", 9)])
def test_a_loader_is_set_to_its_next_epoch_though_its_process_dies_first(job, kind, fault, at):
    if kind == "torchdata":
        pytest.importorskip("torchdata")
    text = """
        kind, fault, at = sys.argv[1], sys.argv[2], int(sys.argv[3])

        class Loader(firstfault.torch.Counts):
            def __iter__(self):
                while True:
                    self.at += 1
                    yield self.at - 1

        loader, place = Loader(at=0), firstfault.torch.Counts(epoch=0)
        if kind == "torchdata":
            from torchdata.stateful_dataloader import StatefulDataLoader
            loader = StatefulDataLoader(range(1000))
        job.track(model, optimizer, counts, own=[loader, place])
        batches = iter(loader)
        for step in job.steps(math.inf, manual=True):
            with step:
                index = next(batches) % 5
                if step.number == 10 and fault == "kill all" and not job.generation:
                    time.sleep(3)
                    die_once()
                use(step, 5 * place.epoch + index)
            if step.committed:
                if (step.number, job.replica) == (at, 1) and not job.generation:
                    time.sleep(3 * (fault == "kill all"))
                    die_once()
                place.epoch += int(index == 4)
            if until_whole(step, after=at):
                break
        end()
    """
    assert_each_is_used_once(job(counting(text), kind, fault, at), past=at + 1)


PHASES = """
    place = firstfault.torch.Counts(at=0)
    job.track(model, optimizer, counts, own=[place])
    for epoch in job.phases([0, 1]):
        if sys.argv[1] == "a file for each":
            place.at = 500 * epoch
        for step in job.steps(math.inf if epoch else 5, manual=True):
            with step:
                use(step, place.at)
            if step.committed:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                place.at += 1
            if epoch and until_whole(step, after=4):
                break
    end()
"""


@pytest.mark.parametrize(
    ("data", "samples"),
    [("one file", range(1000)), ("a file for each", [*range(4), *range(500, 1000)])],
)
def test_a_later_loop_makes_up_unless_the_script_has_moved_on_since(job, data, samples):
    done = job(counting(PHASES), data)
    for note in done.notes:
        del note["uses"][0]
        note["batches"] = sum(note["uses"][0])
    assert_each_is_used_once(done, past=5, samples=samples)


def test_a_process_that_had_run_those_lines_is_not_made_up_for(job):
    text = """
        place = firstfault.torch.Counts(moves=0)
        job.track(model, optimizer, counts, own=[place])
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (6, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(counted=job.replica in step.members)
                place.moves += step.number == 2
            if until_whole(step, after=5):
                break
    """
    done = job(text)
    assert done.status == 0 and {note["counted"] for note in done.notes} == {True}


BESIDE_A_STREAM = """
    kind, fault, at = sys.argv[1], sys.argv[2], int(sys.argv[3])

    class Stream(firstfault.torch.Counts):
        def __iter__(self):
            for at in range(self.at, 6 if kind == "zip" else 1000):
                self.at = at + 1
                yield at
            self.at = 0

    stream, place = Stream(at=0), firstfault.torch.Counts(at=0)
    if kind == "torchdata":
        from torchdata.stateful_dataloader import StatefulDataLoader
        stream = StatefulDataLoader(range(6))
    job.track(model, optimizer, counts, own=[stream, place])
    ahead = next(items := iter(stream)) if kind == "ahead" else None
    for epoch in range(1000):
        for item, step in zip(range(10**6) if kind == "ahead" else stream, job.steps(math.inf, manual=True)):
            with step:
                if step.number == 10 and fault == "kill all" and not job.generation:
                    time.sleep(3)
                    die_once()
                item = ahead if kind == "ahead" else 6 * epoch + item
                use(step, place.at if item == place.at else 999)
            if step.committed:
                if (step.number, job.replica) == (at, 1) and not job.generation:
                    time.sleep(3 * (fault == "kill all"))
                    die_once()
                place.at += 1
                ahead = next(items) if kind == "ahead" else None
            if until_whole(step, after=at):
                end()
                sys.exit(0)
"""


@pytest.mark.parametrize("kind", ["ahead", "zip", "torchdata"])
@pytest.mark.parametrize("fault", ["kill", "kill all"])
def test_own_state_moves_on_beside_a_stream_that_is_read_ahead(job, kind, fault):
    if kind == "torchdata":
        pytest.importorskip("torchdata")
    assert_each_is_used_once(job(counting(BESIDE_A_STREAM), kind, fault, 9), past=10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next pass has begun")
def test_so_it_does_after_the_last_batch_of_a_zips_pass(job):
    assert_each_is_used_once(job(counting(BESIDE_A_STREAM), "zip", "kill", 5), past=6)


def test_a_step_that_makes_up_has_the_number_of_the_batch_that_counted(job):
    done = job("""
        used = firstfault.torch.Counts(batches=[])
        job.track(model, optimizer, counts, own=[used])
        for step in job.steps(math.inf):
            with step:
                model(torch.ones(2)).sum().backward()
            if step.committed:
                note(counted=step.batches.get(1)) if job.replica == 0 else None
                if (step.number, job.replica) == (4, 1):
                    die_once()
                assert step.batches[job.replica] == step.batch
                used.batches.append(step.batch)
            if until_whole(step, after=4):
                break
        note(used=used.batches) if job.replica == 1 else None
    """)
    counted = [note["counted"] for note in done.notes if note.get("counted")]
    assert done.status == 0 and [n["used"] for n in done.notes if "used" in n] == [counted]


@pytest.mark.parametrize("place", ["at", "self.at"])
def test_a_batch_that_was_fetched_ahead_is_used_once_in_a_later_loop(job, place):
    text = f"""
        class Stream(firstfault.torch.Counts):
            def __iter__(self):
                for at in range(self.at, 1000):
                    self.at = {place} + 1
                    yield self.at - 1

        job.track(model, optimizer, counts, own=[stream := Stream(at=0)])
        item = next(items := iter(stream))
        for epoch in range(2):
            for step in job.steps(math.inf if epoch else 5, manual=True):
                with step:
                    use(step, item)
                if step.committed:
                    if (step.number, job.replica) == (3, 1):
                        die_once()
                    item = next(items)
                if epoch and until_whole(step, after=4):
                    break
        end()
    """
    assert_each_is_used_once(job(counting(text)), past=5)
