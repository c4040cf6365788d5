"""A generated loop under real DDP, with no firstfault: `torchrun under_ddp.py FOLDER`.

The first replica keeps the same journal as `script.py` does, so the replay can be held against it.
"""

import sys
import warnings
from pathlib import Path

import msgspec
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

sys.path.insert(0, str(Path(__file__).parents[2]))
from tests.loops.journal import Journal
from tests.loops.parts import Parts, Sum, draw_from, own_source
from tests.loops.recipe import Recipe


def train(folder):
    recipe = msgspec.json.decode((folder / "recipe").read_bytes(), type=Recipe)
    ranks = torch.arange(dist.get_world_size()).view(-1, recipe.shards)
    replica, shard = divmod(dist.get_rank(), recipe.shards)
    inside, _ = dist.new_subgroups_by_enumeration(ranks.tolist())
    twins, _ = dist.new_subgroups_by_enumeration(ranks.T.tolist())
    parts, source = Parts(recipe, shard, replica), own_source(recipe, replica)
    journal = Journal(folder, replica, shard)

    def communicate(requests):
        try:
            request = next(requests)
            while True:
                if isinstance(request, Sum):
                    dist.all_reduce(request.tensor, group=inside)
                else:
                    dist.broadcast(request.tensor, group=inside, group_src=request.source)
                request = requests.send(request.tensor)
        except StopIteration as stop:
            return stop.value

    def agree(score):
        dist.broadcast(score := torch.tensor(score, dtype=torch.float64), group=twins, group_src=0)
        return score.item()

    for number in range(recipe.steps):
        epoch = recipe.epoch_of(number)
        if number == 0 or number == recipe.epoch_end(epoch - 1):
            parts.begin_epoch(epoch)
            parts.forward = parts.no_sync = None  # so that the last wrapper's hooks go first
            parts.forward = DistributedDataParallel(
                parts.model, process_group=twins, find_unused_parameters=True
            )
            parts.no_sync = parts.forward.no_sync
        before = parts.fingerprint()
        parts.begin_step() if recipe.manual else parts.zero_grad(really=True)
        batches = {member: number * len(ranks) + member for member in range(len(ranks))}
        seed = batches[replica] if source is None else draw_from(source)
        journal.note("forward", number=number, batch=batches[replica], seed=seed, rows=None)
        loss = torch.tensor(communicate(parts.backward(batches[replica], seed)))
        dist.all_reduce(loss)
        shared_loss = loss.item() / ranks.numel()
        if replica == 0:
            gradients = {name: gradient.clone() for name, gradient in parts.gradients().items()}
            journal.note(
                "decided", number=number, batches=batches, before=before, gradients=gradients,
                shared_loss=shared_loss,
            )  # fmt: skip
        communicate(parts.after_reduce(number))
        if not recipe.manual:
            parts.update(number)
        if recipe.leaves_by == "break in block" and number + 1 == recipe.leaves_at:
            break
        communicate(parts.after_block(number, shared_loss, agree))
        if parts.is_done(number + 1):
            break
        if number + 1 == recipe.epoch_end(epoch):
            parts.end_epoch()
    if replica == 0:
        journal.note("end", number=number + 1, state=parts.fingerprint())


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    dist.init_process_group("gloo")
    train(Path(sys.argv[1]))
    dist.barrier()
    dist.destroy_process_group()
