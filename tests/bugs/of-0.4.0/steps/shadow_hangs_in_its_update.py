"""A shadow hangs in its update, in a job whose steps take 6 s. The manual says that a hung shadow holds
up one step by about 2 s. This one is dropped only after three steps' time.

It passes if no step is held up by more than 5 s.
--control: it hangs in its passes.
"""

import itertools

from trial import Run, conclude, need, script

script(
    """
    def may_hang():
        if step.number == 5 and job.stands_by and once("hang"):
            time.sleep(300)

    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    job.track(model, optimizer)
    for step in job.steps(20, manual=True):
        with step:
            CONTROL and may_hang()
            time.sleep(6)
            loss_of(model, step.batch).backward()
            step.reduce()
            CONTROL or may_hang()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed and job.leads:
            note(at=time.time())
    """
)
run = Run("--local-hosts=2", "--standby=1", "--spares=2", wait=False)
need(run.wait(240, until=lambda: len(run.notes("at")) >= 8), "the job did not train", run)
times = [each["at"] for each in run.notes("at")]
held_s = max(later - at for at, later in itertools.pairwise(times)) - 6
conclude(held_s > 5, f"the shadow held a step up by {held_s:.1f} s")
