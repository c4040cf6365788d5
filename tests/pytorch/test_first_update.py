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


@pytest.mark.parametrize("rate", [1e-3, 1.1e-3])
def test_gradients_that_are_only_rounding_excuse_their_own_elements_and_no_others(rate):
    kept, said = {}, []

    def run(seed, rate):
        model = torch.nn.ParameterList([torch.zeros(90), torch.zeros(90)])
        state, optimizer = State([model], []), torch.optim.Adam(model, rate)
        updates = Updates(kept.__setitem__, said.append, speaks=True)
        updates.expected, updates.may_differ = Update.decode(kept.get(10)), True
        model[0].grad, model[1].grad = torch.ones(90), torch.ones(90)
        model[1].grad[:30].normal_(0, 1e-7, generator=torch.Generator().manual_seed(seed))
        updates.reduced(state, [*model], Update(loop=1, step=10, randomness={}, shared={}), True)
        optimizer.step()
        updates.applied(state), updates.at_top(state)

    run(0, 1e-3), run(1, rate)
    assert ("gives the same update" if rate == 1e-3 else "moves the weights otherwise") in said[0]
