"""Megatron-Core with overlap_param_gather: after a `break`, a save holds weights of two steps.

A replica has two ranks. The script leaves `train` by `break` after step 6, and saves as the manual
says, by `dist_checkpointing.save` after the loop where `job.leads`. It is compared with a job whose
`steps` is 6. There is no fault. The control leaves by `job.stop()`. REPO names the checkout, whose
tests have the model and the stand-in for a GPU.
"""

import os

import torch
from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    torch.set_default_dtype(torch.float32)
    sys.path[:0] = [f"{os.environ['REPO']}/tests/{each}" for each in ("integrations", "pytorch")]
    sys.argv[1:] = ["sharded", "overlap"]
    import with_megatron as gpt

    del __file__
    gpt.job = job = firstfault.torch.join(f"saved-{RUN}")
    _, gpt.chunks, gpt.optimizer, gpt.scheduler = gpt.build()
    parts = gpt.chunks, gpt.optimizer, gpt.scheduler, gpt.forward_step, gpt.read
    sizes = {"global_batch_size": 16, "micro_batch_size": 2, "seq_length": 16}
    for result in gpt.train(job, *parts, steps=6 if RUN == 1 else 20, **sizes):
        if RUN == 2 and CONTROL and result.step == 5:
            job.stop()
        if RUN == 2 and not CONTROL and result.step == 6:
            break
    note(step=job.step)
    if job.leads:
        os.makedirs(f"out-{RUN}", exist_ok=True)
        gpt.dist_checkpointing.save(gpt.chunks[0].module.sharded_state_dict(), f"out-{RUN}")
""")


def weights(folder):
    from torch.distributed import checkpoint

    kinds = checkpoint.FileSystemReader(folder).read_metadata().state_dict_metadata.items()
    state = {name: torch.empty(kind.size) for name, kind in kinds if hasattr(kind, "size")}
    checkpoint.load(state, checkpoint_id=folder, no_dist=True)
    return torch.cat([state[name].flatten() for name in sorted(state)])


shape = "--local-hosts=2", "--nproc-per-node=2", "--tp=2"
for _ in range(2):
    run = Run(*shape, REPO=os.environ.get("REPO", os.getcwd()))
    if run.is_refused and run.number == 2 and not CONTROL:
        conclude(False, "the script was refused")
    need(run.status == 0 and run.last("step") == 6, "the job did not end at step 6", run)
apart = (weights(FOLDER / "out-1") - weights(FOLDER / "out-2")).abs()
share = (apart > 1e-6).float().mean()
conclude(share > 0, f"{share:.0%} of the saved weights are not step 6's, by {apart.max():.2g}")
