"""Easy mistakes in a port, in whole jobs: each is refused by its effect, and nobody is blamed."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def assert_refused(done, cause):
    assert done.status == 1 and not done.told("Verdict")
    assert cause in done.told("the job has failed")[0]


@pytest.mark.parametrize(
    "data",
    ["torch.ones(2) * torch.distributed.get_rank()", "torch.manual_seed(0) and torch.rand(2)"],
)
def test_data_that_is_the_same_in_every_replica_is_refused(job, data):
    text = """
        job.track(model, optimizer)
        for step in job.steps(5):
            with step:
                model(eval(sys.argv[1])).sum().backward()
    """
    assert_refused(job(text, data), "the same gradient")


def test_batches_that_happen_to_be_equal_after_a_join_refuse_nothing(job):
    done = job("""
        counts = firstfault.torch.Counts(whole=0)
        job.track(model, optimizer, counts, own=[items := job.stream(range(job.replica, 9, 2))])
        for step in job.steps(100_000):
            with step:
                if (step.number, job.replica) == (5, 1):
                    die_once()
                item = next(items)
                model(torch.ones(2) * (item if step.number < 5 else 1)).sum().backward()
                time.sleep(0.02)
            counts.whole += step.committed and len(step.members) == 2
            if counts.whole == 10:
                break
    """)
    assert done.status == 0 and len(done.told("Plan")) == 1


@pytest.mark.parametrize("first", ["", "job.track(model, optimizer)"])
def test_a_script_that_exits_on_purpose_before_its_loop_is_not_refused(job, first):
    done = job(f"{first}\nsys.exit(0)")
    assert done.status == 0 and not done.told("Plan")


def test_an_average_of_the_weights_that_is_not_tracked_is_refused(job):
    done = job("""
        model = torch.nn.Linear(8, 8)
        average = torch.optim.swa_utils.AveragedModel(model)
        job.track(model, torch.optim.SGD(model.parameters(), 0.1))
        for step in job.steps(9):
            with step:
                torch.manual_seed(step.batch)
                model(torch.randn(8)).sum().backward()
            if step.committed:
                average.update_parameters(model)
    """)
    assert_refused(done, 'ignore=["average"]')


def test_a_script_that_joins_and_keeps_its_own_loop_is_refused(job):
    text = """
        for _ in range(3):
            model(torch.ones(2)).sum().backward(), optimizer.step()
        raise SystemExit
    """
    assert_refused(job(text), "never job.steps()")


def test_a_script_that_only_exports_a_checkpoint_needs_no_loop(job, tmp_path):
    text = """
        job.track(model, optimizer)
        for step in job.steps(3) if sys.argv[1] == "trains" else ():
            with step:
                train(step)
        job.write(sys.argv[1], lambda file: file.write(job.digest().encode()))
    """
    assert [job(text, role).status for role in ("trains", "exports")] == [0, 0]
    assert (tmp_path / "trains").read_text() == (tmp_path / "exports").read_text()


def test_weights_that_are_not_finite_are_never_saved_over_sound_checkpoints(job, tmp_path):
    done = job("""
        model.register_buffer("mask", torch.tensor(-math.inf))
        job.track(model, optimizer)
        for step in job.steps(90, manual=True):
            with step:
                step.reduce()
                model.bias.data += math.nan if step.number == 24 else 1
    """)
    assert_refused(done, "Linear['bias'] is not finite")
    assert sorted(path.name for path in tmp_path.glob("checkpoints/*/step-*")) == [
        "step-10",
        "step-20",
    ]


def test_a_break_after_an_attempt_that_did_not_count_is_pointed_out(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(5):
            with step:
                train(step)
            break
    """)
    assert done.status == 0 and "under `if step.committed:`" in done.output


@pytest.mark.parametrize("part", ["slice(None)", "job.replica"])
def test_equal_items_are_refused_behind_dropout_unless_each_replica_takes_its_part(job, part):
    text = """
        torch.manual_seed(job.rank)
        job.track(model, optimizer, own=[items := job.stream(torch.arange(3200.).view(-1, 2, 40, 2))])
        for step in job.steps(5):
            with step:
                torch.dropout(model(next(items)[eval(sys.argv[1])]), 0.5, True).mean().backward()
    """
    done = job(text, part)
    if part == "job.replica":
        assert done.status == 0
    else:
        assert_refused(done, "all replicas read the same data")


@pytest.mark.parametrize(
    ("line", "status"),
    [
        ("torch.manual_seed(step.batch)", 1),
        ("own.loss += job.replica", 1),
        ("own.part = job.replica", 0),
    ],
)
def test_neither_a_seed_nor_a_tally_hides_equal_items(job, line, status):
    done = job(f"""
        torch.manual_seed(job.rank)
        items, own = job.stream(torch.arange(3200.).view(-1, 2, 40, 2)), type(counts)(loss=0.0, part=0)
        job.track(model, optimizer, own=[items, own])
        for step in job.steps(5):
            with step:
                {line}
                torch.dropout(model(next(items)[own.part]), 0.5, True).mean().backward()
    """)
    assert (done.status, "all replicas read the same data" in done.output) == (status, bool(status))


def test_an_untracked_scheduler_beside_a_tracked_one_is_refused(job):
    text = """
        warm_up, decay = (kind(optimizer, 0.5) for kind in (
            torch.optim.lr_scheduler.LinearLR, torch.optim.lr_scheduler.ExponentialLR))
        job.track(model, optimizer, warm_up)
        for step in job.steps(1):
            with step:
                train(step)
    """
    assert_refused(job(text, hosts=1), "scheduler of SGD is not tracked")


def test_the_other_schedulers_of_a_dict_of_choices_are_not(job):
    text = """
        choices = {rate: torch.optim.lr_scheduler.ExponentialLR(optimizer, rate) for rate in (0.5, 1)}
        job.track(model, optimizer, choices[0.5])
        for step in job.steps(2):
            with step:
                train(step)
        note(rate=optimizer.param_groups[0]["lr"])
    """
    done = job(text, hosts=1)
    assert done.status == 0 and done.notes[-1]["rate"] == 0.0025


@pytest.mark.parametrize("is_inner", [False, True])
def test_an_untracked_head_is_refused_unless_an_inner_loop_steps_it(job, is_inner):
    text = f"""
        other = torch.optim.SGD((head := torch.nn.Linear(1, 1)).parameters())
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                head(model(torch.ones(2))).backward()
                {is_inner} and other.step()
    """
    done = job(text, hosts=1)
    assert (done.status == 0) == ("with its module" not in done.output) == is_inner


@pytest.mark.parametrize("seed", ["0", "size"])
def test_a_later_phases_sampler_needs_another_seed_for_another_size(job, seed):
    text = f"""
        job.track(model, optimizer)
        for size in job.phases([1, 1, 2]):
            sampler = job.sampler(99, size, seed={seed})
            for step in job.steps(job.step + 1):
                with step:
                    sampler[step.batch], train(step)
    """
    done = job(text, hosts=1)
    assert (done.status, len(done.notes)) == ((1, 2) if seed == "0" else (0, 3))


def test_neither_a_fixed_critic_nor_a_sampler_for_the_log_is_refused(job):
    text = """
        unused = torch.optim.SGD((critic := torch.nn.Linear(1, 1)).parameters())
        job.track(model, optimizer)
        for total in job.phases([1, 2]):
            for step in job.steps(total, manual=True):
                with step:
                    job.sampler(99, total)[0], job.sampler(99, 1)[step.batch]
                    critic(model(torch.ones(2))).backward(), step.reduce()
                    optimizer.step(), optimizer.zero_grad()
    """
    assert job(text, hosts=1).status == 0


def test_a_sampler_that_divides_only_a_validation_set_is_not_refused(job):
    done = job("""
        torch.utils.data.DistributedSampler(range(9), shuffle=False)
        job.track(model, optimizer)
        for step in job.steps(2):
            with step:
                model(torch.ones(2) * step.batch).sum().backward()
    """)
    assert done.status == 0


WINDOWS = """
    from itertools import chain, islice
    sizes = eval(sys.argv[1]) + [8] * 20
    documents = job.stream((torch.arange(sum(sizes)) + 0.3 * job.replica).sin().split(sizes))

    def windows():
        held = []
        for document in documents:
            held += document.tolist()
            yield held[: (whole := len(held) // 4 * 4)]
            del held[:whole]

    def halves():
        for document in documents:
            yield from document.view(2, -1).tolist()

    def firsts():
        for document in documents:
            for part in document.view(-1, 8).tolist():
                yield part
                break

    def walked():
        for document in documents:
            at = 0
            while at < len(document):
                yield document[at : (at := at + 8)].tolist()

    def counted():
        odd = []
        for count, document in enumerate(documents):
            odd += [document] * (len(document) % 2)
            yield document[:8].tolist()

    job.track(model, optimizer, own=[documents], ignore=sys.argv[3:])
    packed = eval(sys.argv[2])
    for step in job.steps(8):
        with step:
            model(torch.tensor(read := next(packed)).view(-1, 2)).sum().backward()
        if step.committed and job.rank == 0:
            note(is_right=read == documents.source[step.number][:8].tolist())
"""
SHAPES = [(1, []), (2, ["--pp=2"])]
CHAINED = "chain.from_iterable(map(lambda each: each.view(-1, 8).tolist(), documents))"
SPLIT = "(part for each in documents for part in each.view(-1, 8).tolist())"


@pytest.mark.parametrize(("hosts", "flags"), [*SHAPES, (2, [])])
@pytest.mark.parametrize("sizes", ["[9] * 20", "[8, 8, 8, 9]"])
def test_a_generator_that_keeps_a_part_of_each_item_is_refused(job, hosts, flags, sizes):
    done = job(WINDOWS, sizes, "windows()", hosts=hosts, flags=["--no-sit-out", *flags])
    assert_refused(done, "keeps items between steps")


@pytest.mark.parametrize(("hosts", "flags"), SHAPES)
def test_so_is_one_that_splits_them_in_a_job_of_one_replica(job, hosts, flags):
    assert_refused(job(WINDOWS, "[]", "halves()", hosts=hosts, flags=flags), "a fault would lose")


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("packed", [SPLIT, CHAINED, "walked()"], ids=["loop", "chain", "index"])
def test_a_reader_that_would_split_only_a_later_item_is_refused(job, hosts, packed):
    done = job(WINDOWS, "[8, 8, 8, 16]", packed, hosts=hosts, flags=["--no-sit-out"])
    assert_refused(done, "keeps items between steps")


@pytest.mark.parametrize(
    ("packed", "hosts", "flags"), [("counted()", *SHAPES[1]), ("firsts()", *SHAPES[0])]
)
def test_one_that_only_looks_so_trains_on_each_item_once_it_is_ignored(job, packed, hosts, flags):
    given, options = (
        (WINDOWS, "[8, 8, 8, 16]", packed),
        {"hosts": hosts, "flags": ["--no-sit-out", *flags]},
    )
    assert_refused(job(*given, **options), 'ignore=["packed"]')
    done = job(*given, "packed", **options)
    assert (done.status, [note["is_right"] for note in done.notes]) == (0, [True] * 8)


@pytest.mark.parametrize(
    "packed",
    [
        "(each.tolist() for each in documents)",
        "map(torch.Tensor.tolist, chain(islice(documents, 3), documents))",
    ],
    ids=["takes each item whole", "joins two readers"],
)
def test_a_reader_that_holds_only_the_latest_item_is_not_refused(job, packed):
    done = job(WINDOWS, "[]", packed, hosts=1)
    assert (done.status, [note["is_right"] for note in done.notes]) == (0, [True] * 8)
