"""A member that is asked to save gives up its sum only if that keeps its script from saving."""

import pytest

from firstfault.job.spec import Job, Timing
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.fence import Sender
from tests.rank.twins import Twins


def of(kind, made):
    return [each for each in made if isinstance(each, kind)]


@pytest.mark.parametrize("is_held", [False, True])
def test_a_rank_that_is_asked_in_a_sum(is_held):
    job = Job(hosts=("h0",), ranks_per_host=1, timing=Timing(step_s=0.3))
    driver = Driver(Topology(job), Sender(0, 0, 1), View(), "h0", 100)
    (form,) = of(effects.Form, driver.start(6))
    driver.introduce(form.group, b"")
    driver.formed(form.group)
    driver.offer()
    driver.reduced(form.group)
    driver.applied()
    assert of(effects.Reduce, driver.offer())
    assert of(effects.Save, driver.learn(View(number=1, rescuer=0))) == [effects.Save(7)]
    assert driver.unanswered and not of(effects.Abort, driver.resend())
    if not is_held:
        driver.saved(7, True)
    assert len(of(effects.Abort, driver.resend() + driver.resend())) == is_held
    driver.saved(7, True)
    assert driver.checkpoint == Checkpoint(0, 7)


@pytest.mark.parametrize(
    ("how", "saves"),
    [({"save": False, "gather": True}, True), ({"save": True}, True), ({"save": False}, False)],
    ids=["at a loop's end", "for its checkpoint", "after the script's last lines"],
)
def test_a_rank_that_waits_to_leave_saves_only_the_state_that_its_loop_left(how, saves):
    twin = Twins().drivers[1]
    assert twin.step == 7 and not of(effects.Save, twin.leave(**how))
    assert of(effects.Save, twin.learn(View(number=1, rescuer=1))) == [effects.Save(7)] * saves
