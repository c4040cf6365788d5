"""Sums that begin in the backward pass give the mean, whatever each twin does after it."""

import gc
import random
import threading
from contextlib import nullcontext
from functools import partial

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks import fused  # noqa: E402
from firstfault.torch.checks.clipping import Change  # noqa: E402
from firstfault.torch.checks.self_test import prove_kernels  # noqa: E402
from firstfault.torch.checks.sketches import measure_and_hash  # noqa: E402
from firstfault.torch.loop.apart import Aside  # noqa: E402
from firstfault.torch.state import threads  # noqa: E402
from firstfault.torch.transport import buckets  # noqa: E402
from firstfault.torch.transport.averaging import Average, Averager, Offer, Place  # noqa: E402
from firstfault.torch.transport.groups import Aborted, Group, Needs, end_threads  # noqa: E402
from firstfault.torch.transport.twins import Twins  # noqa: E402
from tests.pytorch.device import as_if_on_a_device  # noqa: E402

TWINS, LAYERS = 3, 6


class Twin:
    def __init__(self):
        self.weights = [torch.zeros(5 + layer, requires_grad=True) for layer in range(LAYERS)]
        self.averager, self.place = Averager(), Place()
        for weight in self.weights:
            weight.register_post_accumulate_grad_hook(self.averager.after_backward)

    def begin(self):
        self.averager.expect(self.weights)
        for weight in self.weights:
            weight.grad = None

    def backward(self, unused=()):
        used = [weight for layer, weight in enumerate(self.weights) if layer not in unused]
        sum((weight * torch.randn_like(weight)).sum() for weight in used).backward()

    def reduce(self):
        _, hashed = measure_and_hash([weight.grad for weight in self.weights])
        for weight in () if self.place.counts else self.weights:
            weight.grad = None
        offer = Offer(self.weights, [], Change(), b"", {}, self.place, checksums=hashed)
        self.averager.average(self.twins, offer, int).put_back(is_last_use=True)


class Job(list):
    """It stands in for the driver, which tells each twin of the others."""

    def form(self):
        self.cards, self.has_formed = {}, threading.Semaphore(0)
        self.have_met = threading.Barrier(TWINS + 1)
        ranks, form = range(TWINS), partial(Needs().form, "127.0.0.1")
        for rank, twin in enumerate(self):
            twin.twins = Twins(Group(0, ranks, rank, form, self), nullcontext)
        self.have_met.wait()
        for twin in self:
            twin.twins.group.connect(self.cards)
        assert all(self.has_formed.acquire(timeout=60) for _ in self)

    def introduce(self, _, card):
        self.cards[card] = card
        self.have_met.wait()

    def formed(self, _):
        self.has_formed.release()

    def failed(self, *_):
        pass

    def end(self):
        end_threads([twin.twins.group for twin in self])

    def reduce_and_check(self):
        counted = [twin for twin in self if twin.place.counts]
        columns = zip(*([weight.grad for weight in twin.weights] for twin in counted), strict=True)
        given = [[each for each in column if each is not None] for column in columns]
        means = [sum(column) / len(counted) if column else None for column in given]
        threads.side_by_side(Twin.reduce, self, TWINS)
        for twin in self:
            torch.testing.assert_close([weight.grad for weight in twin.weights], means)

    def plain_step(self):
        for twin in self:
            twin.begin()
            twin.backward()
        self.reduce_and_check()


@pytest.fixture(params=["host", "device", "fused"])
def job(request, monkeypatch):
    if request.param == "device":
        as_if_on_a_device(monkeypatch.setattr)
    monkeypatch.setattr(fused, "PROVED", set())
    if request.param == "fused":
        assert prove_kernels(torch.device("cpu"), torch.float32) == ""
    monkeypatch.setattr(buckets, "BUCKET_BYTES", 64)
    monkeypatch.setattr(buckets, "ROUNDS_AFTER_A_WRONG_GUESS", 1)
    job = Job(Twin() for _ in range(TWINS))
    job.form()
    yield job
    job.end()


def test_early_sums_leave_the_collector_nothing_to_trace_for_each_weight(job, monkeypatch):
    def traced():
        gc.collect()
        return sum(type(each) is not torch.Tensor for each in gc.get_objects())

    monkeypatch.setattr(buckets, "BUCKET_BYTES", 1 << 20)
    for twin in job:
        twin.weights = [torch.zeros(2, requires_grad=True) for _ in range(300)]
        for weight in twin.weights:
            weight.register_post_accumulate_grad_hook(twin.averager.after_backward)
    job.plain_step()
    before = traced()
    for twin in job:
        twin.begin()
        twin.backward()
    assert all(bucket.sent for twin in job for bucket in twin.averager._buckets._buckets)
    assert traced() - before < 300
    job.reduce_and_check()


def test_a_backward_pass_sends_every_bucket_and_waits_for_no_twin(job, monkeypatch):
    job.plain_step()
    sent, reduce = [], Group.reduce
    monkeypatch.setattr(Group, "reduce", lambda g, *a: (sent.append(len(a[0])), reduce(g, *a))[1])
    for count, twin in enumerate(job, 1):  # one after another, so none could wait
        twin.begin()
        twin.backward()
        assert sum(sent) == count * sum(map(len, twin.weights))
    before = len(sent)
    job.reduce_and_check()
    assert len(sent) == before


@pytest.mark.parametrize("seed", range(3))
def test_the_mean_is_right_whatever_a_twin_does_that_it_did_not_the_step_before(job, seed):
    draw = random.Random(seed)

    def attempt_again(twin, weight):
        twin.begin()
        twin.backward()

    def leave_one_out(twin, weight):
        twin.begin()
        twin.backward(unused=[draw.randrange(LAYERS)])

    surprises = [
        attempt_again,
        leave_one_out,
        lambda twin, weight: twin.backward(),
        lambda twin, weight: twin.begin(),
        lambda twin, weight: weight.grad.mul_(2),
        lambda twin, weight: weight.grad.data[3:4].zero_(),
        lambda twin, weight: setattr(weight, "grad", weight.grad + 1),
    ]
    for _ in range(60):
        for twin in job:
            twin.begin()
            twin.backward()
            if draw.random() < 0.2:
                draw.choice(surprises)(twin, draw.choice(twin.weights))
        job.reduce_and_check()


def test_a_twin_that_adds_nothing_keeps_no_sum_from_beginning_early(job, monkeypatch):
    def passes(shadow):
        for twin in job:
            twin.begin()
            twin.place = Place(is_left_out=twin is shadow)
            if twin is shadow:
                twin.averager.expect(twin.weights, adds_nothing=True)
            twin.backward()

    passes(job[2])
    job.reduce_and_check()
    for shadow in job[2], job[2], job[0]:
        passes(shadow)
        with monkeypatch.context() as patch:
            patch.setattr(Group, "reduce", None)
            job.reduce_and_check()
        assert {twin.averager._buckets.divisor for twin in job} == {TWINS - 1}
    job[0].place = Place()
    job.plain_step()


def test_a_twin_that_was_to_add_nothing_may_count_after_all(job):
    job.plain_step()
    for twin in job:
        twin.begin()
        twin.averager.expect(twin.weights, adds_nothing=twin is job[1])
        twin.backward()
    job.reduce_and_check()


@pytest.mark.parametrize("least", [None, torch.float32])
def test_a_finer_sum_of_bfloat16_gradients_is_rounded_only_once(job, least):
    """Three does not divide these in bfloat16, so plain sums are off before they begin."""
    for twin in job:
        twin.averager.least = least
        for weight in twin.weights:
            weight.data = weight.data.bfloat16()
    are_exact, draw = [], torch.Generator().manual_seed(0)
    for step in range(4):
        total = [torch.zeros(len(weight)) for weight in job[0].weights]
        for twin in job:
            twin.begin()
            for weight, own in list(zip(twin.weights, total, strict=True))[twin is job[step % 3] :]:
                own += (given := torch.randint(1, 256, own.shape, generator=draw).bfloat16())
                (weight * given).sum().backward()
        threads.side_by_side(Twin.reduce, job, TWINS)
        pairs = (pair for twin in job for pair in zip(twin.weights, total, strict=True))
        are_exact += [weight.grad.equal((own / TWINS).bfloat16()) for weight, own in pairs]
    assert all(are_exact) == bool(least)
    assert {weight.grad.dtype for twin in job for weight in twin.weights} == {torch.bfloat16}


KNOWN_ELSEWHERE = {
    "a view": lambda gradient: gradient[1:],
    "an array": lambda gradient: gradient.numpy(),
    "shared memory": lambda gradient: gradient.share_memory_(),
    "an earlier step": lambda gradient: setattr(gradient, "firstfault_version", 0),
}


@pytest.mark.parametrize("job", ["host", "fused"], indirect=True)
@pytest.mark.parametrize("by", [None, *KNOWN_ELSEWHERE])
def test_a_gradient_takes_its_means_memory_unless_its_own_is_known(job, monkeypatch, by):
    monkeypatch.setattr(buckets, "ALONE_BYTES", 1)
    kept = []
    for _ in range(4):
        for twin in job:
            twin.begin()
            twin.backward()
        gradient = job[0].weights[2].grad
        _alias = KNOWN_ELSEWHERE[by](gradient) if by else None
        address = gradient.data_ptr()
        job.reduce_and_check()
        assert job[0].weights[2].grad is gradient
        assert (gradient.data_ptr() == address) == bool(by)
        kept.append((gradient, gradient.clone()))
    assert all(gradient.equal(then) for gradient, then in kept)
    assert by or gradient.untyped_storage().resizable()


def test_a_gradient_that_is_divided_through_its_data_is_summed_again(job):
    for twin in job:
        twin.weights[0].data = torch.zeros(512)
    job.plain_step()
    for twin in job:
        twin.begin()
        twin.backward()
        twin.weights[0].grad.data.div_(4)
    job.reduce_and_check()


def test_a_group_that_is_aborted_in_the_backward_pass_costs_no_gradient(job):
    job.plain_step()
    for twin in job[:2]:
        twin.begin()
        twin.backward()
    for twin in job:
        twin.twins.group.abort()
    job[2].begin()
    job[2].backward()
    with pytest.raises(Aborted):
        job[0].reduce()
    job.form()
    job.reduce_and_check()
    job.plain_step()


def test_a_rank_with_no_twin_divides_each_element_once():
    flat = torch.ones(12)
    gradients = flat[:4].view(2, 2), flat, flat[6::2], torch.ones(3), torch.ones(3).to_sparse()
    parameters = [torch.zeros(each.shape) for each in gradients]
    for parameter, gradient in zip(parameters, gradients, strict=True):
        parameter.grad = gradient
    Average(Offer(parameters, [], Change(), b"", {}, divisor=4), [], None, []).put_back()
    assert {v for each in parameters for v in each.grad.to_dense().flatten().tolist()} == {0.25}


def test_and_a_gradient_that_is_a_conjugate_view():
    weight = torch.ones(2, dtype=torch.cfloat, requires_grad=True)
    (weight.conj() * 4j).real.sum().backward()
    assert weight.grad.is_conj()
    Average(Offer([weight], [], Change(), b"", {}, divisor=4), [], None, []).put_back()
    assert weight.grad.tolist() == [1j, 1j]


def test_lent_buckets_hold_earlier_rounds_and_are_summed_again(job):
    job.plain_step()
    job.plain_step()
    for twin in job:
        twin.begin()
        twin.backward()
    twin, earlier = job[0], Aside()
    twin.twins.wait_for(twin.averager._buckets.last_call)
    rooms, first = twin.averager.lend(int), [weight.grad.clone() for weight in twin.weights]
    earlier.take(twin.weights, rooms)
    torch.testing.assert_close([rooms[weight] for weight in twin.weights], first)
    twin.backward(unused=range(1, LAYERS))
    earlier.add_back()
    torch.testing.assert_close([weight.grad for weight in twin.weights[1:]], first[1:])
    job.reduce_and_check()
