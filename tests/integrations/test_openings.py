"""A new lead runs an opening hook again for what rank 0 sets up, and for nothing else."""

import copy
import logging
import pickle
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from firstfault.integrations import world  # noqa: E402
from firstfault.integrations.openings import Openings  # noqa: E402


class Rig:
    def __init__(self):
        self.job, self.model = SimpleNamespace(leads=False), torch.nn.Linear(1, 1)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.5)
        together = SimpleNamespace(job=self.job)
        self.openings = Openings(together, self.model, lambda: [self.optimizer])

    def asks(self):
        world.Lead.asked += 1
        return self.job.leads

    def lead(self):
        self.job.leads = True
        self.openings.catch_up(lambda _: nullcontext())


class Meter:
    def __init__(self):
        self.best, self.file = 0, None


def test_what_it_fills_in_place_and_the_rate_stay_as_training_has_left_them():
    rig, average = Rig(), torch.nn.Sequential(torch.nn.Linear(1, 1))
    owner = type("Average", (), {})()
    vars(owner).update(shadow={}, listed=[], module=average, meter=Meter(), files={})

    def begin():
        owner.shadow["weight"] = rig.model.weight.detach().clone()
        owner.listed[:] = [0]
        average[0].load_state_dict(rig.model.state_dict())
        owner.meter.best = 0
        rig.optimizer.param_groups[0]["lr"] *= 2
        if rig.asks():
            owner.files["log"] = owner.meter.file = owner.timer = "open"

    rig.openings.run(owner, begin)
    owner.shadow["weight"].fill_(7)
    owner.listed.append(1)
    average[0].weight.data.fill_(8)
    owner.meter.best = 9
    rig.lead()
    assert (owner.shadow["weight"].item(), average[0].weight.item(), owner.meter.best) == (7, 8, 9)
    assert (owner.listed, rig.optimizer.param_groups[0]["lr"]) == ([0, 1], 1)
    assert owner.files["log"] == owner.meter.file == owner.timer == "open"


def test_a_gradient_is_not_hooked_twice():
    rig = Rig()
    rig.openings.run(rig, lambda: (rig.model.bias.register_hook(lambda g: 2 * g), rig.asks()))
    rig.lead()
    rig.model.bias.sum().backward()
    assert rig.model.bias.grad.item() == 2


class Timed(torch.nn.Module):
    def on_epoch_begin(self):
        self.began = 1

    def on_epoch_end(self):
        return self.began


def test_a_module_can_be_saved_whole_in_the_epoch_in_which_the_lead_has_changed():
    rig, module = Rig(), Timed()
    rig.openings.note_epoch("on_epoch_begin", [module], Timed.on_epoch_begin)
    rig.lead()
    assert module.on_epoch_end() == 1
    assert pickle.loads(pickle.dumps(module)).on_epoch_end() == copy.deepcopy(module).began == 1


def test_a_log_that_rank_0_has_begun_is_not_emptied_by_a_new_lead(tmp_path):
    rig, log = Rig(), tmp_path / "log.csv"
    rig.openings.run(Meter(), lambda: rig.asks() and log.write_text("step\n"))
    log.write_text("step\n1\n")  # by the first lead
    rig.lead()
    assert log.read_text() == "step\n1\n"


@pytest.mark.parametrize("begun", ["step\n1\n", "", None])
@pytest.mark.parametrize(
    "opener",
    [lambda log: log.open("w"), lambda log: logging.FileHandler(log, "w").stream],
    ids=["plain", "logging"],
)
def test_a_new_lead_goes_on_in_it_through_the_file_that_it_keeps_open(tmp_path, opener, begun):
    rig, log, owner = Rig(), tmp_path / "log.csv", Meter()

    def begin():
        if rig.asks():
            owner.file = opener(log)
            owner.file.write("step\n")

    rig.openings.run(owner, begin)
    if begun is not None:
        log.write_text(begun)
    rig.lead()
    with owner.file:
        owner.file.write("2\n")
    assert log.read_text() == (begun or "step\n") + "2\n"
