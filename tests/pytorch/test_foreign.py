"""Starting from a folder of `torch.distributed.checkpoint`, and exporting one."""

from collections import Counter
from functools import partial
from itertools import count
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

import torch.distributed.checkpoint as dcp  # noqa: E402
from torch import nn  # noqa: E402
from torch.distributed.checkpoint import state_dict as library  # noqa: E402
from torch.nn.utils import prune  # noqa: E402

from firstfault.job.spec import Job  # noqa: E402
from firstfault.rank.folder import Turn  # noqa: E402
from firstfault.torch import Counts, StartFrom  # noqa: E402
from firstfault.torch.checkpoints.by_name import OtherModel  # noqa: E402
from firstfault.torch.checkpoints.foreign import Foreign, _tree, place  # noqa: E402
from firstfault.torch.loop.bookmark import Bookmark, Lines  # noqa: E402
from firstfault.torch.loop.course import Course  # noqa: E402
from firstfault.torch.loop.files import Duty, Exports  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402
from tests.pytorch.test_files import suspended  # noqa: E402
from tests.rank.test_folder import Lineage  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def trained(seed, steps=2):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Conv2d(3, 40, 3), nn.BatchNorm2d(40), nn.Linear(3, 3), nn.Linear(3, 3))
    model.to(memory_format=torch.channels_last)[3].weight = model[2].weight
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    for _ in range(steps):
        model(torch.randn(2, 3, 5, 5)).square().sum().backward()
        optimizer.step(), optimizer.zero_grad(), scheduler.step()
    return State([model, optimizer, scheduler], [])


def as_the_tutorial(model, optimizer, scheduler):
    weights, moments = library.get_state_dict(model, optimizer)
    return {"app": {"model": weights, "optim": moments, "step": 40}, "lr": scheduler.state_dict()}


def as_they_are(model, optimizer, scheduler):
    return {"net": model, "opt": optimizer, "sched": scheduler, "step": torch.tensor(40)}


def as_torchtitan(model, optimizer, scheduler):
    options = library.StateDictOptions(flatten_optimizer_state_dict=True)
    weights, moments = library.get_state_dict(model, optimizer, options=options)
    return weights | {"optimizer": moments, "lr_scheduler": scheduler, "train_state": {"step": 40}}


JOB = Job(tp=1, pp=1, dp=1, ranks_per_host=1, hosts=("h0",))


def foreign(folder, **options):
    return Foreign(StartFrom(folder, **options), JOB, 0)


def save_as_an_export(folder, state, course=None):
    course = course or Course(5, 5)
    tree = _tree(state, course, JOB, Bookmark.of(course, Lines.TO_THE_LOOP))
    dcp.save(tree, checkpoint_id=folder)


@pytest.mark.parametrize(
    ("built", "value"),
    [
        ({}, {"a": 1, 2: {}, (3, 4): [5]}),
        ({"gone": 1}, Counter({5: 1})),
        ([{"a": 1}], [{"a": 2}, {"b": torch.ones(2)}]),
        (torch.zeros(2), torch.full([2], 1 / 3, dtype=torch.float64)),
        (None, torch.ones(3)),
        ((), (torch.ones(2), 3)),
    ],
)
def test_an_object_gets_its_exported_state_whatever_form_it_was_built_in(tmp_path, built, value):
    save_as_an_export(tmp_path, State([nn.Linear(1, 1), Counts(value=value)], []))
    foreign(tmp_path).load(State([nn.Linear(1, 1), ours := Counts(value=built)], []))
    assert repr(ours.value) == repr(value)


def test_a_buffer_that_training_has_resized_comes_back_and_one_of_another_model_does_not(tmp_path):
    def banked(size):
        (model := nn.Linear(1, 1)).register_buffer("bank", torch.zeros(size))
        return State([model], [])

    save_as_an_export(tmp_path / "built", theirs := banked(2))
    theirs.objects[0].bank = torch.ones(3)
    save_as_an_export(tmp_path / "grown", theirs)
    foreign(tmp_path / "grown").load(ours := banked(2))
    assert ours.digest() == theirs.digest()
    with pytest.raises(OtherModel, match=r"model\.bank has the shape \[2\]"):
        foreign(tmp_path / "built").load(banked(3))


@pytest.mark.xfail(strict=True, raises=OtherModel, reason="pruning has renamed its parameter")
def test_a_model_that_training_has_pruned_starts_from_its_own_export(tmp_path):
    theirs = State([model := nn.Linear(2, 2)], [])
    prune.l1_unstructured(model, "weight", 1)
    save_as_an_export(tmp_path, theirs)
    foreign(tmp_path).load(ours := State([nn.Linear(2, 2)], []))
    assert ours.digest() == theirs.digest()


def test_another_programs_dict_gets_the_words_that_were_added_and_no_guessed_key(tmp_path):
    def loaded(added):
        tree = {"model": nn.Linear(1, 1), "Counts": {"seen": added, "milestones": Counter([5])}}
        dcp.save(tree, checkpoint_id=tmp_path / str(added))
        ours = Counts(seen={}, milestones=Counter([5]))
        foreign(tmp_path / str(added)).load(State([nn.Linear(1, 1), ours], []))
        return ours

    ours = loaded({"a": 1, "b": {"c": 2}})
    assert (ours.seen, type(ours.milestones)) == ({"a": 1, "b": {"c": 2}}, Counter)
    with pytest.raises(ValueError, match=r"Counts\.seen\.7 has no place here.*keys="):
        loaded({7: 1})


def test_a_model_that_was_not_exported_never_gets_anothers_weights_unasked(tmp_path):
    save_as_an_export(tmp_path, State([theirs := nn.Linear(2, 2)], []))
    ours = State([nn.Linear(2, 2), teacher := nn.Linear(2, 2)], [])
    with pytest.raises(OtherModel, match=r"keys=\{'model_2': KEY\}"):
        foreign(tmp_path).load(ours)
    foreign(tmp_path, keys={"model_2": "model"}).load(ours)
    assert teacher.weight.equal(theirs.weight)


def test_a_batch_that_was_yet_to_be_dealt_again_still_is(tmp_path):
    save_as_an_export(tmp_path, trained(1), course := Course(25, 49, [48]))
    assert foreign(tmp_path).course().unused() == course.unused()


@pytest.mark.parametrize("arranged", [as_the_tutorial, as_they_are, as_torchtitan])
def test_another_programs_folder_gives_its_state_and_step(tmp_path, arranged):
    dcp.save(arranged(*(theirs := trained(1)).objects), checkpoint_id=tmp_path)
    (found := foreign(tmp_path, batches=80)).load(ours := trained(2, 0))
    assert (ours.digest(), found.course().step) == (theirs.digest(), 40)


def test_what_a_folder_lacks_or_holds_twice_must_be_said(tmp_path):
    both = {"a": trained(1).objects[0], "b": (b := trained(3).objects[0])}
    dcp.save(both, checkpoint_id=tmp_path)
    for given, lacking in [({}, "step"), ({"step": 3}, "batches")]:
        with pytest.raises(ValueError, match=f"give StartFrom {lacking}="):
            foreign(tmp_path, **given).course()
    for keys, why in [
        ({}, "model could be under any of a, b"),
        ({"model": "b"}, "optimizer could be nowhere"),
        ({"model": "c"}, r"it has no c\.0\.weight"),
        ({"net": "b"}, "net is none of the tracked objects: model, optimizer, StepLR"),
    ]:
        with pytest.raises((ValueError, OtherModel), match=why):
            foreign(tmp_path, keys=keys).load(trained(2, 0))
    keys = {"model": "b", "optimizer": None, "StepLR": None}
    foreign(tmp_path, keys=keys).load(ours := trained(2, 0))
    assert ours.parameters()[0].equal(b[0].weight) and not ours.objects[1].state


@pytest.mark.parametrize(
    ("layers", "why"), [([4], r"model\.1\.bias has no place"), ([4, 5], r"has the shape \[4, 4\]")]
)
def test_another_model_is_refused(tmp_path, layers, why):
    dcp.save({"model": nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))}, checkpoint_id=tmp_path)
    with pytest.raises(OtherModel, match=why):
        foreign(tmp_path).load(State([nn.Sequential(*(nn.Linear(4, n) for n in layers))], []))


@pytest.mark.parametrize(
    ("listed", "why"), [(None, "needs their --tp and --pp"), (["another"], "other parameters")]
)
def test_an_optimizer_of_other_stages_is_refused_with_a_remedy(tmp_path, listed, why):
    model, optimizer, scheduler = trained(0).objects
    tree = as_the_tutorial(model, optimizer, scheduler)
    tree["app"]["optim"]["param_groups"][0]["params"] = listed
    apart = {} if listed else {"shard_0": {"app.optim.param_groups.0.params": ["0.bias"]}}
    dcp.save(tree | apart, checkpoint_id=tmp_path)
    with pytest.raises(ValueError, match=f"{why}.*StartFrom keys="):
        foreign(tmp_path).load(trained(1))
    foreign(tmp_path, keys={"optimizer": None}).load(trained(1))


def test_a_folder_that_is_no_checkpoint_is_refused(tmp_path):
    with pytest.raises(ValueError, match=r"no file \.metadata"):
        foreign(tmp_path)
    (tmp_path / ".metadata").write_text("half")
    with pytest.raises(ValueError, match="cannot be read"):
        foreign(tmp_path)


def test_an_export_is_whole_at_every_line_of_the_next_and_the_latest_stands(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)

    def begun(root, epoch):
        turns, turn = Lineage(root, 1).ranks[0], Turn(0, epoch, 13, 1)
        data = root / f"export/firstfault-1-{turn}.0"
        dcp.save({"step": epoch}, checkpoint_id=data)
        takes = SimpleNamespace(job_name="job", take_turn=turns.take_turn, turns_at=turns.turns_at)
        put = partial(Exports(takes).write, root / "export/.metadata", turn)
        return partial(place, data, Duty(turn, put))

    def exported(root):
        return foreign(root / "export", batches=0).course().step

    def overtake(root):
        assert exported(root) in (0, 1)
        begun(root, 2)()

    for line in count(1):
        begun(root := tmp_path / str(line), 0)()
        files = "checkpoints/foreign.py", "loop/files.py"
        if not suspended(begun(root, 1), line, partial(overtake, root), files):
            break
        assert exported(root) == 2 and len([*root.glob("export/firstfault-*")]) == 1
    assert line > 20 and exported(root) == 1


@pytest.mark.parametrize("odd", [None, "final", float("inf"), torch.arange(3)], ids=repr)
def test_a_folder_whose_step_is_no_number_serves_if_the_script_gives_one(tmp_path, odd):
    identities = []
    for name, step in ("odd", odd), ("plain", 40):
        dcp.save({"meta": {"global_step": step}}, checkpoint_id=tmp_path / name)
        start = foreign(tmp_path / name, step=0)
        assert start.course().step == 0
        identities.append(start.identity)
    assert identities[0] != identities[1]
