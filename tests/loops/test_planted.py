"""Untracked state that no gradient shows. `planted` tries many more kinds."""

import pytest

pytest.importorskip("torch")

from tests.loops.planted import PLANTS, SOUND, Plant, run

pytestmark = pytest.mark.job


@pytest.mark.parametrize(
    ("name", "hosts", "path"),
    [
        ("counted rate beside a bare object", 2, "SGD['param_groups'][0]['lr']"),
        ("rate halved between phases", 2, "SGD['param_groups'][0]['lr']"),
        ("clipping limit", 1, "parameters[0]"),
    ],
)
def test_a_restarted_job_that_updates_otherwise_is_refused(tmp_path, name, hosts, path):
    result, output = run(PLANTS[name], "restart", tmp_path, hosts)
    assert result == "told", output
    assert f"another update than in the run that saved the checkpoint, in {path}" in output
    assert max(int(each.name[5:]) for each in tmp_path.glob("checkpoints/*/step-*")) == 10


def test_a_sound_one_passes_though_a_replica_had_no_part_in_the_kept_step(tmp_path):
    result, output = run(SOUND, "away and restart", tmp_path, hosts=3)
    assert result == "right", output
    assert "step 10 gives the same update" in output


def test_a_replacement_that_updates_otherwise_is_told_why_and_no_host_is_named(tmp_path):
    result, output = run(PLANTS["clipping limit"], "kill", tmp_path, hosts=3)
    assert result == "told", output
    assert output.count("[firstfault] Verdict") == 1  # for the kill


def test_what_a_module_keeps_outside_its_state_dict_raises_no_alarm_and_comes_back(tmp_path):
    kept = Plant(
        "model.register_buffer('mean', torch.zeros(()), persistent=False); model.seen = []",
        loss="model.mean += (1 - model.mean) / 9; loss = loss_of(x - model.mean)",
        after="model.seen.append(model[0].bias.data.sum())", export="model.seen",
    )  # fmt: skip
    result, output = run(kept, "restart", tmp_path)
    assert result == "right", output
    assert "is wrong" not in output and "different gradients" not in output


def test_an_average_of_the_weights_is_refused_before_any_fault(tmp_path):
    result, output = run(PLANTS["rebuilt average"], "restart", tmp_path)
    assert result == "told" and "Verdict" not in output


def test_an_export_is_by_a_process_that_has_run_every_step(tmp_path):
    result, output = run(PLANTS["history"], "kill", tmp_path)
    assert result == "right", output
