"""Loops that would train wrongly are refused, and their sound neighbours are not."""

import copy

import pytest

torch = pytest.importorskip("torch")

from torch.optim import lr_scheduler as schedulers  # noqa: E402

from firstfault.torch import RefusalError  # noqa: E402
from firstfault.torch.guards import check_finite  # noqa: E402
from firstfault.torch.state import State, Update  # noqa: E402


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


class Facade(torch.optim.Optimizer):
    """It only passes for an optimizer, as Accelerate's does."""

    def __init__(self, optimizer):
        self.optimizer = optimizer


class Lookahead(torch.optim.SGD):
    def __init__(self, optimizer):
        super().__init__(optimizer.param_groups)
        self.inner = optimizer


@pytest.fixture
def model():
    return torch.nn.Linear(2, 1)


@pytest.fixture
def optimizer(model):
    return torch.optim.SGD(model.parameters(), lr=0.1)


@pytest.fixture
def train(model):
    """Runs three steps as the real loop does, with `body` at the end of each block."""
    states = []

    def run(*tracked, body=lambda: None):
        states.append(state := State(tracked))
        state.guards.check_before_the_loop()
        for _ in range(3):
            state.begin()
            model(torch.ones(2)).sum().backward()
            body()
            state.guards.check_before_the_update()
            state.apply(Update(state.gradients(), state.next_batches(1)))
        return state

    yield run
    for state in states:
        state.guards.remove()


def chain(optimizer):
    parts = [schedulers.LinearLR(optimizer), schedulers.ExponentialLR(optimizer, 0.5)]
    return [schedulers.SequentialLR(optimizer, parts, [2]), *parts]


@pytest.mark.parametrize(
    ("more", "cause"),
    [
        (lambda o: [o, torch.amp.GradScaler("cpu")], "GradScaler"),
        (lambda o: [o, WarmUp(o)], "WarmUp has a step"),
        (lambda o: [WarmUp(o)], "not a wrapper"),
        (lambda o: [Facade(o)], "Facade is a wrapper"),
        (lambda o: [o, Lookahead(o)], "stepped twice"),
        (lambda o: [o, o], "stepped twice"),
        (lambda o: [o, *chain(o)], "stepped twice"),
        (lambda o: [o, schedulers.StepLR(copy.deepcopy(o), 1)], "optimizer that is not tracked"),
        (lambda o: [copy.deepcopy(o)], "in no tracked module"),
        (lambda o: [o, Loader()], "Loader is a source of data"),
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


@pytest.mark.parametrize("make", [WarmUp, lambda optimizer: schedulers.StepLR(optimizer, 1)])
def test_a_scheduler_that_is_not_tracked_is_refused(train, model, optimizer, make):
    _scheduler = make(optimizer)
    with pytest.raises(RefusalError, match="is not tracked"):
        train(model, optimizer)


def test_a_scheduler_that_is_made_in_a_later_step_is_refused(train, model, optimizer):
    made = []

    def decay_from_the_third_step():
        made.append(schedulers.ConstantLR(optimizer) if len(made) == 2 else None)

    with pytest.raises(RefusalError, match="is not tracked"):
        train(model, optimizer, body=decay_from_the_third_step)


def test_a_loop_may_set_its_own_learning_rate(train, model, optimizer):
    def halve():
        optimizer.param_groups[0]["lr"] /= 2

    assert train(model, optimizer, body=halve).batches == 3


def test_a_scaler_that_is_not_tracked_is_refused_if_it_scales(train, model, optimizer):
    scaler = torch.amp.GradScaler("cpu")
    with pytest.raises(RefusalError, match="GradScaler"):
        train(model, optimizer, body=lambda: scaler.scale(torch.ones(1)))
    scaler._scale = None  # the error's traceback keeps it alive into other tests


def test_a_scheduler_that_the_loop_steps_too_is_refused(train, model, optimizer):
    scheduler = schedulers.ChainedScheduler([schedulers.StepLR(optimizer, 1)])
    with pytest.raises(RefusalError, match=r"do not call StepLR\.step"), pytest.warns():
        train(model, optimizer, scheduler, body=scheduler.step)


def test_a_scheduler_that_a_hook_steps_too_is_refused(train, model, optimizer):
    scheduler = schedulers.StepLR(optimizer, 1)
    optimizer.register_step_post_hook(lambda *_: scheduler.step())
    with pytest.raises(RefusalError, match=r"do not call StepLR\.step"):
        train(model, optimizer, scheduler)


def test_a_hook_does_not_excuse_a_scheduler_that_it_leaves_unstepped(train, model, optimizer):
    optimizer.register_step_post_hook(lambda *_: None)
    with pytest.raises(RefusalError, match="WarmUp has a step"):
        train(model, optimizer, WarmUp(optimizer))


def test_a_second_optimizer_that_is_not_tracked_is_refused(train, model, optimizer):
    with pytest.raises(RefusalError, match="this replica's gradient alone"):
        train(model, optimizer, body=torch.optim.Adam([model.bias]).step)


def test_a_loop_that_drops_every_gradient_is_refused(train, model, optimizer):
    with pytest.raises(RefusalError, match="zero_grad"):
        train(model, optimizer, body=optimizer.zero_grad)


def test_a_backward_pass_after_the_averaging_is_refused(train, model, optimizer):
    train(model, optimizer).guards.reduced = True
    with pytest.raises(RefusalError, match=r"after step\.reduce"):
        model(torch.ones(2)).backward()


@pytest.mark.parametrize("value", ["nan", "inf", "-inf"])
@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.complex64])
def test_a_gradient_that_is_not_finite_is_refused(dtype, value):
    gradient = torch.full([1000], 60_000.0, dtype=dtype)
    check_finite([gradient], 7)
    gradient[500] = float(value)
    with pytest.raises(RefusalError, match="step 7 is not finite"):
        check_finite([gradient], 7)


def test_the_sound_neighbours_of_those_loops_train(train, model, optimizer):
    class Trainer(WarmUp):
        def __init__(self):
            self.model, self.optimizer = model, optimizer

    _trainer, warm_up, count, (schedule, *_) = (
        Trainer(),
        WarmUp(optimizer),
        Count(),
        chain(optimizer),
    )
    optimizer.register_step_post_hook(lambda *_: warm_up.step(2))
    idle_scaler = torch.amp.GradScaler("cpu", enabled=False)
    probe = torch.optim.SGD(torch.nn.Linear(1, 1).parameters())
    train(model, optimizer, schedule, warm_up, count, idle_scaler, body=probe.step)
    assert (warm_up.count, schedule.last_epoch) == (6, 3)
