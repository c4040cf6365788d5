"""Tracked state comes back exactly as it was: from a file, from a twin, and in place."""

import copy
import io
import pickle
import random
import threading
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import Counts, RefusalError, skeleton  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.loop.sampler import Sampler  # noqa: E402
from firstfault.torch.refusal import is_of_the_host  # noqa: E402
from firstfault.torch.state import digests, snapshot  # noqa: E402
from firstfault.torch.state.tracked import State, read_course  # noqa: E402
from firstfault.torch.transport import copying  # noqa: E402
from firstfault.wire.peers import Address  # noqa: E402


def make_state(seed, steps=2, optimizer="AdamW", dtype=torch.float32):
    torch.manual_seed(seed)
    model = torch.nn.Sequential(torch.nn.Conv2d(3, 40, 3), torch.nn.BatchNorm2d(40))
    model = model.to(dtype, memory_format=torch.channels_last)
    temperature = torch.rand((), requires_grad=True)  # in no module
    optimizer = getattr(torch.optim, optimizer)([*model.parameters(), temperature])
    scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [1, 5])
    for _ in range(steps):
        (model(torch.randn(2, 3, 5, 5, dtype=dtype)).square().sum() * temperature).backward()
        optimizer.step()
        scheduler.step()
    return State([model, optimizer, scheduler, Counts(seed=seed)], [])


def through_a_file(source, target):
    source.for_a_checkpoint(Course(step=7)).write(file := io.BytesIO())
    file.seek(0)
    target.read(file)
    file.seek(0)
    return read_course(file, 7)


def layouts(state):
    return {
        path: (each.dtype, each.stride()) for path, each in snapshot.dense(state.tree()).items()
    }


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32, torch.float64])
@pytest.mark.parametrize("name", ["Adafactor", "Adagrad", "AdamW", "ASGD", "NAdam", "RMSprop"])
def test_a_checkpoint_brings_back_values_types_and_strides(name, dtype):
    source, target = make_state(0, 2, name, dtype), make_state(1, 0, name, dtype)
    assert source.digest() != target.digest()
    assert through_a_file(source, target).step == 7
    assert (target.digest(), layouts(target)) == (source.digest(), layouts(source))


def test_a_load_goes_into_the_tensors_that_are_there():
    def addresses():
        return {path: each.data_ptr() for path, each in target.reusable().items()}

    source, target = make_state(0), make_state(1)
    before = addresses()
    through_a_file(source, target)
    assert (addresses(), target.digest()) == (before, source.digest())


def test_gradients_that_a_loop_carries_to_the_next_step_are_state():
    source, target = make_state(0), make_state(1)
    source.unapplied = {source.parameters()[0]}
    through_a_file(source, target)
    first, *rest = target.parameters()
    assert torch.equal(first.grad, source.parameters()[0].grad)
    assert all(each.grad is None for each in rest)


def to_a_twin(source, target):
    source.mark()
    target.load(copy.deepcopy(source.snapshot(Course())))


def after_two_steps(before=lambda _: None, after=lambda _: None):
    state, layers = layered(0, 1)
    for _ in range(2):
        state.mark()
        before(state.optimizers[0])
        (layers[0] + layers[1]).sum().backward()
        state.note_early_changes()
        after(state.optimizers[0])
    return state


@pytest.mark.parametrize("copy_it", [through_a_file, to_a_twin])
@pytest.mark.parametrize(
    ("after", "kept"), [(lambda _: None, 2), (lambda each: each.zero_grad(set_to_none=False), 0)]
)
def test_so_are_those_that_it_keeps_past_their_step_also_as_zeros(copy_it, after, kept):
    source = after_two_steps(after=after)
    for _ in range(2):
        copy_it(source, target := layered(0, 1)[0])
        found = [
            each.grad if each.grad is None else each.grad.tolist() for each in target.parameters()
        ]
        assert found == [[kept, kept], [kept, kept], None]
        source, target.unapplied = target, set()  # which it has stepped on, in its turn


def test_those_that_it_drops_before_its_next_passes_are_not_copied():
    to_a_twin(after_two_steps(before=lambda each: each.zero_grad()), target := layered(0, 1)[0])
    assert all(each.grad is None for each in target.parameters())


def test_a_buffer_in_no_state_dict_is_saved_if_it_changes_after_reduce():
    source, twin, target = states = [make_state(0) for _ in range(3)]
    for number, state in enumerate(states):
        for name in "temperature", "constant":
            state.modules[0].register_buffer(name, torch.tensor(float(number)), persistent=False)
    source.mark()
    source.note_early_changes()
    source.modules[0].temperature -= 5
    twin.mark()
    to_a_twin(source, twin)
    through_a_file(twin, target)
    assert (target.modules[0].temperature, target.modules[0].constant) == (-5, 2)


def test_a_group_that_was_added_and_a_layer_that_was_unfrozen_come_back():
    def build(frozen):
        model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
        for each in frozen(model):
            each.requires_grad_(False)
        state = State([model, torch.optim.Adam(model[1].parameters())], [])
        state.setup.note_first()
        return state

    source = build(lambda model: [model[0]])
    source.modules[0][0].requires_grad_(True)
    source.optimizers[0].add_param_group({"params": source.modules[0][0].parameters(), "lr": 0.5})
    twin, rerun = build(lambda model: [model[0]]), build(lambda model: [model[0], model[1].bias])
    twin.load(copy.deepcopy(source.snapshot(Course())))
    through_a_file(source, rerun)
    assert twin.digest() == rerun.digest() == source.digest()
    assert [each.requires_grad for each in twin.parameters()] == [True] * 4
    assert [each.requires_grad for each in rerun.parameters()] == [True, True, True, False]


def test_dropped_first_attempts_put_back_an_unsaved_mean_and_keep_a_table_that_was_filled():
    state = make_state(0)
    for name in ("mean", "table"):
        state.modules[0].register_buffer(name, torch.zeros(()), persistent=False)
    for attempt in range(2):
        state.mark(by_content=attempt == 0)
        state.modules[0].mean += 1
        if attempt == 0:
            state.modules[0].table += 7
        state.note_early_changes()
        state.rewind()
    assert (state.modules[0].mean, state.modules[0].table) == (0, 7)


def test_a_twin_takes_a_buffer_that_no_state_dict_holds():
    source, twin = make_state(0), make_state(1)
    for state in (source, twin):
        state.modules[0].register_buffer("features", torch.randn(3), persistent=False)
    twin.load(copy.deepcopy(source.snapshot(Course())))
    assert torch.equal(twin.modules[0].features, source.modules[0].features)


def test_a_buffer_that_has_grown_or_was_none_comes_back():
    source, target = make_state(0), make_state(1)
    source.modules[0].register_buffer("bank", torch.randn(7, 2))
    target.modules[0].register_buffer("bank", torch.empty(0, 2))
    source.modules[0][0].register_buffer("centre", torch.randn(2))
    target.modules[0][0].register_buffer("centre", None)
    through_a_file(source, target)
    assert target.digest() == source.digest()


def test_a_tensor_can_still_be_resized_once_it_has_been_hashed_and_loaded():
    source, target = make_state(0), make_state(1)
    through_a_file(source, target)
    for state in (source, target):
        state.digest()
        assert len(state.modules[0][1].running_mean.resize_(1000)) == 1000


def test_containers_keep_their_types_their_order_and_what_they_share():
    shared = torch.arange(6.0).view(2, 3).t()
    tree = {
        "z": OrderedDict(b=shared, a=shared),
        "a": [Counter({3: 1}), defaultdict(list, x=[1]), deque([1.5], maxlen=2), {"p", "q"}],
        10: (None, b"x", 2**100, 1j, torch.Size([2]), torch.bfloat16, np.float32(1.5)),
        9: [random.getstate(), np.random.default_rng(0).bit_generator.state, np.arange(3)],
        "odd": [torch.empty(0, 3), torch.eye(3)[:, 1], torch.ones(2).expand(2, 2) > 0],
        "sparse": torch.eye(3).to_sparse(),
    }
    back = snapshot.unpack(snapshot.pack(tree))
    assert repr({**back, "a": 0}) == repr({**tree, "a": 0})
    assert back["a"] == tree["a"] and list(map(type, back["a"])) == list(map(type, tree["a"]))
    assert back["z"]["a"] is back["z"]["b"] and back["z"]["a"].stride() == shared.stride()
    assert digests.of_tree(back) == digests.of_tree(tree)


def test_a_digest_ignores_the_order_of_keys_and_names_what_differs():
    one = {"model": {"a": torch.ones(3), "b": 1}}
    assert digests.of_tree(one) == digests.of_tree({"model": {"b": 1, "a": torch.ones(3)}})
    other = digests.by_path({"model": {"a": torch.tensor([1, 1, 1.0000001]), "b": 1}})
    assert [path for path, own in digests.by_path(one).items() if own != other[path]] == [
        "model['a']"
    ]


@dataclass
class Recipe:
    rate: float


def test_a_class_is_refused_when_it_is_tracked_unless_the_script_vouches_for_it():
    with pytest.raises(RefusalError, match=r"Counts .*Recipe is not plain data"):
        State([Counts(recipe=Recipe(0.1))], [])
    with pytest.raises(RefusalError, match="Counts cannot be copied"):
        State([Counts(hook=lambda: 0)], [])
    with torch.serialization.safe_globals([Recipe]):
        assert snapshot.unpack(snapshot.pack([Recipe(0.1)])) == [Recipe(0.1)]


def test_loading_a_skeleton_calls_nothing_that_it_names(tmp_path):
    class Touch:
        def __reduce__(self):
            return open, (str(tmp_path / "touched"), "w")

    with pytest.raises(skeleton.NotPlainError):
        skeleton.rebuild(pickle.dumps(Touch()), [])
    assert not (tmp_path / "touched").exists()


def test_a_dropped_attempt_leaves_no_mark_on_batch_statistics_or_gradients():
    state = make_state(0)
    before = state.digest()
    state.mark()
    state.modules[0](torch.randn(2, 3, 5, 5)).sum().backward()
    assert state.digest() != before
    state.rewind()
    assert state.digest() == before and all(each.grad is None for each in state.parameters())


@pytest.mark.parametrize("torn", [False, True])
def test_a_joiner_takes_shares_from_two_donors_and_mends_a_copy_that_was_torn(monkeypatch, torn):
    monkeypatch.setattr(snapshot, "PIECE_BYTES", 1000)
    donors, joiner, sockets = [make_state(0), make_state(0)], make_state(1), copying.Sockets()
    fetcher = copying.Fetcher(sockets, "127.0.0.1", moved=int)
    tops = [donor.snapshot(Course(step=2)) for donor in donors]
    at_top = donors[0].digest()
    for donor in donors:  # their forward passes are under way
        donor.modules[0](torch.ones(2, 3, 5, 5))
    if torn:
        donors[1].parameters()[0].data.clamp_(-0.01, 0.01)

    def digest(state):
        return int.from_bytes(digests.of_tree(state.without_buffers())[:8])

    def serve(share):
        donor, address = donors[share], Address("127.0.0.1", fetcher.port)
        rest = lambda: digest(donor), lambda: donor.snapshot(Course())
        copying.serve(sockets, address, fetcher.key, share, 2, tops[share], b"", *rest)

    threads = [threading.Thread(target=serve, args=[share]) for share in range(2)]
    for thread in threads:
        thread.start()
    late = joiner.needed_late()
    assert len(late) == 2
    joiner.load(fetcher.fetch(2, joiner.reusable(), late))
    assert torch.equal(joiner.parameters()[0], donors[0].parameters()[0]) != torn
    with joiner.arriving(fetcher.finish):
        assert (joiner.digest() == at_top) != torn
    again = fetcher.confirm(digest(joiner), joiner.reusable)
    assert bool(again) == torn
    if again:
        joiner.load(again)
    assert digest(joiner) == digest(donors[0])
    for thread in threads:
        thread.join()
    fetcher.close()


def test_a_donor_sends_a_parameter_as_it_was_if_the_passes_have_changed_it_before():
    state = make_state(0)
    weight = state.parameters()[0]
    for _ in range(2):
        state.mark()
        before, at_top = weight.clone(), state.snapshot(Course())
        weight.detach().mul_(0.5)
        state.note_early_changes()
    assert torch.equal(at_top.tree()["Sequential"]["0.weight"], before)


def test_a_change_through_data_is_found_in_an_attempt_that_is_marked_by_content():
    state = make_state(0)
    weight = state.parameters()[0]
    for is_first in (True, False):
        state.mark(by_content=is_first)
        before, at_top = weight.clone(), state.snapshot(Course())
        weight.data.mul_(0.5)
        state.note_early_changes()
    assert torch.equal(at_top.tree()["Sequential"]["0.weight"], before)


def test_a_fetch_ends_when_its_group_is_given_up():
    fetcher = copying.Fetcher(sockets := copying.Sockets(), "127.0.0.1", moved=int)
    threading.Timer(0.05, sockets.close).start()
    with pytest.raises(OSError):
        fetcher.fetch(1, {}, ())
    fetcher.close()


def test_every_batch_is_dealt_until_it_is_used_and_never_after():
    draw, course, used = random.Random(0), Course(dealt=(0, 1, 2, 3, 4)), []
    for _ in range(300):
        members = sorted({draw.choice(course.dealt), *draw.sample(range(5), draw.randrange(5))})
        # Each replica works its own number out alone, knowing nothing of who else joins.
        own = {replica: course.deal({*course.dealt, replica})[replica] for replica in members}
        assert course.use(members, set(members) - set(course.dealt)) == own
        used += own.values()
    assert course.batches == len(used) and len(course.skipped) < 5
    assert sorted(used + course.skipped) == list(range(len(used) + len(course.skipped)))


def test_a_rate_that_is_a_tensor_stays_the_scripts():
    rates, model = [torch.tensor(0.5), torch.tensor(0.1)], torch.nn.Linear(1, 1)
    source, target = (State([torch.optim.Adam(model.parameters(), each)], []) for each in rates)
    through_a_file(source, target)
    assert target.optimizers[0].param_groups[0]["lr"] is rates[1] and rates[1] == 0.5


def test_counts_load_into_what_they_were_given_unless_the_script_has_put_another_there():
    def build():
        model, average, levels = torch.nn.Linear(1, 1), {"w": torch.zeros(2)}, [[1], [2]]
        counts = Counts(average=average, level=levels[0], todo=[*levels], best=model.state_dict())
        return average, levels, counts, State([model, counts], [])

    (average, levels, counts, source), (held, its_levels, loaded, target) = build(), build()
    average["w"] += 1
    counts.level, counts.best, tensor = levels[1], copy.deepcopy(counts.best), held["w"]
    counts.todo.pop(0), source.modules[0].bias.data.add_(1)
    through_a_file(source, target)
    assert loaded.average is held and held["w"] is tensor and tensor.tolist() == [1, 1]
    assert (loaded.level, loaded.todo, its_levels) == ([2], [[2]], [[1], [2]])
    assert target.digest() == source.digest()


def test_a_load_leaves_alone_a_rate_that_was_only_the_first():
    peaks, model = [torch.tensor(0.5), torch.tensor(0.5)], torch.nn.Linear(1, 1)
    source, target = (State([torch.optim.Adam(model.parameters(), each)], []) for each in peaks)
    source.optimizers[0].param_groups[0]["lr"] = peaks[0] / 2
    through_a_file(source, target)
    assert (target.optimizers[0].param_groups[0]["lr"], peaks[1]) == (0.25, 0.5)


def test_a_buffer_in_no_state_dict_is_state_once_the_passes_change_it():
    source, target = make_state(0), make_state(1)
    for state in (source, target):
        for name in ("mean", "mask"):
            state.modules[0].register_buffer(name, torch.zeros(3), persistent=False)
    for _ in range(2):
        source.mark()
        source.modules[0].mean += 1
        source.note_early_changes()
    source.rewind()
    through_a_file(source, target)
    assert [changes for _, changes in source.unsaved_buffers().values()] == [False, True]
    assert target.modules[0].mean.tolist() == [1, 1, 1]


def test_the_counts_of_a_scheduler_that_is_not_tracked_come_back():
    class Noam:
        def __init__(self, optimizer, peak):
            self.optimizer, self.peak, self.updates = optimizer, peak, 0

    class Trainer:
        def __init__(self, state):
            self.model, self.optimizer, self.loss = state.modules[0], state.optimizers[0], 0.0

    states = source, twin, rerun = [make_state(seed) for seed in range(3)]
    schedules = [Noam(state.optimizers[0], peak) for peak, state in enumerate(states)]
    trainers = list(map(Trainer, states))
    for state in states:
        state.setup.find_schedulers()
    schedules[0].updates, trainers[0].loss = 7, 1.5
    twin.load(copy.deepcopy(source.snapshot(Course())))
    through_a_file(source, rerun)
    assert [(each.updates, each.peak) for each in schedules] == [(7, 0), (7, 1), (7, 2)]
    assert [each.loss for each in trainers] == [1.5, 0.0, 0.0]


class Schedule:
    def __init__(self, optimizer, epochs=0):
        self.optimizer, self.epochs = optimizer, epochs


def test_a_replacement_passes_on_a_count_that_it_had_reached_by_itself():
    states = first, replacement, sitter = [make_state(seed) for seed in range(3)]
    schedules = [Schedule(s.optimizers[0], n) for s, n in zip(states, [0, 2, 0], strict=True)]
    for state in states:
        state.setup.find_schedulers()
    schedules[0].epochs = schedules[2].epochs = 2
    replacement.load(copy.deepcopy(first.snapshot(Course())))
    sitter.load(copy.deepcopy(replacement.snapshot(Course())))
    assert [each.epochs for each in schedules] == [2, 2, 2]


def test_two_schedulers_that_nothing_tells_apart_are_refused_once_they_count():
    state = make_state(0)
    schedules = [Schedule(state.optimizers[0]) for _ in range(2)]
    state.setup.find_schedulers()
    state.setup.whole()
    schedules[1].epochs += 1
    with pytest.raises(RefusalError, match="give them to track"):
        state.setup.whole()


def test_a_scheduler_that_the_script_has_dropped_is_no_rival_to_its_successor():
    state = make_state(0)
    for _ in range(2):
        schedule = Schedule(state.optimizers[0])
        schedule.itself = schedule
        state.setup.find_schedulers()
        schedule.epochs += 1
    assert list(state.setup.whole()["counts"].values()) == [{"epochs": 1}]


def layered(*groups):
    layers = torch.nn.ParameterList([torch.zeros(2) for _ in range(3)])
    state = State([layers, torch.optim.SGD([layers[groups[0]]])], [])
    state.setup.note_first()
    for place in groups[1:]:
        state.optimizers[0].add_param_group({"params": layers[place]})
    return state, layers


def test_groups_come_back_though_a_new_process_has_added_only_the_last():
    (source, _), (target, layers) = layered(2, 1, 0), layered(2, 0)
    held = target.optimizers[0].param_groups[1]
    through_a_file(source, target)
    groups = target.optimizers[0].param_groups
    assert [id(group["params"][0]) for group in groups] == [id(each) for each in layers][::-1]
    assert groups[2] is held


def test_a_layer_that_was_frozen_and_then_unfrozen_is_saved_as_unfrozen():
    (source, layers), (target, theirs) = layered(0), layered(0)
    layers[0].requires_grad = theirs[0].requires_grad = False
    source.setup.note_flags(source.parameters())
    layers[0].requires_grad = True
    through_a_file(source, target)
    assert theirs[0].requires_grad


def test_gradients_stay_views_of_the_scripts_buffer_and_carried_ones_are_loaded_last():
    (source, layers), (target, theirs), flat = layered(0), layered(0), torch.full([6], 9.0)
    layers[1].grad, source.unapplied = torch.ones(2), {layers[1]}
    for layer, part in zip(theirs, flat.split(2), strict=True):
        layer.grad = part
    source.for_a_checkpoint(Course()).write(file := io.BytesIO())
    file.seek(0)
    assert target.read(file, is_final=False)  # so it is read again after the script's next lines
    assert flat.tolist() == [0, 0, 1, 1, 0, 0] and all(each.grad._base is flat for each in theirs)


def test_want_of_memory_in_a_load_is_the_hosts_trouble_and_a_misfit_is_not():
    with pytest.raises(RuntimeError) as short:
        torch.empty(1 << 60, dtype=torch.uint8)
    with pytest.raises(RuntimeError) as misfit:
        torch.nn.Linear(1, 1).load_state_dict({})
    assert is_of_the_host(short.value) and not is_of_the_host(misfit.value)


@pytest.mark.parametrize(("drop_last", "seen"), [(False, 10), (True, 9)])
def test_a_sampler_goes_through_each_sample_once_an_epoch(drop_last, seen):
    sampler = Sampler(10, 3, shuffle=True, seed=0, drop_last=drop_last)
    epochs = [
        [index for batch in range(len(sampler)) for index in sampler[epoch * len(sampler) + batch]]
        for epoch in range(3)
    ]
    assert all(len(each) == len(set(each)) == seen for each in epochs)
    assert epochs[0] != epochs[1] and sampler[0] == epochs[0][:3]


def rotary(cache, mask):
    module = torch.nn.Linear(2, 2)
    for name, value in [("cache", cache), ("cos", torch.ones(3)), ("sin", torch.zeros(3))]:
        module.register_buffer(name, value, persistent=False)
    module.register_buffer("mask", mask, persistent=False)
    return module


@pytest.mark.parametrize("caches", [(torch.rand(3), None), (None, torch.rand(3))])
def test_a_twins_unsaved_buffers_are_matched_by_name(caches):
    source, target = (rotary(each, None) for each in caches)
    source.cos += 1
    State([target], []).load(State([source], []).snapshot(Course()))
    assert (target.cos.tolist(), target.sin.tolist()) == ([2, 2, 2], [0, 0, 0])


@pytest.mark.parametrize("theirs", [torch.ones(1).expand(3), torch.arange(3.0)])
def test_an_expanded_buffer_is_not_written_into(theirs):
    source, target = rotary(None, theirs), rotary(None, torch.ones(1).expand(3))
    State([target], []).load(State([source], []).snapshot(Course()))
    assert target.mask.tolist() == theirs.tolist()


def test_a_rewind_finds_each_buffer_though_the_passes_have_filled_an_empty_one():
    module = torch.nn.Linear(2, 2)
    for name, value in [("lazy", None), ("low", torch.zeros(3)), ("high", torch.ones(3))]:
        module.register_buffer(name, value)
    (state := State([module], [])).mark()
    module.lazy = torch.full([3], 5.0)
    module.high += 1
    state.rewind()
    assert (module.low.tolist(), module.high.tolist()) == ([0, 0, 0], [1, 1, 1])


def test_a_joiner_takes_the_strides_that_its_twins_weights_have_come_to_have():
    source, target = (State([torch.nn.Linear(3, 4)], []) for _ in range(2))
    weight = source.modules[0].weight
    weight.data = torch.linalg.qr(weight.data).Q
    target.load(source.snapshot(Course()))
    assert (target.digest(), layouts(target)) == (source.digest(), layouts(source))


@pytest.mark.parametrize("is_flat", [True, False])
@pytest.mark.parametrize("by", ["a warm-up", "a rewind", "a checkpoint"])
def test_gradients_that_the_script_holds_stay_the_parameters(by, is_flat):
    model, flat = torch.nn.Linear(2, 1), torch.zeros(3)
    held = [flat[:2].view(1, 2), flat[2:]] if is_flat else [torch.zeros(1, 2), torch.zeros(1)]
    model.weight.grad, model.bias.grad = held
    state = State([model], [])
    if by == "a checkpoint":
        through_a_file(State([torch.nn.Linear(2, 1)], []), state)
    else:
        state.mark()
        model(torch.ones(2)).backward()
        state.rewind() if by == "a rewind" else state.keep_room_for_gradients()
    assert model.weight.grad is held[0] and model.bias.grad is held[1]
    assert by == "a warm-up" or not held[1].any()


def test_an_optimizers_nested_state_keeps_its_types():
    def make():
        model = torch.nn.Linear(2, 2, bias=False).bfloat16()
        optimizer = torch.optim.SGD(model.parameters())
        optimizer.state[model.weight] = {"factors": [torch.rand(2), {"left": (torch.rand(2),)}]}
        return State([model, optimizer], [])

    through_a_file(source := make(), target := make())
    assert (target.digest(), layouts(target)) == (source.digest(), layouts(source))


@pytest.mark.parametrize("loads", ["the inner", "itself"])
def test_a_wrapper_shares_its_groups_with_its_inner_optimizer_after_a_load(loads):
    class Wrapper(torch.optim.Optimizer):
        def __init__(self, inner):
            super().__init__(inner.param_groups, {})
            self.inner, self.param_groups = inner, inner.param_groups

        def load_state_dict(self, state):
            loader = self.inner if loads == "the inner" else self
            torch.optim.Optimizer.load_state_dict(loader, state)
            self.param_groups = self.inner.param_groups = loader.param_groups

    source, target = (Wrapper(torch.optim.SGD([torch.ones(1)], rate)) for rate in (0.5, 0.1))
    (group,) = target.param_groups
    through_a_file(State([source], []), State([target], []))
    assert target.inner.param_groups[0] is target.param_groups[0] is group and group["lr"] == 0.5


def test_a_buffer_in_no_state_dict_is_state_though_the_passes_change_it_through_data():
    state = State([module := rotary(None, None)], [])
    state.mark(by_content=True)
    module.sin.data.add_(1)
    state.note_early_changes()
    assert [changes for _, changes in state.unsaved_buffers().values()] == [False, True]


@pytest.mark.filterwarnings("ignore:.*jit")
def test_a_scripted_module_can_be_tracked_and_copied():
    source, target = (State([torch.jit.script(torch.nn.BatchNorm1d(2))], []) for _ in range(2))
    source.modules[0](torch.randn(4, 2))
    source.mark(by_content=True)
    target.load(source.snapshot(Course()))
    assert target.digest() == source.digest() and len(target.buffers()) == 3


def test_buffers_may_differ_between_twins_also_under_another_object_that_holds_them():
    norm = torch.nn.BatchNorm1d(2)
    state = State([norm, Counts(model=norm.state_dict())], [])
    before = digests.of_tree(state.without_buffers())
    norm(torch.rand(3, 2))
    assert digests.of_tree(state.without_buffers()) == before
