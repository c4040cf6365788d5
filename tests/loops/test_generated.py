"""Generated loops train under firstfault, through their faults, as in plain PyTorch.

`python -m tests.loops.batch` tries as many fresh ones as you like.
"""

import pytest
from msgspec.structs import replace

torch = pytest.importorskip("torch")

from tests.loops import journal  # noqa: E402
from tests.loops.recipe import Fault, Recipe, draw  # noqa: E402
from tests.loops.replay import Replay, Wrong  # noqa: E402
from tests.loops.trial import Trial  # noqa: E402

pytestmark = pytest.mark.job

RICH = Recipe(
    replicas=3, steps=12, manual=True, optimizers=("fused", "momentum"), schedule="plateau",
    blocks=(("channels last", "float32"), ("sparse", "float64"), ("branch", "bfloat16")),
    average="dict", clip="norm", micro_batches=2, data="own loader", score="evaluation",
    seeded_by_replica=True,
)  # fmt: skip


@pytest.fixture(autouse=True)
def one_thread():
    """As the ranks have, since results are compared bit for bit."""
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(threads)


def test_the_replay_agrees_with_real_ddp_and_not_with_a_run_that_is_a_little_off(tmp_path):
    assert Trial(RICH, tmp_path).under_ddp()["steps"] == RICH.steps

    def with_a_change(change, complaint):
        notes = journal.read(tmp_path)
        change(next(note for note in notes if note.kind == "decided" and note.number == 5))
        with pytest.raises(Wrong, match=complaint):
            Replay(RICH, notes)

    with_a_change(lambda note: note.gradients["head.bias"].mul_(1.0001), "is off by")
    with_a_change(lambda note: note.gradients.pop("stem.bias"), "has no gradient")
    with_a_change(lambda note: note.batches.pop(2), "gradient")
    with_a_change(lambda note: note.before.popitem(), "1 wrong value")
    with_a_change(
        lambda note: note.gradients.update(
            {k: g.contiguous() for k, g in note.gradients.items() if g.dim() == 4}
        ),
        "gradient is",
    )


def test_a_seed_always_draws_the_same_loop():
    assert draw(7) == draw(7) != draw(8)


@pytest.mark.parametrize("seed", [5, 1021, 1073])
def test_a_drawn_loop_trains_through_its_faults_as_in_plain_pytorch(seed, tmp_path):
    assert judged(draw(seed), tmp_path)["steps"] > 0


def test_an_epochs_export_is_written_though_the_replica_that_leads_dies_before_it(tmp_path):
    dies = Fault("raise", 0, "between epochs")
    recipe = Recipe(steps=12, epochs=2, exports=True, faults=(dies,))
    assert judged(recipe, tmp_path)["raise"] == 1
    assert not list(tmp_path.glob(".export-*"))


def test_a_replica_that_raises_while_its_twin_waits_at_an_epochs_end_is_replaced(tmp_path):
    recipe = Recipe(steps=12, epochs=2, manual=True, faults=(Fault("raise", 5, "after block"),))
    assert judged(recipe, tmp_path)["raise"] == 1


def test_an_epoch_that_an_operator_cuts_short_is_exported_only_by_the_rerun(tmp_path):
    stop = Fault("stop", 2, "after block", replicas_after=2)
    recipe = Recipe(steps=40, epochs=2, exports=True, faults=(stop,))
    assert judged(recipe, tmp_path)["stop"] == 1


def test_a_layer_that_the_next_epoch_freezes_stays_so_after_a_restart_between_the_two(tmp_path):
    lost = Fault("power loss", 7, "between epochs", replicas_after=2)
    recipe = Recipe(steps=12, epochs=3, skips_by="step", unfreezes=True, faults=(lost,))
    assert judged(recipe, tmp_path)["power loss"] == 1


def test_a_replacement_that_starts_while_its_twin_is_between_epochs_skips_no_epoch(tmp_path):
    faults = Fault("pause", 0, "between epochs", for_s=8.0), Fault("kill", 0, "between epochs", 1)
    recipe = Recipe(steps=30, epochs=3, unfreezes=True, faults=faults)
    assert judged(recipe, tmp_path)["rejoins"] == 1


def test_two_replacements_that_start_in_turn_at_an_epochs_end_skip_no_epoch(tmp_path):
    kills = (Fault("kill", 7, "before reduce", replica) for replica in (0, 1))
    faults = *kills, Fault("kill", 0, "in a load", 1)
    recipe = Recipe(replicas=3, steps=16, epochs=4, unfreezes=True, faults=faults)
    assert judged(recipe, tmp_path)["kill"] == 3


def test_a_replica_that_joined_as_an_epoch_ended_stands_in_for_a_lead_that_dies(tmp_path):
    faults = Fault("kill", 5, "before reduce"), Fault("kill", 5, "between epochs", 1)
    recipe = Recipe(steps=12, epochs=2, exports=True, faults=faults)
    assert judged(recipe, tmp_path)["kill"] == 2


@pytest.mark.parametrize(
    ("skips_by", "stops"), [("step", False), ("phases", False), ("phases", True)]
)
def test_a_replica_that_dies_as_an_epoch_is_left_early_comes_back(tmp_path, skips_by, stops):
    """It has asked its twin between earlier epochs, and its replacement gets those answers too."""
    faults = Fault("pause", 0, "between epochs", 1, for_s=0.5), Fault("kill", 11, "after reduce", 1)
    recipe = Recipe(steps=20, epochs=5, one_total=True, names_steps=True, skips_by=skips_by)
    assert judged(replace(recipe, exports=True, stops=stops, faults=faults), tmp_path)["kill"] == 1


def test_an_export_is_written_though_both_replicas_of_the_leads_host_die_before_it(tmp_path):
    faults = tuple(Fault("kill", 0, "between epochs", replica) for replica in (0, 1))
    recipe = Recipe(replicas=4, replicas_per_host=2, steps=12, epochs=2, exports=True)
    assert judged(replace(recipe, faults=faults), tmp_path)["kill"] >= 1


def test_a_lone_replica_with_no_spare_keeps_its_host_while_it_gets_further(tmp_path):
    faults = tuple(Fault("kill", step, "before reduce") for step in (3, 6, 9))
    recipe = Recipe(replicas=1, spares=0, steps=12, checkpoint_steps=1, faults=faults)
    assert judged(recipe, tmp_path)["kill"] == 3


def judged(recipe, folder):
    trial = Trial(recipe, folder)
    try:
        return trial.under_firstfault()
    finally:
        print(trial.output)
