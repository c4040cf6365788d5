"""An automatic loop has a tracked warm-up, and builds a CosineAnnealingLR for its second phase.

Nothing steps that one, and it is not refused, so the rate never decays. No fault is needed.
`beside`: both are built before `track`, which is given only one. --control: no warm-up is tracked, and it is refused.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    from torch.optim.lr_scheduler import CosineAnnealingLR, LinearLR
    BESIDE = os.environ["BESIDE"] == "1"
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    warm_ups = [] if CONTROL else [LinearLR(optimizer, 0.1, total_iters=10)]
    decay = CosineAnnealingLR(optimizer, 30) if BESIDE else None
    job.track(model, optimizer, *warm_ups)
    for total in job.phases([10, 30]):
        if total == 30 and not BESIDE:
            decay = CosineAnnealingLR(optimizer, 20)
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch).backward()
    note(rate=optimizer.param_groups[0]["lr"])
""")
run = Run("--local-hosts=2", BESIDE=int("beside" in WORDS))
need(run.status == 0 or run.said("not tracked"), "the job failed otherwise", run)
rates = {each["rate"] for each in notes("rate")}
conclude(
    run.status == 0 and max(rates) > 1e-4,
    f"exit {run.status}; the last rate, which should be 0: {rates}",
)
