"""What a step sends beside its gradients does not grow with the twins, or with their own state."""

import random
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import RefusalError  # noqa: E402
from firstfault.torch.checks.clipping import Change  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.transport import reports  # noqa: E402
from firstfault.torch.transport.averaging import Averager, Offer, Place  # noqa: E402
from firstfault.torch.transport.patches import Patcher  # noqa: E402
from firstfault.torch.transport.trees import layout  # noqa: E402


def merged(size, offer_of):
    def below(index):
        twins = SimpleNamespace(group=SimpleNamespace(index=index))
        own = Averager()._report(twins, offer_of(index), []).encode()
        return reports.merge([own, *map(below, layout(size)[0].children(index))])

    return reports.decode(below(0))


def offer(index, width=3, factor=1.0, **place):
    (weight := torch.zeros(width, requires_grad=True)).grad = torch.ones(width)
    change, metrics = Change({0: (factor, 1e-6)}, False, {0: 1}), {"own": index, "rate": 0.1}
    return Offer([weight], [], change, b"", metrics, Place(replica=index, **place))


def test_the_report_of_a_thousand_twins_is_as_small_as_that_of_eight():
    few, many = (merged(n, lambda i: offer(i, is_left_out=i == 0)) for n in (8, 1024))
    many.check()
    assert len(many.encode()) < len(few.encode()) + 10
    assert (many.counted, many.left_out, many.gives_buffers[1]) == (1023, {0}, 1)
    assert reports.values(many.metrics) == {"own": pytest.approx(512, 1e-14), "rate": 0.1}


@pytest.mark.parametrize("odd", [0, 3, 99])
@pytest.mark.parametrize(
    ("how", "words"), [({"width": 4}, "shape"), ({"loop": 2}, "loops"), ({"factor": 0.5}, "clips")]
)
def test_one_odd_twin_is_found_wherever_it_is_in_the_tree(odd, how, words):
    with pytest.raises(RefusalError, match=words):
        merged(100, lambda index: offer(index, **how) if index == odd else offer(index)).check()


def test_own_state_costs_about_what_has_changed_in_it_and_is_held_exactly():
    draw, course, patcher = random.Random(0), Course(), Patcher()
    items, before, sent = [draw.randbytes(100) for _ in range(1000)], b"", []
    for _ in range(200):
        items[draw.randrange(len(items))] = draw.randbytes(draw.randrange(50, 150))
        sent.append(patcher.pack(state := b"".join(items), course.base_of(3)))
        course.note_own({3: sent[-1]})
        assert Course.decode(course.encode()).own_of(3) == (before, state)
        before = state
    assert 1 < sum(len(each) > 90_000 for each in sent) < 8
    assert sum(map(len, sent)) < 0.06 * 200 * len(state)


@pytest.mark.job
def test_a_job_trains_with_twins_that_are_neither_sampled_nor_linked_to_the_root(job):
    done = job(
        """
        from firstfault.torch.checks import gathering
        from firstfault.torch.transport import trees
        gathering.SAMPLE, trees.FAN_OUT = 2, 2
        job.track(model, optimizer)
        for step in job.steps(6):
            with step:
                model(torch.ones(2) + math.sin(step.batch) / 4).sum().backward()
                job.share(replica=job.replica)
        note(mean=step.shared["replica"], digest=job.digest())
        """,
        hosts=4,
    )
    assert done.status == 0 and not done.told("Verdict")
    assert [(each["mean"], each["digest"]) for each in done.notes] == [
        (1.5, done.notes[0]["digest"])
    ] * 4
