"""What an agent still tells after its host has lost its ranks and their shared memory."""

from firstfault.job.view import Checkpoint, View
from tests.agent.driver import Driver, orders


def rebooted(agent):
    successor = Driver(at_s=500.0, memory=agent.memory)
    successor.wait(1)
    return successor


def test_it_gives_the_slot_of_its_latest_orders_though_those_changed_nothing():
    agent = Driver.training()
    agent.do("on_message", "c0", orders(9, mark=77))
    beat = rebooted(agent).beat
    assert (beat.slot, beat.mark) == (9, 77)


def test_it_gives_the_latest_checkpoint_until_a_full_restart():
    agent = Driver.training()
    for step in (30, 60):
        agent.publish(0, checkpoint=Checkpoint(0, step), checkpoint_folder=5)
        agent.wait(2)
    successor = rebooted(agent)
    assert (successor.beat.checkpoint, successor.beat.checkpoint_folder) == (Checkpoint(0, 60), 5)
    successor.do("on_message", "c0", orders(2, View(number=1, epoch=1, regroup=1, lineage=1)))
    successor.wait(2)
    assert successor.beat.checkpoint is None
