"""Phase 2 sets `model.is_centred = True`, which starts a running mean in a buffer with persistent=False.

No fault. The setting must last. --control: the buffer is persistent.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")

    class Model(nn.Module):
        def __init__(self):
            super().__init__()
            self.net, self.is_centred, self.task = build(), False, "pretrain"
            self.register_buffer("centre", torch.zeros(1), persistent=CONTROL)

        def forward(self, x):
            y = self.net(x)
            if self.is_centred:
                self.centre.lerp_(y.detach().mean(0), 0.1)
                y = y - self.centre
            return y

    model = Model()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for task, total in job.phases([("pretrain", 10), ("finetune", 20)]):
        model.task, model.is_centred = task, task == "finetune"
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch, 1 if model.task == "pretrain" else -1).backward()
            if step.committed and job.leads:
                note(step=step.number, wanted=task, task=model.task)
""")
run = Run("--local-hosts=2")
need(run.status == 0, "the job did not finish", run)
wrong = [each["step"] for each in notes("task") if each["task"] != each["wanted"]]
conclude(
    wrong,
    f"exit 0; steps of finetune that ran with model.task == 'pretrain': {wrong}; "
    f"unverified: {bool(run.said('unverified'))}",
)
