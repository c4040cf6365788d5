# Second runs of the checks of numbers

Of 125 fresh generated loops from seed 710000, 123 agreed with plain PyTorch. The first 60 ran
before this round of fixes, and the rest after most of it, with the stricter bound on repeats.
710098 and 710100 passed their 150 s at low priority on crowded cores, one as it shut down and one
as a replica restarted. With less load both agreed, in runs of under 100 s.

`experiments/wrong_numbers/mixed_kernels.py` ran each bfloat16 model again on CPUs, through 170
patrols of three batches, a kill and a full restart. Each exited 0 with nobody named for its
numbers, and withheld the planted NaN and spike. In the ResNet, the host with the slower kernels was
named as slow.

No GPU could be had in six more tries, so `tests/gpu` has still not run.
