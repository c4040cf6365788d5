"""An attempt that does not count leaves no trace, and every copy of the state is whole."""

import copy
import functools
import io
import math
import sys
import weakref

import pytest

torch = pytest.importorskip("torch")

from torch.nn.utils import prune  # noqa: E402

from firstfault.torch import Counts, RefusalError  # noqa: E402
from firstfault.torch.checks import results, sketches, sums  # noqa: E402
from firstfault.torch.checks.withheld import Withheld  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402
from firstfault.torch.transport.averaging import Average, Offer  # noqa: E402
from tests.pytorch.test_state import through_a_file  # noqa: E402

SAVED = pytest.mark.parametrize("persistent", [True, False])


def holding(value, persistent=True):
    module = torch.nn.Linear(2, 2)
    module.register_buffer("kept", value, persistent=persistent)
    return module, State([module], [])


def attempts(state, passes, dropped=2):
    """As a loop's first step has them. The last one counts."""
    for attempt in range(dropped + 1):
        state.mark(by_content=attempt == 0)
        passes()
        state.note_early_changes()
        state.rewind() if attempt < dropped else None


def from_a_twin(source, target):
    target.load(copy.deepcopy(source.snapshot(Course())))


COPIES = pytest.mark.parametrize("send", [through_a_file, from_a_twin])


@pytest.mark.parametrize("captured", ["before the loop", "in a dropped attempt"])
@pytest.mark.parametrize("loads", [False, True])
def test_passes_that_write_gradients_by_address_still_reach_them(captured, loads):
    (module, state), addresses = holding(None), []

    def replay():
        if not addresses:
            module(torch.ones(2)).square().sum().backward()
            addresses.append(module.bias.grad.data)
        addresses[0].fill_(7)

    replay() if captured == "before the loop" else None
    through_a_file(holding(None)[1], state) if loads else None
    attempts(state, replay)
    assert module.bias.grad.tolist() == [7, 7]


def test_a_gradient_with_an_alias_still_reads_as_none_if_the_next_passes_give_none():
    module, state = holding(None)
    state.mark()
    module(torch.ones(2)).square().sum().backward()
    alias = module.bias.grad.data
    state.note_early_changes(), state.rewind(), state.mark(), state.note_early_changes()
    assert module.bias.grad is None and alias is not None


def test_flat_gradients_keep_what_earlier_steps_added_and_no_repeat():
    (_, state), flat = holding(None), torch.zeros(2)
    for step in (1, 2):
        attempts(state, lambda: state.carriers([flat.add_(1)]))
        assert flat.tolist() == [step, step]


@SAVED
@pytest.mark.parametrize("first", [None, torch.zeros(0)], ids=["None", "empty"])
def test_a_buffer_that_grows_keeps_no_repeat(persistent, first):
    module, state = holding(first, persistent)

    def grow():
        module.kept = torch.ones(1 + (0 if module.kept is None else len(module.kept)))

    attempts(state, grow), attempts(state, grow, dropped=1)
    target, theirs = holding(first, persistent)
    through_a_file(state, theirs)
    assert len(module.kept) == len(target.kept) == 2


@pytest.mark.parametrize("first", [None, torch.zeros(2), torch.zeros(1)], ids=str)
def test_a_table_that_is_filled_once_outlasts_rewinds(first):
    (module, state), filled = holding(first, persistent=False), []

    def fill():
        if not filled:
            module.kept, filled[:] = torch.ones(2), [True]
        assert module.kept.tolist() == [1, 1]

    attempts(state, fill, dropped=4)


@SAVED
def test_a_cache_stays_as_long_as_its_module_says(persistent):
    module, state = holding(torch.zeros(1), persistent)
    module.length, lengths = 1, iter([3, 5, 4, 5])

    def read():
        if (length := next(lengths)) > module.length:
            module.kept, module.length = torch.zeros(length), length
        assert len(module.kept) >= length

    attempts(state, read, dropped=3)


def test_an_attempt_that_began_on_a_dropped_ones_running_buffer_is_known_not_to_count():
    (module, state), seen = holding(torch.zeros(()), persistent=False), []
    state.mark(by_content=True), state.note_early_changes()
    for _ in range(3):
        state.mark()
        module.kept += 1
        state.note_early_changes()
        seen.append((module.kept.item(), state.inventory.are_tainted))
        state.rewind()
    assert seen == [(1, False), (2, True), (1, False)]


def test_a_checkpoint_has_a_buffer_that_changes_only_through_data_after_the_passes():
    (module, state), (target, theirs) = (holding(torch.zeros(()), False) for _ in range(2))
    attempts(state, int)
    module.kept.data.add_(1)
    state.for_a_checkpoint(Course()).write(file := io.BytesIO())
    file.seek(0)
    assert theirs.read(file, is_final=False)  # so it is read again after a line that resets it
    assert target.kept == 1


@COPIES
def test_a_buffer_that_is_none_between_steps_is_loaded_as_none(send):
    target, theirs = holding(torch.ones(4))
    send(holding(None)[1], theirs)
    assert target.kept is None


@COPIES
@pytest.mark.parametrize("is_final", [False, True])
def test_a_new_process_fits_a_model_that_has_been_pruned(send, is_final):
    source, target = torch.nn.Linear(4, 2), torch.nn.Linear(4, 2)
    ours, theirs = (State([m, torch.optim.SGD(m.parameters())], []) for m in (source, target))
    prune.l1_unstructured(source, "weight", 0.5)
    prune.remove(source, "weight") if is_final else None
    send(ours, theirs)
    assert [p.tolist() for p in theirs.parameters()] == [p.tolist() for p in ours.parameters()]
    assert target(torch.ones(4)).equal(source(torch.ones(4)))


@SAVED
@pytest.mark.parametrize("first", [1.0, math.inf])
def test_a_running_buffer_that_has_become_nan_is_not_saved(persistent, first):
    module, state = holding(torch.tensor(first), persistent)
    assert not state.not_finite()
    attempts(state, lambda: module.kept.fill_(math.nan))
    assert "kept" in state.not_finite()


@SAVED
def test_a_mask_that_the_first_pass_makes_is_saved(persistent):
    module, state = holding(None, persistent)
    attempts(state, lambda: setattr(module, "kept", torch.tensor([0, -math.inf])))
    assert not state.not_finite()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("ends", [State.rewind, State.note_early_changes])
def test_a_shake_moves_the_weights_only_while_the_passes_run(dtype, ends):
    state = State([torch.nn.Linear(8, 8).to(dtype)], [])
    before = state.digest()
    state.mark(), state.shake(1, is_rough=False)
    assert state.digest() != before
    ends(state)
    assert state.digest() == before and not state.passes_change_weights


@pytest.mark.parametrize("autocasts", [False, True])
def test_autocast_shows_in_the_gradients_of_float32_weights(autocasts):
    torch.manual_seed(0)
    model = torch.nn.Linear(32, 32)
    for _ in range(3):
        with torch.autocast("cpu", torch.bfloat16, enabled=autocasts):
            loss = model(torch.randn(8, 32)).square().mean() / 3
        loss.backward()
    assert sketches.is_rough([model.weight.grad, None]) == autocasts


def test_a_scaler_is_found_inside_a_wrapper():
    scaler = torch.amp.GradScaler("cpu")
    wrapper = type("Wrapper", (), {"state_dict": lambda _: {"inner": scaler.state_dict()}})()
    assert State([wrapper], []).has_a_scaler()
    assert not State([torch.amp.GradScaler("cpu", enabled=False)], []).has_a_scaler()


def test_a_twins_result_brings_the_own_state_that_its_passes_left():
    right, wrong = Counts(baseline=0.5), Counts(baseline=1e8)
    twin, loser = State([], [right]), State([], [wrong])
    offer = Offer([], [], None, loser.own.close(), {})
    assert results.take(results.pack([], twin, {}), offer, loser).own == twin.own.close()
    assert wrong.baseline == 0.5


def test_the_others_mean_reaches_master_weights_in_place_of_a_nan():
    weight, master = torch.ones(2, dtype=torch.bfloat16), torch.ones(2)
    offer = Offer([weight, master], [], None, b"", {})
    plain, clean = (Average(offer, [], {0: weight * each}, []) for each in (math.nan, 0.5))
    (withheld := Withheld(plain)).show(clean, int)
    master.grad, weight.grad = weight.grad.float(), None
    torch.optim.SGD([master], 1.0).step()
    withheld.end()
    assert (master.tolist(), weight.grad) == ([0.5, 0.5], None)


@pytest.mark.parametrize("error", [1.0, 3.0])
def test_the_sum_of_a_step_with_a_sparse_gradient_is_checked(error):
    table = torch.nn.Embedding(4, 2, sparse=True)
    table(torch.tensor([1, 3])).sum().backward()
    part = sums.part_of(sketches.measure([table.weight.grad]), [table.weight])
    mean = Average(Offer([table.weight], [], None, b"", {}), [], {0: table.weight.grad * error}, [])
    assert sums.adds_up([part, part], mean) == (error == 1)


def test_gradients_that_fsdp2_has_not_synced_are_refused():
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    dist = torch.distributed
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        model = fully_shard(torch.nn.Linear(2, 2), mesh=init_device_mesh("cpu", (1,)))
        state = State([model], [])

        def passes(*syncs):
            for each in syncs:
                model.set_requires_gradient_sync(each)
                model(torch.ones(1, 2)).square().sum().backward()

        attempts(state, lambda: passes(False, True))
        with pytest.raises(RefusalError, match="set_requires_gradient_sync"):
            attempts(state, lambda: passes(False))
    finally:
        dist.destroy_process_group()


def test_a_later_change_of_a_large_weight_through_data_is_not_sent_to_a_joiner():
    state = State([model := torch.nn.Linear(64, 64)], [])
    attempts(state, int)
    for _ in range(2):
        state.mark()
        before, at_top = model.weight.clone(), state.snapshot(Course())
        model.weight.data.mul_(0.5)
        state.note_early_changes()
    assert at_top.tree()["Linear"]["weight"].equal(before)


def withholding(weight, on_left_out=int, on_stepped_on=bool):
    offer = Offer([weight], [], None, b"", {})
    plain, clean = (Average(offer, [], {0: weight + each}, []) for each in (math.nan, 9))
    (withheld := Withheld(plain, on_stepped_on)).show(clean, on_left_out)
    return withheld


def by_hand(weights, limit):
    weights[0].grad.data.clamp_(-limit, limit)


def in_order(weights, limit):
    torch.nn.utils.clip_grad_norm_(weights, 4 * limit)
    weights[0].grad /= 4


def by_a_branch(weights, limit):
    if (norm := weights[0].grad.norm().item()) > limit:
        weights[0].grad.mul_(limit / norm)


CLIPS = torch.nn.utils.clip_grad_norm_, torch.nn.utils.clip_grad_value_, by_hand, in_order


@pytest.mark.parametrize("clip", CLIPS)
def test_the_first_update_in_place_of_a_nan_is_clipped(clip):
    withheld = withholding(weight := torch.zeros(1), on_stepped_on=(are_exact := []).append)
    other = torch.ones(1).mul_(2).sum()
    clip([weight], 1.0)
    torch.optim.SGD([weight], 1.0).step()
    withheld.end()
    assert (weight.item(), other, are_exact) == (pytest.approx(-1), 2, [True])


@pytest.mark.parametrize(
    "edit",
    [
        lambda each: by_a_branch([each], 1.0),
        lambda each: each.grad.mul_((1 / each.grad.norm()).clamp(max=1)),
        lambda each: each.grad.mul_(torch.tensor(0.5)),
        lambda each: setattr(each, "grad", each.grad.clamp(-1, 1)),
        lambda each: each.grad.double().numpy(),
        lambda each: torch.nn.utils.clip_grad_norm_([each], 1.0) > 100,
    ],
)
def test_it_is_not_applied_if_the_script_has_done_what_cannot_be_done_again(edit):
    withheld = withholding(weight := torch.zeros(1), on_stepped_on=sys.exit)
    edit(weight)
    with pytest.raises(SystemExit, match="False"):
        torch.optim.SGD([weight], 1.0).step()
    withheld.end()
    assert weight.item() == 0


def test_a_nan_shows_nothing_of_a_limit_behind_a_branch():
    class Trace(torch.overrides.TorchFunctionMode, list):
        def __torch_function__(self, function, _, arguments=(), options=None):
            self.append(repr((function.__name__, arguments, options)))
            return function(*arguments, **options or {})

    (weight := torch.zeros(1)).grad, traces = torch.full([1], math.nan), []
    for limit in (1.0, 100.0):
        with Trace() as trace:
            by_a_branch([weight], limit)
        traces.append(list(trace))
    assert traces[0] == traces[1] != []


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.Adafactor])
def test_an_optimizer_with_no_gradients_does_not_step_on_the_nan_in_a_flat_buffer(kind):
    left_out = []
    withheld = withholding(torch.zeros(1), lambda: left_out.append(True))
    kind([torch.zeros(1)], 1.0).step()
    withheld.end()
    assert (withheld.was_stepped_on, left_out) == (False, [])


def test_a_rewind_keeps_what_the_script_set_on_the_module_before_the_step():
    module, state = holding(torch.zeros(()), persistent=False)
    module.is_centred = False
    attempts(state, int)
    module.is_centred = True
    attempts(state, lambda: module.kept.add_(1))
    assert (module.is_centred, module.kept) == (True, 1)


def test_a_checkpoint_does_not_fit_a_buffer_that_the_script_now_builds_in_another_size():
    with pytest.raises(ValueError, match="kept"):
        through_a_file(holding(torch.zeros(1000))[1], holding(torch.zeros(100))[1])


def test_but_it_fits_one_that_had_grown_before_a_second_call_of_track():
    (module, _), (target, theirs) = holding(torch.zeros(1)), holding(torch.zeros(1))
    module.kept = torch.ones(5)
    through_a_file(State([module], []), theirs)
    assert len(target.kept) == 5


def test_a_checkpoint_has_what_flat_gradients_carry_into_the_next_step():
    (_, state), (_, theirs), flat, new = (
        holding(None),
        holding(None),
        torch.zeros(2),
        torch.zeros(2),
    )
    attempts(state, lambda: state.carriers([flat.add_(1)]))
    through_a_file(state, theirs)
    attempts(theirs, lambda: theirs.carriers([new.add_(1)]))
    assert new.tolist() == [2, 2]


@pytest.mark.parametrize("make", [State.snapshot, State.for_a_checkpoint])
@pytest.mark.parametrize("ending", [None, "total"])
def test_only_at_a_loops_end_does_a_copy_have_the_gradients_that_were_applied(make, ending):
    (module, state), (target, theirs) = holding(None), holding(None)
    attempts(state, lambda: module(torch.ones(2)).sum().backward(), dropped=0)
    made = make(state, Course(ending=ending))
    made.write(file := io.BytesIO()), file.seek(0)
    theirs.load(copy.deepcopy(made)) if make is State.snapshot else theirs.read(file)
    assert target.bias.grad.tolist() == [1, 1] if ending else target.bias.grad is None
    assert not theirs.unapplied
    attempts(theirs, lambda: target(torch.ones(2)).sum().backward(), dropped=0)
    assert target.bias.grad.tolist() == [1, 1]  # so no step applies them again


def test_a_model_that_has_yet_to_grow_hides_no_later_object():
    grown, small = (torch.nn.Sequential(*(torch.nn.Linear(1, 1) for _ in range(n))) for n in (2, 1))
    theirs = State([small, counts := Counts(grown=0)], [])
    with pytest.raises(RuntimeError, match="Unexpected key"):
        through_a_file(State([grown, Counts(grown=1)], []), theirs)
    assert counts.grown == 1


@pytest.mark.parametrize("skips", [1, 2])
def test_the_flat_gradient_of_an_update_that_was_skipped_is_not_added_to_the_next(skips):
    ours, theirs = (State([torch.optim.SGD([torch.zeros(1)])], []) for _ in range(2))
    flat, new = torch.zeros(1), torch.zeros(1)
    for is_applied in (True, True, *[False] * skips):
        attempts(ours, lambda: ours.carriers([flat.fill_(5)]), dropped=0)
        ours.unapplied = set(ours.parameters())
        ours.unapplied.clear() if is_applied else None
    through_a_file(ours, theirs)
    attempts(theirs, lambda: theirs.carriers([new.fill_(1)]), dropped=0)
    assert new == 1


@pytest.mark.parametrize("is_applied", [False, True])
def test_a_gradient_that_one_batch_left_alone_goes_once_its_twins_has(is_applied):
    (module, state), (twin, theirs) = pairs = holding(None), holding(None)
    for each, its in pairs:
        each(torch.ones(2)).square().sum().backward()
        its.unapplied = set() if is_applied else set(its.parameters())
        attempts(its, int, dropped=0)
    twin.zero_grad(), theirs.unapplied.clear(), theirs.mark()
    from_a_twin(theirs, state)
    assert module.bias.grad is None


def test_a_spent_gradient_can_be_swapped_as_a_sharded_models_cast_does():
    module, state = holding(None)
    module(torch.ones(2)).square().sum().backward()
    state.spend_gradients()
    assert not weakref.getweakrefs(module.bias.grad)
    module(torch.ones(2)).sum().backward()
    assert module.bias.grad.tolist() == [1, 1]


def test_an_optimizer_whose_hook_gives_it_gradients_has_not_been_skipped():
    withheld = withholding(weight := torch.zeros(1))
    optimizer = torch.optim.SGD([master := torch.zeros(1)], 1.0)
    optimizer.register_step_pre_hook(lambda *_: setattr(master, "grad", weight.grad))
    optimizer.step()
    withheld.end()
    assert master == -9


@pytest.mark.parametrize("name", ["div_", "__itruediv__", "__imul__"])
def test_a_factor_is_applied_again_only_once_under_a_default_device(name):
    with torch.device("cpu"):
        withheld = withholding(weight := torch.zeros(1))
        getattr(weight.grad, name)(0.25 if "mul" in name else 4)
        torch.optim.SGD([weight], 1.0).step()
        withheld.end()
    assert weight == -2.25


def test_a_flat_buffer_that_is_zeroed_as_it_is_made_is_still_owed_its_sum():
    state, theirs = (State([torch.optim.SGD([torch.zeros(1)])], []) for _ in range(2))
    attempts(state, lambda: state.carriers([torch.ones(2)]), dropped=0)
    state.unapplied = set(state.parameters())
    through_a_file(state, theirs)
    made_late = functools.cache(lambda: torch.empty(2).zero_())
    attempts(theirs, lambda: theirs.carriers([made_late().add_(1)]), dropped=1)
    assert made_late().tolist() == [2, 2]


def test_other_buffers_than_those_that_are_tracked_are_refused():
    (_, state), flat = holding(None), torch.zeros(2)
    state.gradients.track_flat([flat])
    assert [each.grad.data_ptr() for each in state.carriers([flat[:]])] == [flat.data_ptr()]
    with pytest.raises(RefusalError, match="other buffers than"):
        state.carriers([flat.clone()])


def test_a_model_that_sets_a_slice_compiles_under_a_default_device_while_a_sum_is_owed():
    def forward(x):
        x[:1] = 0
        return x.mul_(2)

    state, theirs = (State([torch.optim.SGD([torch.zeros(1)])], []) for _ in range(2))
    attempts(state, lambda: state.carriers([torch.ones(2)]), dropped=0)
    through_a_file(state, theirs)
    try:
        with torch.device("cpu"):
            got = torch.compile(forward, backend="eager", fullgraph=True)(torch.ones(2))
    finally:
        theirs.carriers([])
    assert got.tolist() == [0, 2]


def test_a_spent_gradient_that_the_script_holds_begins_the_next_loop_as_zeros():
    module, state = holding(None)
    module(torch.ones(2)).square().sum().backward()
    state.spend_gradients()
    held = [module.bias.grad]
    state.mark(by_content=True)
    assert (module.bias.grad is held[0], held[0].any(), module.weight.grad) == (True, False, None)
