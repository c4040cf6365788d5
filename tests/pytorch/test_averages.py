"""An average of the weights is refused if it is untracked, and nothing like one is."""

import copy
import gc
from collections import deque

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import Counts, RefusalError  # noqa: E402
from firstfault.torch.checks.averages import UntrackedAverages  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402


class Kept:
    def __init__(self, weight, form=lambda each: each):
        self.first, self.value, self.form = weight.clone(), weight.clone(), form
        self.history = deque(maxlen=3)

    def state_dict(self):
        return {"value": self.form(self.value)}

    def load_state_dict(self, state):
        self.value = torch.as_tensor(state["value"])


def train(update, tracked=lambda kept: [], noise=1.0, rates=(0.1,) * 8):
    gc.collect()  # the check searches the heap, where earlier tests have left like tensors
    torch.manual_seed(0)
    model = torch.nn.Linear(8, 11)
    kept, optimizer = Kept(model.weight.detach()), torch.optim.SGD(model.parameters(), 1, 0.9)
    also = tracked(kept)
    check = UntrackedAverages(State([model, optimizer, *also], []))
    for step, optimizer.param_groups[0]["lr"] in enumerate(rates):
        check.at_top(step)
        model(1 + noise * torch.randn(8)).sum().backward()
        optimizer.step(), optimizer.zero_grad()
        update(kept, model.weight.detach())


def in_place(kept, weight):
    kept.value.lerp_(weight, 0.001)


def anew(kept, weight):
    kept.value = 0.9 * kept.value + 0.1 * weight


@pytest.mark.parametrize("rates", [(0.1,) * 8, [0.01 * step for step in range(8)]])
@pytest.mark.parametrize("update", [in_place, anew])
def test_an_untracked_average_is_refused(update, rates):
    with pytest.raises(RefusalError, match=r"shape \(11, 8\) is a running average"):
        train(update, rates=rates)


def slowly(kept, weight):
    kept.value.mul_(0.9999).add_(weight, alpha=0.0001)


TOO_SLOW = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it only rounds")


@pytest.mark.parametrize("rate", [1e-5, pytest.param(1e-7, marks=TOO_SLOW)])
def test_so_is_one_that_moves_little_more_than_it_rounds(rate):
    with pytest.raises(RefusalError, match="is a running average"):
        train(slowly, rates=(rate,) * 8)


@pytest.mark.parametrize("move", [in_place, anew])
def test_so_is_one_whose_earlier_values_are_kept(move):
    def update(kept, weight):
        kept.history.append(kept.value.clone())
        move(kept, weight)

    with pytest.raises(RefusalError, match="is a running average"):
        train(update)


@pytest.mark.parametrize("form", ["detach", "clone", "half", "flatten", "numpy", "tolist"])
def test_one_that_is_tracked_in_any_form_is_not(form):
    def tracked(kept):
        kept.form = getattr(torch.Tensor, form)
        return [kept]

    train(in_place, tracked)
    train(in_place, lambda kept: [Counts(average=kept.value)])


@pytest.mark.parametrize("is_stale", [False, True])
def test_nor_is_a_copy_of_a_tracked_one(is_stale):
    def tracked(kept):
        (module := torch.nn.Module()).register_buffer("average", kept.value)
        return [module]

    def update(kept, weight):
        before = kept.value.clone()
        in_place(kept, weight)
        kept.first = before if is_stale else kept.value.double() * (1 + 1e-12)

    train(update, tracked)


def test_a_tensor_that_lies_still_is_not_taken_for_that_copys_past():
    def tracked(kept):
        (module := torch.nn.Module()).register_buffer("average", kept.value)
        return [module]

    def keep(kept, weight):
        in_place(kept, weight)
        left.append(kept.value.clone())

    def update(kept, weight):
        in_place(kept, weight)
        kept.first = kept.value.double() * (1 + 1e-12)

    left = []
    train(keep, tracked)
    train(update, tracked)


@pytest.mark.parametrize("noise", [0, 0.1, 0.3, 1])
@pytest.mark.parametrize(
    "update",
    [
        lambda kept, weight: kept.value.copy_(weight),
        lambda kept, weight: kept.history.append(copy.deepcopy(weight)),
        lambda kept, weight: kept.history.append(weight.bfloat16()),
        lambda kept, weight: kept.value.copy_(0.5 * (kept.first + weight)),
        lambda kept, weight: kept.history.append(0.5 * (kept.first + weight)),
        lambda kept, weight: kept.value.copy_(weight - kept.first),
    ],
)
def test_nor_is_what_follows_from_the_latest_weights(update, noise):
    train(update, noise=noise)


@pytest.mark.parametrize("rate", [1e-8, 1e-5])
@pytest.mark.parametrize(
    "update",
    [
        lambda kept, weight: kept.history.append(weight.clone()),
        lambda kept, weight: kept.value.mul_(1 + 1e-3).div_(1 + 1e-3),
        lambda kept, weight: kept.value.copy_(0.999 * kept.first + 0.001 * weight),
    ],
)
def test_nor_is_what_only_rounds(update, rate):
    train(update, rates=(rate,) * 8)
