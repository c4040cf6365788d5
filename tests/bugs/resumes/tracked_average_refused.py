"""A running average of the weights that IS tracked is refused as untracked. No fault is needed.

buffers (default): it is in a tracked module's buffers, as in latent diffusion's LitEma.
saves: it is a tracked AveragedModel, with checkpoint_steps=1.
copy: it is a tracked AveragedModel, of which each block makes a working copy.
--control: a tracked AveragedModel, and nothing else.
"""

from trial import CONTROL, WORDS, Run, conclude, need, script

script("""
    import copy
    from torch.optim import swa_utils
    KIND = os.environ["KIND"]

    class Ema(nn.Module):
        def __init__(self, model):
            super().__init__()
            for name, each in model.named_parameters():
                self.register_buffer("of" + name.replace(".", ""), each.detach().clone())

        def update_parameters(self, model):
            for shadow, each in zip(self.buffers(), model.parameters()):
                shadow.lerp_(each.detach(), 0.1)

    job = firstfault.torch.join("checkpoints", checkpoint_steps=1 if KIND == "saves" else 100)
    model = build()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    ema = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.9))
    ema = Ema(model) if KIND == "buffers" else ema
    job.track(model, optimizer, ema)
    for step in job.steps(10, manual=True):
        with step:
            teacher = copy.deepcopy(ema) if KIND == "copy" else None
            loss_of(model, step.batch).backward()
            step.reduce()
            optimizer.step()
            optimizer.zero_grad()
            ema.update_parameters(model)
""")
kind, hosts = [*WORDS, *["buffers", "2"][len(WORDS) :]]
run = Run(f"--local-hosts={hosts}", KIND="plain" if CONTROL else kind)
need(run.status == 0 or run.said("running average"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('running average')}")
