"""A restart's first update is held against its record only if as many batches counted."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks.updates import Update, Updates  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402


def test_an_update_that_goes_by_the_number_of_members_is_not_refused_with_fewer():
    kept, said = {}, []
    for members in (3, 2):
        state = State([model := torch.nn.Linear(1, 1, bias=False)], [])
        updates = Updates(kept.__setitem__, said.append, speaks=True)
        updates.expected, model.weight.grad = Update.decode(kept.get(10)), torch.ones(1, 1)
        update = Update(loop=1, step=10, randomness=dict.fromkeys(range(members), b"r"), shared={})
        updates.reduced(state, [model.weight], update, is_saved=True)
        model.weight.data -= members
        updates.applied(state), updates.at_top(state)
    assert said == ["the update of step 10 is unchecked, since its mean is another"]
