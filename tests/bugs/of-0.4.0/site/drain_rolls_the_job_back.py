"""Slurm drains both nodes that an elastic job trains on, as for firmware. The job has two spares.

follow_drains.py must not cost the job a trained step.
--control: only one node is drained. This needs root and slurm-wlm.
"""

from partition import CONTROL, Slurm, main, must, need, script, tell, until


def show(bench):
    slurm = Slurm(bench)
    text = script(10**6).replace('.write(".")', '.write(f"{job.step} " * step.committed)')
    bench.write(
        "train.py", text.replace('("checkpoints"))', '("checkpoints"), checkpoint_steps=5000)')
    )
    slurm.submit("python train.py", "--nodes=4", elastic="true", spares=2)

    def steps():
        return list(map(int, bench.read("steps-0").split()))

    need("step 200", lambda: len(steps()) > 200, 150)
    need("spares", lambda: len(bench.ask("status").get("ready_spares", ())) == 2)
    nodes = "h0" if CONTROL else "h0,h1"
    must(bench, "scontrol", "update", f"nodename={nodes}", "state=drain", "reason=firmware")
    before, count = steps()[-1], len(steps())
    print(must(bench, "python", slurm.shipped / "follow_drains.py"))
    until(lambda: len(bench.read("starts")) > 2, 60)
    later = len(steps())
    need("more steps", lambda: len(steps()) > later + 100, 120)
    lowest = min(steps()[count:])
    tell(bench)
    return lowest < before - 2, f"the job was at step {before}, and went on with step {lowest}"


main(show)
