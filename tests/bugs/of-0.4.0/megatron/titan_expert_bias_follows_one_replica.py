"""torchtitan's mixture of experts trains otherwise under firstfault, with no fault and no warning.

Each router's bias moves by the first replica's tokens alone, and not by the whole step's.
The reference is torchtitan under torchrun, on the same two ranks. --control turns the bias off.
"""

from lab import CONTROL, end
from titan_lab import Titan, gap, scratch

folder, options = scratch(), "--model.name=deepseek_v3 --training.steps=30 --debug.seed=1"
balance = "0" if CONTROL else "1e-3"
plain = Titan(folder / "plain", options, BALANCE=balance).wait()
if plain.status != 0:
    end(2, f"set-up: torchrun ended with {plain.status}")
ours = Titan(folder / "ours", options, "--local-hosts=2", BALANCE=balance).wait()
if ours.status == 1 and any(
    word in "".join(ours.told("has failed")) for word in ("expert", "load_balance")
):
    end(0, "refused by name")
if ours.status != 0:
    end(2, f"set-up: the job ended with {ours.status}: {ours.told()[-1:]}")
a, b = ours.weights(), plain.weights()
biases = [
    [round(x, 4) for name in each if "expert_bias" in name for x in each[name].tolist()]
    for each in (a, b)
]
apart, where = gap(a, {name: each for name, each in b.items() if "expert_bias" not in name})
end(
    int(apart > 1e-4 or biases[0] != biases[1]),
    f"after 30 steps the bias is {biases[0]}, and {biases[1]} under torchrun; weights are {apart:.1e} apart in {where}",
)
