"""Loops that would train wrongly are refused, and their sound neighbours are not."""

import copy
import gc
import weakref

import pytest

torch = pytest.importorskip("torch")

from torch.optim import lr_scheduler as schedulers  # noqa: E402

from firstfault.torch import RefusalError  # noqa: E402
from firstfault.torch.checks.clipping import Probes, shows_clipping  # noqa: E402
from firstfault.torch.checks.guards import (  # noqa: E402
    Guards,
    IdleOptimizers,
    check_kinds,
    check_none_dropped,
    check_not_counted,
)
from firstfault.torch.loop.automatic import Automatic  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402


class Count:
    def __init__(self):
        self.count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"]


class WarmUp(Count):
    """A scheduler with no base class, as Megatron's is."""

    def __init__(self, optimizer):
        self.optimizer, self.count = optimizer, 0

    def step(self, increment):
        self.count += increment


class Loader(Count):
    def __iter__(self):
        return iter(range(self.count))


class Sampler(Count, torch.utils.data.Sampler):
    pass


class Wrapper:
    """It is no Optimizer, but holds one's state, as Accelerate's and Megatron's do."""

    def __init__(self, optimizer):
        self.step, self.state_dict = optimizer.step, optimizer.state_dict
        self.load_state_dict = optimizer.load_state_dict


class Lookahead(torch.optim.SGD):
    def __init__(self, optimizer):
        super().__init__(optimizer.param_groups)
        self.inner = optimizer

    def step(self):
        self.inner.step()


@pytest.fixture
def model():
    return torch.nn.Linear(2, 1)


@pytest.fixture
def optimizer(model):
    return torch.optim.SGD(model.parameters(), lr=0.1)


@pytest.fixture
def train(model):
    """Runs three steps as the real loop does, with lines before and after `reduce()`."""

    def run(*tracked, before=int, after=int, manual=False):
        check_kinds(tracked, [])
        state = State(tracked, [])
        automatic = None if manual else Automatic(state)
        guards = Guards(state, Probes(True), automatic, on_gradient=id)
        try:
            guards.begin()
            for number in range(3):
                model.zero_grad()
                guards.watch(state.parameters())
                model(torch.ones(2)).sum().backward()
                before()
                guards.unaveraged.clear()
                if automatic:
                    automatic.note_reduced(ran_backward=True)
                after()
                if automatic:
                    automatic.update(number)
            if automatic:
                automatic.end()
        finally:
            guards.end()

    return run


def chain(optimizer):
    parts = [schedulers.LinearLR(optimizer), schedulers.ExponentialLR(optimizer, 0.5)]
    return [schedulers.SequentialLR(optimizer, parts, [2]), *parts]


@pytest.mark.parametrize(
    ("more", "cause"),
    [
        (lambda o: [o, torch.amp.GradScaler("cpu")], "GradScaler .* manual=True"),
        (lambda o: [o, WarmUp(o)], r"WarmUp\.step.* manual=True"),
        (lambda o: [Wrapper(o)], "a wrapper .* manual=True"),
        (lambda o: [o, schedulers.StepLR(copy.deepcopy(o), 1)], "optimizer that is not tracked"),
        (lambda o: [o, Loader()], "Loader is a source of data.* own="),
        (lambda o: [o, torch.Generator()], "Generator is a source of data"),
        (lambda o: [o, torch.utils.data.RandomSampler(range(3))], "source of data"),
        (lambda o: [o, Sampler()], "Sampler is a source of data"),
        (lambda o: [o, object()], "lacks state_dict"),
    ],
)
def test_what_cannot_be_stepped_or_shared_is_refused(train, model, optimizer, more, cause):
    before = model.weight.clone()
    with pytest.raises(RefusalError, match=cause):
        train(model, *more(optimizer))
    assert torch.equal(model.weight, before)


@pytest.mark.parametrize("manual", [False, True])
def test_a_scheduler_that_is_not_tracked_is_refused(train, model, optimizer, manual):
    schedulers.StepLR(optimizer, 1)
    with pytest.raises(RefusalError, match=r"scheduler .* is not tracked"):
        train(model, optimizer, manual=manual)


def test_a_scheduler_that_is_made_in_a_later_step_is_refused(train, model, optimizer):
    made = []

    def decay_from_the_third_step():
        made.append(schedulers.ConstantLR(optimizer) if len(made) == 2 else None)

    with pytest.raises(RefusalError, match="is not tracked"):
        train(model, optimizer, after=decay_from_the_third_step)


@pytest.mark.parametrize("manual", [False, True])
def test_a_scaler_that_is_not_tracked_is_refused_if_it_scales(train, model, optimizer, manual):
    scaler = torch.amp.GradScaler("cpu")
    with pytest.raises(RefusalError, match="GradScaler"):
        train(model, optimizer, before=lambda: scaler.scale(torch.ones(1)), manual=manual)


def test_a_second_optimizer_that_is_not_tracked_is_refused(train, model, optimizer):
    with pytest.raises(RefusalError, match=r"Adam .* is not tracked"):
        train(model, optimizer, after=torch.optim.Adam([model.bias]).step, manual=True)


class Forgetful(torch.optim.Adam):
    def state_dict(self):
        return super().state_dict() | {"state": {}}


class Distributed(Count):
    """As Megatron's does, it steps an optimizer of other tensors, and saves none of its moments."""

    def __init__(self):
        self.count, self.inner = 0, torch.optim.Adam([shard := torch.ones(2)])
        self.step, shard.grad = self.inner.step, torch.ones(2)


class Copying(torch.optim.Adam):
    def state_dict(self):
        return copy.deepcopy(super().state_dict())


@pytest.mark.parametrize("make", [Forgetful, lambda _: Distributed()])
def test_an_optimizer_whose_state_dict_leaves_out_its_moments_is_refused(train, model, make):
    sound, optimizer = Copying(model.parameters()), make(model.parameters())
    train(model, sound, after=sound.step, manual=True)
    with pytest.raises(RefusalError, match=r"no tracked state_dict\(\) holds the tensors"):
        train(model, optimizer, after=optimizer.step, manual=True)


def test_an_optimizer_that_does_not_load_its_moments_does_not_fit(model):
    source, target = (State([torch.optim.Adam(model.parameters())], []) for _ in range(2))
    model(torch.ones(2)).backward(), source.optimizers[0].step()
    target.optimizers[0].load_state_dict = lambda _: None
    with pytest.raises(ValueError, match="load_state_dict drops tensors"):
        target.load(source.snapshot(Course()))


@pytest.mark.filterwarnings("ignore:Detected call")
@pytest.mark.parametrize("stepped", ["optimizer", "scheduler", "scheduler in a hook"])
def test_what_an_automatic_loop_steps_too_is_refused(train, model, optimizer, stepped):
    scheduler = schedulers.ChainedScheduler([schedulers.StepLR(optimizer, 1)])
    if stepped == "scheduler in a hook":
        optimizer.register_step_post_hook(lambda *_: scheduler.step())
    after = {"optimizer": optimizer.step, "scheduler": scheduler.step}.get(stepped, int)
    with pytest.raises(RefusalError, match="and so does the script"):
        train(model, optimizer, scheduler, after=after)


def test_a_step_on_a_gradient_that_was_not_averaged_is_refused(train, model, optimizer):
    def late_pass():
        model(torch.ones(2)).backward()

    for lines in ({"before": optimizer.step, "manual": True}, {"after": late_pass}):
        with pytest.raises(RefusalError, match="this replica's gradient alone"):
            train(model, optimizer, **lines)


def test_a_loop_that_drops_every_gradient_is_refused(train, model, optimizer):
    with pytest.raises(RefusalError, match="zero_grad"):
        train(model, optimizer, after=optimizer.zero_grad)


def test_a_loop_may_drop_its_first_gradients_once_it_has_seen_their_mean(model, optimizer):
    automatic = Automatic(State([model, optimizer], []))
    for number in range(6):
        model(torch.ones(2)).sum().backward()
        automatic.note_reduced(ran_backward=True)
        if number < 5:
            optimizer.zero_grad()
        automatic.update(number)
    automatic.end()
    assert model.bias.grad == 1


def test_a_scheduler_that_the_script_steps_between_automatic_loops_is_refused(model, optimizer):
    scheduler = schedulers.StepLR(optimizer, 1)
    automatic = Automatic(State([model, optimizer, scheduler], []))
    automatic.update(0)
    automatic.check_not_stepped_since()
    scheduler.step()
    with pytest.raises(RefusalError, match="between two loops"):
        automatic.check_not_stepped_since()


@pytest.mark.parametrize("counts", [True, False])
def test_a_scaler_that_unscales_before_the_average_sees_a_twins_overflow(model, optimizer, counts):
    scaler, before = torch.amp.GradScaler("cpu"), model.bias.item()
    guards = Guards(State([model, optimizer, scaler], []), Probes(True), None, on_gradient=id)
    guards.begin()
    try:
        for _ in range(1 if counts else 2):  # the first of two attempts is dropped
            guards.watch(list(model.parameters()))
            scaler.scale(model(torch.ones(2)).sum()).backward()
            scaler.unscale_(optimizer)
        guards.unaveraged.clear()
        model.bias.grad.fill_(float("inf"))
        guards.close_passes(counts=True)
        scaler.step(optimizer)
    finally:
        guards.end()
    assert model.bias.item() == before


def test_clipping_is_seen_in_bfloat16_though_twins_norms_are_close():
    def change(seed, factor):
        weight, probes = torch.zeros(999, dtype=torch.bfloat16, requires_grad=True), Probes(True)
        probes.choose([weight])
        weight.grad = torch.randn(999, generator=torch.Generator().manual_seed(seed)).bfloat16()
        probes.note(weight)
        weight.grad.mul_(factor).div_(3).mul_(0.7)
        return probes.change()

    assert shows_clipping([change(0, 0.01), change(1, 0.0104)])
    assert not shows_clipping([change(seed, 0.01) for seed in range(500)])


@pytest.mark.parametrize("value", ["nan", "inf", "-inf"])
@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.complex64])
def test_a_gradient_that_is_not_finite_is_refused(dtype, value):
    weights = torch.nn.ParameterList([torch.zeros(1000, dtype=dtype)])
    automatic = Automatic(State([weights, torch.optim.SGD(weights, lr=0)], []))
    weights[0].grad = torch.full([1000], 60_000.0, dtype=dtype)
    automatic.update(6)
    weights[0].grad[500] = float(value)
    with pytest.raises(RefusalError, match="step 7 is not finite"):
        automatic.update(7)


def test_the_sound_neighbours_of_those_loops_train(train, model, optimizer):
    warm_up, schedules, steps = WarmUp(optimizer), chain(optimizer), []
    optimizer.register_step_post_hook(lambda *_: steps.append(warm_up.step(2)))
    idle_scaler = torch.amp.GradScaler("cpu", enabled=False)
    probe = torch.optim.Adam(torch.nn.Linear(1, 1).parameters())
    tracked = optimizer, optimizer, Lookahead(optimizer), *schedules, warm_up, Count(), idle_scaler
    train(model, *tracked, after=probe.step)
    assert (len(steps), warm_up.count, schedules[0].last_epoch) == (3, 6, 3)


def test_a_manual_loop_may_step_a_wrapper_and_a_scaler(train, model):
    wrapper, scaler = Wrapper(torch.optim.Adam(model.parameters())), torch.amp.GradScaler("cpu")
    scale = lambda: scaler.scale(torch.ones(1))  # noqa: E731
    train(model, wrapper, scaler, before=scale, after=wrapper.step, manual=True)
    assert wrapper.state_dict()["state"][0]["step"] == 3


def each_gradient(change):
    return lambda parameters: [change(each.grad.data, each.data) for each in parameters]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("change", "is_clipping"),
    [
        (lambda parameters: torch.nn.utils.clip_grad_norm_(parameters, 0.1), True),
        (lambda parameters: torch.nn.utils.clip_grad_value_(parameters, 0.1), True),
        (each_gradient(lambda gradient, _: gradient.div_(gradient.norm())), True),
        (lambda parameters: torch.nn.utils.clip_grad_norm_(parameters, 1e9), False),
        (each_gradient(lambda gradient, _: gradient.div_(3)), False),
        (each_gradient(lambda gradient, weight: gradient.add_(weight, alpha=0.01)), False),
        (each_gradient(lambda gradient, _: gradient.add_(torch.randn_like(gradient))), False),
        (each_gradient(lambda gradient, _: gradient[::2].zero_()), False),
    ],
)
def test_clipping_before_the_average_is_told_from_linear_changes(dtype, change, is_clipping):
    changes = []
    for replica in range(2):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 1)).to(dtype)
        probes, parameters = Probes(trusts_small_tensors=True), list(model.parameters())
        probes.choose(parameters)
        torch.manual_seed(replica)
        (model(torch.randn(4, 8, dtype=dtype)) + 3 * replica).square().sum().backward()
        for each in parameters:
            probes.note(each)
        change(parameters)
        changes.append(probes.change())
    assert shows_clipping(changes) == is_clipping


def test_a_second_call_of_track_may_add_to_the_first_and_may_leave_nothing_out():
    model, counts = torch.nn.Linear(1, 1), object()
    check_none_dropped([model], [torch.nn.Sequential(model), counts])
    with pytest.raises(RefusalError, match="leaves out the Linear"):
        check_none_dropped([model], [counts])


def test_scaling_some_rows_is_no_clipping_though_each_twin_has_read_only_one_kind():
    def change(row):
        table, probes = torch.nn.Embedding(4, 8), Probes(trusts_small_tensors=True)
        probes.choose([table.weight])
        table(torch.tensor(row)).square().sum().backward()
        probes.note(table.weight)
        table.weight.grad[:2] *= 0.1
        return probes.change()

    assert not shows_clipping([change(0), change(3)])


def by_unit(gradient):
    gradient *= (1 / gradient.norm(dim=1, keepdim=True)).clamp(max=1)


@pytest.mark.parametrize(
    ("change", "is_clipping"),
    [
        (lambda gradient: gradient.clamp_(-1, 1), True),
        (by_unit, True),
        (lambda gradient: gradient[:6].mul_(0.1), False),
        (lambda gradient: gradient.sub_(gradient.mean(1, keepdim=True)), False),
    ],
)
def test_clipping_is_seen_though_it_bites_only_a_few_rows(change, is_clipping):
    def of(replica):
        weight, probes = torch.zeros(1000, 32, requires_grad=True), Probes(True)
        probes.choose([weight])
        weight.grad = torch.randn(1000, 32, generator=torch.Generator().manual_seed(replica)) / 100
        weight.grad[5:7] *= 200 * (1 + replica)
        probes.note(weight)
        change(weight.grad)
        return probes.change()

    assert shows_clipping([of(0), of(1)]) == is_clipping


def test_an_optimizer_of_something_else_is_not_kept_and_a_second_scaler_must_be_tracked_too():
    model, scalers = torch.nn.Linear(1, 1), [torch.amp.GradScaler("cpu") for _ in range(2)]
    guards = Guards(State([model, scalers[0]], []), Probes(True), None, on_gradient=id)
    guards.begin()
    try:
        (inner := torch.optim.SGD([torch.zeros(1, requires_grad=True)])).step()
        inner = weakref.ref(inner)
        gc.collect()
        assert inner() is None
        scalers[0].scale(torch.ones(1))
        with pytest.raises(RefusalError, match="GradScaler trains the model but is not tracked"):
            scalers[1].scale(torch.ones(1))
    finally:
        guards.end()


def test_an_automatic_loop_finds_an_optimizer_that_nothing_would_step():
    model = torch.nn.Linear(1, 1)
    tracked, tried, left_out = (torch.optim.SGD([p]) for p in (model.weight, *model.parameters()))
    idle = IdleOptimizers()
    with pytest.raises(RefusalError, match="SGD is not tracked"):
        idle.check(State([model, tracked], []))
    idle.check(state := State([model, tracked, left_out], []))
    tried = torch.optim.Adam(tried.param_groups[0]["params"])
    with pytest.raises(RefusalError, match="Adam is not tracked"):
        idle.check(state)


def test_one_tracked_scheduler_does_not_answer_for_another_optimizers():
    optimizers = [torch.optim.SGD([each]) for each in torch.nn.Linear(1, 1).parameters()]
    schedulers = [torch.optim.lr_scheduler.StepLR(each, 1) for each in optimizers]
    with pytest.raises(RefusalError, match="the scheduler of SGD"):
        Guards(State([*optimizers, schedulers[0]], []), Probes(True), None, id).begin()


@pytest.mark.parametrize("wrap", [enumerate, lambda phases: zip("ab", phases, strict=True)])
def test_phases_that_are_counted_from_outside_are_refused(wrap):
    check_not_counted(phases := (each for each in range(2)))
    wrapped = wrap(phases)
    with pytest.raises(RefusalError, match=rf"write job.phases\({type(wrapped).__name__}"):
        check_not_counted(phases)


def test_a_division_of_64_bit_gradients_is_not_taken_for_clipping():
    generator, changes = torch.Generator().manual_seed(0), []
    parameter = torch.zeros(64, dtype=torch.double, requires_grad=True)
    for _ in range(500):
        (probes := Probes(trusts_small_tensors=True)).choose([parameter])
        parameter.grad = 1 + torch.rand(64, dtype=torch.double, generator=generator)
        probes.note(parameter)
        parameter.grad /= 3
        changes.append(probes.change())
    assert not shows_clipping(sorted(changes, key=lambda each: each.factors[0]))


@pytest.mark.parametrize("limit", [0.1, 1000])
@pytest.mark.parametrize("clip", [torch.nn.utils.clip_grad_norm_, torch.nn.utils.clip_grad_value_])
def test_clipping_that_bites_is_seen_though_the_script_has_set_the_gradient(clip, limit):
    model, changes = torch.nn.Linear(8, 1), []
    for scale in (1, 2):
        (guards := Guards(State([model], []), probes := Probes(True), None, id)).begin()
        guards.watch([model.weight])
        model.weight.grad = scale * torch.arange(8.0)[None]
        clip(model.parameters(), limit)
        guards.end()
        changes.append(probes.change())
    assert shows_clipping(changes) == (limit < 1)
