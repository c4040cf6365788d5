"""Gradual unfreezing: each phase gives the optimizer one more layer. A new process in the third phase
ends up with the third layer in two groups, and the second in none.

All ranks are killed once in phase 3. The weights are held against plain PyTorch.
--swap: only one rank is killed. --control: no kill.
"""

import sys

from trial import Run, conclude, need, notes, script

script("""
    def make():
        torch.manual_seed(0)
        model = nn.Sequential(*(nn.Linear(8, 8) for _ in range(3))).requires_grad_(False)
        model[2].requires_grad_(True)
        return model, torch.optim.SGD(model[2].parameters(), 0.01, momentum=0.9)

    def unfreeze(model, optimizer, phase):
        if phase > 1:
            optimizer.add_param_group({"params": model[3 - phase].requires_grad_(True).parameters()})

    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model, optimizer = make()
    job.track(model, optimizer)
    for phase in job.phases([1, 2, 3]):
        unfreeze(model, optimizer, phase)
        for step in job.steps({1: 10, 2: 20, 3: 110}[phase]):
            with step:
                is_victim = job.replica == 1 or os.environ["SWAP"] == "False"
                if step.number == 38 and is_victim and not CONTROL and once(job.replica):
                    time.sleep(3)  # the ledger has the checkpoint of step 30 by now
                    kill()
                loss_of(model, step.number).backward()  # the same batch in both, for a simple oracle
                time.sleep(0.15 if os.environ["SWAP"] == "True" else 0)

    plain, plain_optimizer = make()
    for number in range(110):
        unfreeze(plain, plain_optimizer, {10: 2, 20: 3}.get(number, 1))
        loss_of(plain, number).backward(), plain_optimizer.step(), plain_optimizer.zero_grad()
    names = {each: name for name, each in model.named_parameters()}
    note(
        off=max((a - b).abs().max().item() for a, b in zip(model.parameters(), plain.parameters())),
        groups=[names[group["params"][0]] for group in optimizer.param_groups],
    )
""")
run = Run("--local-hosts=2", "--spares=1", SWAP="--swap" in sys.argv)
if run.status == 1 and "differs between" in run.output:
    conclude(True, run.output.splitlines()[-1][:200])
need(run.status == 0, "the job did not finish", run)
end = notes("off")[-1]
conclude(
    end["off"] > 1e-4,
    f"exit 0; off plain PyTorch by {end['off']:.2g}; the groups hold {end['groups']}",
)
