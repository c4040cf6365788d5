"""The remembered walk of a model gives what PyTorch's gives, however the script edits the model."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from firstfault.torch.state.submodules import Submodules  # noqa: E402


class Backwards(nn.Sequential):
    def parameters(self):
        return reversed(list(super().parameters()))


EDITS = {
    "a new layer": lambda model: model[1].append(nn.Linear(2, 2)),
    "a lost one": lambda model: model[1].__delitem__(0),
    "another in its place": lambda model: model[1].__setitem__(0, nn.Linear(2, 2)),
    "another weight": lambda model: setattr(model[0], "weight", nn.Parameter(torch.ones(2, 2))),
    "no bias": lambda model: setattr(model[0], "bias", None),
    "a parametrization": lambda model: nn.utils.parametrizations.weight_norm(model[0]),
}


@pytest.mark.parametrize("kind", [nn.Sequential, Backwards])
@pytest.mark.parametrize("edit", EDITS)
def test_it_follows_each_edit(kind, edit):
    model = kind(nn.Linear(2, 2), nn.ModuleList([nn.Linear(2, 2), nn.BatchNorm1d(2)]))
    walked = Submodules(model)
    EDITS[edit](model)
    assert list(map(id, walked.parameters())) == list(map(id, model.parameters()))
    assert walked.named() == dict(model.named_modules())
