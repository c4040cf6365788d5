"""A step's gradient does not depend on how its batches are divided, whatever the script does.

Seeds draw the scripts and the divisions. Replicas run in turn in one process, through the real
steps and hooks, and the test stands in for their vote and their sum.
"""

import random
from types import SimpleNamespace
from typing import NamedTuple

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks.clipping import Probes  # noqa: E402
from firstfault.torch.checks.guards import Guards  # noqa: E402
from firstfault.torch.loop.step import Step  # noqa: E402
from firstfault.torch.loop.work import Round, Work  # noqa: E402
from firstfault.torch.refusal import RefusalError  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402

N, STEPS = 6, 4
POSITION = SimpleNamespace(operations=int, count_afresh=int, begin_batches=int)


def each(change):
    return lambda model: [change(p) for p in model.parameters() if p.grad is not None]


def first(change):
    return lambda model: model[0].weight.grad is not None and change(model[0].weight.grad)


def nothing(_):
    pass


CLEARS = {
    "to none": each(lambda p: setattr(p, "grad", None)),
    "in place": each(lambda p: p.grad.zero_()),
    "through data": each(lambda p: p.grad.data.zero_()),
    "by new zeros": each(lambda p: setattr(p, "grad", torch.zeros_like(p))),
}
TOPS = CLEARS | {
    "decays": each(lambda p: p.grad.mul_(0.5)),
    "sets": lambda model: setattr(model[2].bias, "grad", model[2].bias.detach() * 0.1),
}
EDITS = {
    "scales": first(lambda g: g.mul_(0.1)),
    "scales through data": first(lambda g: g.data.mul_(2)),
    "masks": first(lambda g: g[1].zero_()),
    "clamps": each(lambda p: p.grad.clamp_(-0.05, 0.05)),
    "drops": CLEARS["to none"],
}


class Script(NamedTuple):
    top: str  # of a round
    before: str  # each pass
    after: str
    edited: tuple[int, ...]  # the places of the batches after which it edits
    hook: bool
    passes: str
    told: str  # how it learns where a round ends
    update: str

    @classmethod
    def draw(cls, draws):
        def some(names, nones=1):
            return draws.choice([*names, *[""] * nones * len(names)])

        return cls(
            some(TOPS), some(CLEARS, 2), some(EDITS),
            draws.choice([tuple(range(N)), (draws.randrange(N),)]), draws.random() < 0.2,
            draws.choice(["one", "one", "two", "by hand"]), some(["len"]),
            draws.choice(["clears", "keeps", "every other step"]),
        )  # fmt: skip

    def build(self):
        torch.manual_seed(0)
        layers = torch.nn.Linear(3, 4), torch.nn.Tanh(), torch.nn.Linear(4, 1)
        model = torch.nn.Sequential(*layers).double()
        if self.hook:
            model[2].weight.register_post_accumulate_grad_hook(lambda p: nothing(p.grad.div_(3)))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def train(self, model, batch):
        CLEARS.get(self.before, nothing)(model)
        x = torch.randn(4, 3, dtype=torch.float64, generator=torch.Generator().manual_seed(batch))
        for part in x.chunk(1 + (self.passes == "two")):
            loss = (model(part) - part[:, :1]).square().sum()
            if self.passes != "by hand":
                loss.backward()
                continue
            found = torch.autograd.grad(loss, [*model.parameters()])
            for p, gradient in zip(model.parameters(), found, strict=True):
                p.grad = gradient if p.grad is None else p.grad.add_(gradient)
        if batch % N in self.edited:
            EDITS.get(self.after, nothing)(model)

    def end(self, optimizer, number):
        """Returns whether it has stepped."""
        if self.update == "every other step" and not number % 2:
            return False
        optimizer.step()
        if self.update != "keeps":
            optimizer.zero_grad()
        return True


def gradients(model):
    return [torch.zeros_like(p) if p.grad is None else p.grad.clone() for p in model.parameters()]


def put(model, values):
    for p, value in zip(model.parameters(), values, strict=True):
        p.grad = value


def plainly(script):
    """Each batch by itself. Their mean is added to what the script has not cleared."""
    model, optimizer = script.build()
    for number in range(STEPS):
        TOPS.get(script.top, nothing)(model)
        total = [value * (not script.before) for value in gradients(model)]
        for batch in range(number * N, number * N + N):
            model.zero_grad()
            script.train(model, batch)
            total = [t + g / N for t, g in zip(total, gradients(model), strict=True)]
        put(model, total)
        script.end(optimizer, number)
    return list(model.parameters())


class Replica:
    def __init__(self, script):
        self.script, (self.model, self.optimizer) = script, script.build()
        self.state = State([self.model, self.optimizer], [])
        guards = Guards(self.state, Probes(True), None, lambda p: self.work.after_hooks(p))
        guards.around_adding = (
            lambda p, _: self.work.before_backward(p),
            lambda p: self.work.after_backward(p),
        )
        guards.watch(self.state.parameters())

    def attempt(self, rounds):
        self.work = work = Work(rounds or [Round(())], 0, self.state, POSITION, dict)

        def reduce(step, *_):
            work.add_up_rounds()
            step.reduced = True

        for batches in Step(0, 0, {}, int, reduce, int, work).rounds():
            TOPS.get(self.script.top, nothing)(self.model)
            if self.script.told:
                len(batches)
            for batch in batches:
                self.script.train(self.model, batch)
        return work


def divided(script, draws):
    """Returns each replica's weights, and whether rounds were split."""
    replicas, is_split = [Replica(script) for _ in range(draws.randint(1, 4))], False
    number = 0
    while number < STEPS:
        dealt = [[[], []] for _ in replicas]
        for batch in draws.sample(range(number * N, number * N + N), N):
            draws.choice(dealt)[draws.random() < 0.3].append(batch)
        works, at_top = [], [p.grad for p in replicas[0].model.parameters()]
        at_top = [value if value is None else value.clone() for value in at_top]
        for replica, share in zip(replicas, dealt, strict=True):
            rounds = [Round(tuple(some)) for some in share if some]
            rounds = [part for r in rounds for part in r.split()] if is_split else rounds
            works.append(replica.attempt(rounds))
        if any(work.is_spoiled for work in works):
            assert not is_split
            is_split = True
            for replica in replicas:
                put(replica.model, [value if value is None else value.clone() for value in at_top])
            continue
        columns = list(zip(*(gradients(replica.model) for replica in replicas), strict=True))
        for replica, work in zip(replicas, works, strict=True):
            put(replica.model, [sum(column) / N for column in columns])
            work.add_carried(at for one in works for at in one.kept)
            has_stepped = script.end(replica.optimizer, number)
            replica.state.unapplied = set() if has_stepped else set(replica.model.parameters())
        number += 1
    return [list(replica.model.parameters()) for replica in replicas], is_split


@pytest.mark.parametrize("first_seed", range(0, 200, 100))
def test_every_division_gives_what_plain_pytorch_does(first_seed):
    for seed in range(first_seed, first_seed + 100):
        script = Script.draw(draws := random.Random(seed))
        wanted = plainly(script)
        for _ in range(3):
            try:
                found, is_split = divided(script, draws)
            except RefusalError:
                is_left = script.update != "clears" and script.top not in CLEARS
                assert script.passes == "by hand" and (is_left or script.top == "sets"), script
                continue
            for weights in found:
                torch.testing.assert_close(weights, wanted, rtol=0, atol=1e-12, msg=str(script))
            only_adds = not (script.before or script.after or script.hook)
            assert not (is_split and only_adds and script.passes != "by hand"), script


def one_ahead(batches):
    now = next(batches, None)
    while now is not None:
        later = next(batches, None)
        yield now
        now = later


@pytest.mark.parametrize("read", [list, one_ahead, iter])
@pytest.mark.parametrize("draws", [True, False])
def test_passes_that_draw_after_reading_ahead_are_seen_and_then_draw_as_their_batches(read, draws):
    replica = Replica(Script("", "", "", (), False, "one", "", "clears"))

    def attempt(rounds, read):
        replica.work, drawn = Work(rounds, 0, replica.state, POSITION, dict), {}
        before = torch.get_rng_state()
        step = Step(0, 0, {}, int, lambda it, *_: setattr(it, "reduced", True), int, replica.work)
        for batches in step.rounds():
            for batch in read(iter(batches)):
                drawn[batch] = torch.rand(()).item() if draws else 0
                replica.script.train(replica.model, batch)
        assert torch.get_rng_state().equal(before)
        return replica.work.has_read_ahead, drawn

    whole = Round((0, 1, 2))
    assert attempt([whole], read)[0] == (draws and read is not iter)
    assert attempt(whole.split(), read) == (False, attempt([whole], iter)[1])


def spoils(edit, told=False):
    """Whether that edit, after each of a usual round's passes, is neither seen nor kept apart."""
    model, buffer = torch.nn.Module(), torch.zeros(1)
    model.wide = torch.nn.Parameter(torch.zeros(10_000))
    model.wide.register_post_accumulate_grad_hook(lambda p: work.after_backward(p))
    model.wide.register_hook(lambda _: work.before_backward(model.wide))
    work = Work([Round((0, 1))], 0, State([model], []), POSITION, dict)
    batches = next(Step(0, 0, {}, int, int, int, work).rounds(buffers=[buffer]))
    if told:
        len(batches)
    for _ in batches:
        model.wide.sum().backward()
        edit(model.wide.grad, buffer.add_(1))
    return not work.is_spoiled and (model.wide.grad.sum() % 2 or buffer % 2)


def test_an_edit_of_one_element_or_of_a_buffer_reaches_no_earlier_batch():
    assert not spoils(lambda gradient, _: gradient[1].fill_(1))
    assert not spoils(lambda _, buffer: buffer.fill_(1))


@pytest.mark.xfail(strict=True, reason="most steps compare only 256 elements of each gradient")
def test_nor_does_an_edit_of_one_element_through_data():
    assert not spoils(lambda gradient, _: gradient.data[1].fill_(1))


@pytest.mark.xfail(strict=True, reason="a schedule's own buffers cannot be moved within its round")
def test_nor_does_an_edit_of_a_buffer_in_a_round_whose_length_is_known():
    assert not spoils(lambda _, buffer: buffer.fill_(1), told=True)


def test_a_gradient_that_is_set_by_hand_is_watched_though_its_weight_is_frozen():
    model = torch.nn.Linear(2, 2, bias=False).requires_grad_(False)
    work = Work([Round((0, 1))], 0, State([model], []), POSITION, dict)
    for batch in next(Step(0, 0, {}, int, int, int, work).rounds()):
        model.weight.grad = torch.full([4], batch + 1.0).view(2, 2)
    assert work.is_spoiled


def test_a_buffer_that_is_overwritten_and_never_cleared_is_refused():
    flat = torch.ones(3)  # as an earlier step has left it
    work = Work([Round((0, 1))], 0, State([torch.nn.Linear(2, 2)], []), POSITION, dict)
    with pytest.raises(RefusalError, match="an earlier step has left"):
        for batches in Step(0, 0, {}, int, int, int, work).rounds(buffers=[flat]):
            for batch in batches:
                flat.fill_(batch + 1)


def test_a_round_gives_its_batches_only_once():
    replica = Replica(Script.draw(random.Random(0)))
    work = Work([Round((0, 1))], 0, replica.state, POSITION, dict)
    batches = next(Step(0, 0, {}, int, int, int, work).rounds())
    assert list(batches) == [0, 1]
    with pytest.raises(RefusalError, match="only once"):
        list(batches)


def test_a_compiled_function_may_hold_the_backward_pass():
    replica = Replica(Script("", "", "", (), False, "one", "", "clears"))
    replica.work = Work([Round((0,))], 0, replica.state, POSITION, dict)
    graphs = []

    def backend(graph, _):
        graphs.append(graph.code)
        return graph.forward

    torch.compile(lambda x: replica.model(x).sum().backward(), backend=backend)(
        torch.ones(3).double()
    )
    assert replica.model[2].bias.grad == 1
    assert len(graphs) == 1, "the hooks were traced"
