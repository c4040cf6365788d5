"""A rank that was replaced and acts anyway, with every check of its own skipped.

It is given the job's current view and step, so that each act is aimed exactly where a rank in
good standing would aim it. Only the receivers' fences stand in its way.
"""

from collections.abc import Collection

from firstfault.job.channels import pair_channel
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import Save
from firstfault.rank.driver.group import group_number
from firstfault.rank.driver.messages import Check, Part, Word
from firstfault.rank.driver.regroup import NOTHING, Claim, Claims, Mark, Settlement
from firstfault.rank.driver.vote import Ballot
from firstfault.rank.fence import Sender
from firstfault.rank.routes import Routes, address
from firstfault.sim.rank.effects import Effect, Post
from firstfault.sim.rank.messages import Chunk, Message
from firstfault.sim.rank.process import CHECKPOINT_STEPS

POISON = 0xBAD
STEPS_AHEAD = 3  # it aims at a few steps, as the job moves on while its messages travel


def acts(
    job: Job, sender: Sender, host: str, view: View, step: int, actions: Collection[str]
) -> list[Effect]:
    topology, rank = Topology(job), sender.rank
    routes = Routes(topology, view, rank)
    twins = tuple(address(topology, view, twin) for twin in topology.data_group(rank))
    # Its own successor is among the twins, so that is offered its state too.
    targets = tuple(dict.fromkeys((twins[topology.replica(rank)], *twins[:8], *routes.peers())))
    steps = range(step, step + STEPS_AHEAD)
    group, replica = group_number(view.number, 0), topology.replica(rank)
    far_ahead = Mark(step + 100, view.number)
    messages: list[Message] = []
    effects: list[Effect] = []
    if "join" in actions:
        claim = Claim(
            replica, (view.regroup,), far_ahead, NOTHING, True, 0, 0, False, 0, 0, 0, None
        )
        claims = Claims(frozenset([claim]))
        messages += [
            Part(sender, view.number, routes.regroup.channel, 1, claims),
            Check(sender, host),
        ]
    if "send_gradient" in actions:
        messages += [Chunk(sender, group, routes.data.channel, n + 1, POISON) for n in steps]
    if "commit_step" in actions:
        # Votes count from the view's start, which it cannot know, so it tries from both ends.
        seqs = {*range(1, STEPS_AHEAD + 1), *(n + 1 for n in steps)}
        messages += [
            Part(sender, view.number, routes.vote.channel, n, Ballot()) for n in sorted(seqs)
        ]
        due = Checkpoint(view.lineage, (step // CHECKPOINT_STEPS + 1) * CHECKPOINT_STEPS)
        effects.append(Save(View(), sender, replica, due, topology.shard(rank), b"%d" % POISON))
    if "serve_state" in actions:
        messages.append(Word(sender, view, Settlement(far_ahead)))
        messages += [
            Chunk(sender, group, pair_channel("copy", rank, twin), step, POISON)
            for _, twin in twins[:8]
        ]
    return [*(Post(targets, message) for message in messages), *effects]
