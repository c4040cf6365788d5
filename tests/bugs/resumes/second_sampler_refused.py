"""Phase 2 reads the same sampler as phase 1, and also a larger batch of that data to log a training loss.

offset: phase 2 has a larger batch size, and numbers its batches from its own start, so it skips nothing.
--control: the second sampler has another seed.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model, data, is_offset = build(), torch.randn(64, 8), os.environ["KIND"] == "offset"
    small, large = job.sampler(data, 16), job.sampler(data, 32, seed=int(CONTROL))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for phase in job.phases([1, 2]):
        for step in job.steps(4 * phase):
            with step:
                rows = large[step.batch - 4] if is_offset and phase == 2 else small[step.batch]
                model(data[rows]).square().mean().backward()
                if step.number and step.number % 4 == 0 and not is_offset:
                    note(loss=model(data[large[0]]).square().mean().item())
""")
run = Run("--local-hosts=1", KIND="".join(WORDS))
need(run.status == 0 or run.said("counts batches"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('counts batches')}")
