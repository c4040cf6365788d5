"""Own state, in whole jobs: through any fault, a replica reads each of its batches once."""

from itertools import product

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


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
