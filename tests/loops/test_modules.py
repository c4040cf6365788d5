"""What a tracked module holds outside its `state_dict` outlasts a load, and a dropped attempt."""

import copy
import io
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from torch.nn.utils import prune, spectral_norm, weight_norm  # noqa: E402

from firstfault.torch import Counts  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402

X = torch.tensor([[1.0, -2.0, 3.0]])


def built(prepare=id, own=lambda _: [], outputs=3):
    prepare(module := torch.nn.Linear(3, outputs))
    state = State([module], own(module))
    state.own.load(b"")
    state.note_first()
    return state, module


def by_a_checkpoint(source, target):
    source.for_a_checkpoint(Course()).write(file := io.BytesIO())
    file.seek(0)
    target.read(file)


def by_a_twin(source, target):
    target.load(copy.deepcopy(source.snapshot(Course(ending="total"))))


def restored(source, *how, load=by_a_checkpoint, **more):
    target, module = built(*how, **more)
    load(source, target)
    target.attributes.restore()
    return target, module


def having(**values):
    return lambda module: vars(module).update(copy.deepcopy(values))


@pytest.mark.filterwarnings("ignore::FutureWarning")
@pytest.mark.parametrize(("load", "outputs"), [(by_a_checkpoint, 100_000), (by_a_twin, 3)])
@pytest.mark.parametrize(
    "wrap", [lambda m: prune.identity(m, "weight"), weight_norm, spectral_norm]
)
def test_a_weight_that_only_a_forward_pass_renews_comes_back_as_that_left_it(wrap, load, outputs):
    state, module = built(wrap, outputs=outputs)
    for _ in range(2):
        module(X)
        for each in module.parameters():
            each.data.add_(1)
    for _ in range(2):  # the second time from a process that has run no pass either
        state, new = restored(state, wrap, load=load, outputs=outputs)
        assert new.weight.equal(module.weight)


def test_statistics_come_back_and_a_setting_that_never_changed_is_the_new_scripts():
    first = {"score": torch.zeros(2), "steps": 0, "heat": 1.0, "seen": [], "counts": np.zeros(2)}
    state, module = built(having(**first, setting=1, last=None))
    module.score.data += 1
    module.counts += 2
    module.seen.append({"loss": 0.5})
    module.steps, module.heat, module.last = 4, 0.5, module(X)
    target, new = built(having(**first, setting=2, last=None))
    score, seen = new.score, new.seen
    by_a_checkpoint(state, target)
    target.attributes.restore()
    assert (score.tolist(), seen, new.counts.tolist()) == ([1, 1], [{"loss": 0.5}], [2, 2])
    assert (new.steps, new.heat, new.setting) == (4, 0.5, 2) and new.last.equal(module.last)


def test_a_tensor_that_was_replaced_is_not_written_into():
    state, module = built(having(batch=torch.zeros(2)))
    module.batch, data = torch.ones(2), torch.zeros(9)
    _, new = restored(state, lambda each: setattr(each, "batch", data[:2]))
    assert new.batch.all() and not data.any()


@pytest.mark.parametrize(
    "work",
    [
        lambda m: setattr(m, "is_ready", True),
        lambda m: setattr(m, "kernel", object()),
        lambda m: setattr(m, "view", m.weight.t()),
        lambda m: m.register_forward_hook(print),
        lambda m: m.register_buffer("table", torch.ones(8), persistent=False),
        lambda m: m.add_module("cache", torch.nn.Identity()),
    ],
)
def test_a_mark_of_work_that_a_new_process_has_yet_to_do_does_not_come_back(work):
    state, module = built(prepare := having(length=0, rows=None, score=torch.zeros(2)))
    work(module)
    module.length, module.rows, module.score = 8, torch.ones(8), torch.ones(2)
    _, new = restored(state, prepare)
    assert (new.length, new.rows, new.score.tolist()) == (0, None, [1, 1])
    assert vars(new).keys() == vars(built(prepare)[1]).keys()


def test_nor_does_what_a_replica_made_for_itself_where_twins_may_differ():
    state, module = built(having(shard=None))
    module.shard, state.are_twins_alike = torch.ones(2), False
    assert restored(state, having(shard=None))[1].shard is None


@pytest.mark.parametrize(
    "own", [lambda m: [Counts(h=m.hidden)], lambda m: [SimpleNamespace(state_dict=m.hidden.clone)]]
)
def test_an_attribute_that_is_own_state_stays_the_replicas(own):
    state, module = built(prepare := having(hidden=torch.zeros(2), steps=0), own)
    module.hidden += 1
    module.steps = 1
    target, new = restored(state, prepare, own)
    assert (new.hidden.tolist(), new.steps, target.own.moved()) == ([0, 0], 1, [])


def test_at_a_loops_top_what_a_rerun_has_set_on_its_way_there_stands():
    state, module = built(prepare := having(p=0.0, heat=1.0))
    module.p, module.heat = 0.1, 0.5
    target, new = built(prepare)
    by_a_checkpoint(state, target)
    new.p = 0.3
    target.attributes.restore(overwrites=False)
    assert (new.p, new.heat) == (0.3, 0.5)


def mean(m, x, _):
    m.kept.lerp_(x, 0.1)


def mean_through_data(m, x, _):
    m.kept.data.lerp_(x, 0.1)


def mean_that_is_replaced(m, x, _):
    m.kept = 0.9 * m.kept + 0.1 * x


def peak(m, x, _):
    if x.max() > m.kept.max():
        m.kept.fill_(x.max())


def mean_from_the_first_batch(m, x, _):
    m.kept.lerp_(x, 0.1 if m.is_filled else 1.0)
    m.is_filled = True


def mean_from_none(m, x, _):
    m.lazy = x.clone() if m.lazy is None else m.lazy.lerp(x, 0.1)


def table_with_a_flag_elsewhere(m, _, outside):
    if not outside:
        outside.append(m.kept.fill_(7))


def table_with_a_length(m, *_):
    if m.length < 3:
        m.length, m.kept = 3, torch.ones(3)
    assert m.kept.all()


@pytest.mark.parametrize(
    "forward",
    [
        *(mean, mean_through_data, mean_that_is_replaced, mean_from_the_first_batch),
        *(mean_from_none, peak, table_with_a_flag_elsewhere, table_with_a_length),
    ],
)
def test_after_a_probe_each_attempt_at_a_first_step_reads_what_a_first_would(forward):
    def prepare(module):
        module.register_buffer("kept", torch.zeros(3), persistent=False)
        module.register_buffer("lazy", None, persistent=False)
        module.is_filled, module.length = False, 0

    def read(module, x, outside):
        forward(module, x, outside)
        return [each.tolist() for each in module.buffers()]

    def attempt(x, is_first=False):
        state.mark(by_content=is_first)
        found = read(module, x, outside)
        state.note_early_changes()
        state.rewind()
        return found

    (state, module), outside = built(prepare), []
    attempt(X[0], is_first=True)
    assert state.needs_a_probe
    state.begin_a_probe()
    attempt(X[0])
    assert not state.needs_a_probe
    for x in X[0] / 2, X[0]:
        assert attempt(x) == read(built(prepare)[1], x, [])
