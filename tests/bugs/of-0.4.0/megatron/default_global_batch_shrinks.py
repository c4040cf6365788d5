"""With no --global-batch-size, a job of two replicas trains half of torchrun's batch and says nothing.

Megatron's default is one microbatch for each data-parallel rank. --control names that size.
"""

from lab import CONTROL, end, firstfault, gap, scratch, torchrun

folder = scratch()
arguments = "--train-iters 8" + " --global-batch-size 4" * CONTROL
plain = torchrun(folder / "plain", arguments, ranks=2).wait()
if plain.status != 0:
    end(2, f"set-up: torchrun ended with {plain.status}")
ours = firstfault(folder / "ours", arguments).wait()
if (
    ours.status == 1
    and "global-batch-size" in "".join(ours.told("has failed"))
    and not ours.figures()
):
    end(0, "refused by name before any step")
if ours.status != 0:
    end(2, f"set-up: the job ended with {ours.status}: {ours.told()[-1:]}")
got, wanted = (dict(each.figures())["iteration 8/"] for each in (ours, plain))
apart, _ = gap(folder / "ours/saved", folder / "plain/saved", 8)
end(
    int(got["consumed samples"] != wanted["consumed samples"] or apart > 1e-4),
    f"8 iterations on 2 ranks trained {got['consumed samples']:.0f} samples, and "
    f"{wanted['consumed samples']:.0f} under torchrun; weights are {apart:.1e} apart",
)
