"""A kept walk gives what PyTorch's own would, whatever the script has done since."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402
from torch.nn.utils import parametrize, prune  # noqa: E402

from firstfault.torch.state.tracked import State  # noqa: E402
from firstfault.torch.state.walks import Walk  # noqa: E402


def build():
    inner = nn.Sequential(nn.Linear(2, 2, bias=False), nn.BatchNorm1d(2))
    return nn.Sequential(inner, nn.Sequential(nn.Linear(2, 2)), nn.Sequential())


def new():
    return nn.Parameter(torch.ones(2, 2))


def move_to_a_sibling(model):
    """All children are then still listed in one order, and under the same names."""
    model[2].add_module("0", model[1]._modules.pop("0"))


def rename(model):
    model[0]._modules["norm"] = model[0]._modules.pop("1")


def list_its_own(model):
    model.parameters = lambda: iter([model[0][0].weight])


class Hiding(nn.Sequential):
    hides = False

    def named_modules(self, *args, **options):
        return iter(()) if self.hides else super().named_modules(*args, **options)


CHANGES = {
    "a parameter is added": lambda m: setattr(m[2], "extra", new()),
    "one is given past every hook": lambda m: m[0][0]._parameters.update(weight=new()),
    "an absent one is given": lambda m: setattr(m[0][0], "bias", new()),
    "one is deleted": lambda m: delattr(m[1][0], "bias"),
    "two are tied": lambda m: setattr(m[1][0], "weight", m[0][0].weight),
    "the dict is replaced": lambda m: vars(m[1][0]).update(_parameters={"weight": new()}),
    "a leaf gains a child": lambda m: m[1][0].add_module("low", nn.BatchNorm1d(2)),
    "a module is replaced": lambda m: m[0]._modules.update({"1": nn.BatchNorm1d(2)}),
    "one is set to None": lambda m: setattr(m[0], "1", None),
    "one is deleted from a list": lambda m: m.pop(0),
    "one is shared": lambda m: m[2].append(m[0]),
    "one is moved": move_to_a_sibling,
    "one is renamed": rename,
    "one is scripted": lambda m: m[2].append(torch.jit.script(nn.BatchNorm1d(2))),
    "a buffer is added": lambda m: m[1][0].register_buffer("count", torch.zeros(1)),
    "pruning": lambda m: prune.identity(m[1][0], "weight"),
    "a parametrization": lambda m: parametrize.register_parametrization(m[1][0], "bias", nn.Tanh()),
    "a load that assigns": lambda m: m.load_state_dict(build().state_dict(), assign=True),
    "the root lists its own": list_its_own,
}


def assert_as_pytorch(walk, model):
    parameters = [id(each) for each in dict.fromkeys(walk.parameters()) if each is not None]
    assert parameters == list(map(id, model.parameters()))
    assert list(walk.modules()) == list(model.modules())
    assert walk.of_kind(nn.Linear) == [m for m in model.modules() if isinstance(m, nn.Linear)]
    named = [(f"0.{name}", each) for name, each in model.named_modules() if len(each._buffers)]
    assert [(name, path[-1]) for name, path in walk.with_buffers()] == named


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize("change", CHANGES)
def test_a_walk_follows_a_change(change):
    walk = Walk([model := build()])
    assert_as_pytorch(walk, model)
    CHANGES[change](model)
    assert_as_pytorch(walk, model)
    model[-1].register_buffer("late", torch.zeros(1))
    assert_as_pytorch(walk, model)


def test_a_module_that_lists_its_parts_in_its_own_way_is_asked_each_time():
    walk = Walk([model := build().append(Hiding(nn.Linear(2, 2)))])
    assert_as_pytorch(walk, model)
    model[-1].hides = True
    assert_as_pytorch(walk, model)


def test_a_state_sees_a_parameter_that_only_an_optimizer_gains():
    model = build()
    state = State([model, optimizer := torch.optim.SGD(model.parameters())], [])
    state.parameters().clear()  # which is the caller's own list
    optimizer.param_groups[0]["params"].append(extra := new())
    assert list(map(id, state.parameters())) == list(map(id, [*model.parameters(), extra]))


def test_a_model_that_stays_as_it_is_is_walked_once(monkeypatch):
    walked, plain = [], nn.Module.named_modules
    monkeypatch.setattr(
        nn.Module, "named_modules", lambda self, *a, **k: walked.append(1) or plain(self, *a, **k)
    )
    state = State([model := build(), torch.optim.SGD(model.parameters())], [])
    walked.clear()
    state.mark()
    state.note_early_changes()
    assert state.parameters() and state.buffers() and not state.devices()
    assert not walked
