# Two alarms of the outside check on crowded cores

**Found by.** The outside check, with seed 640111. Two clusters ran at a time on four cores, beside other work. No sound host was
named or fenced. We take both alarms for mistakes of the check, which is unchanged until a second reader agrees.

**A kill that nobody saw** (`plain` and `unchanged`). `aside` failed with "h0 is suspect after only 1 earlier strikes". The check had killed an
agent with its stand-in, and 1.6 s later that host's rank. The new agent took 6 to 8 s to come back. By then the host had been named as
the unseen root. With no record of the exit, it was fenced until it passed its diagnosis. The check knows that it sent a signal, and
expects a strike alone. But to leave the host in service would restart its rank where no agent runs. The check could expect a
diagnosis after `unseen_root`.

**A plan that seemed early** (`defaults`). `certificates` failed with "epoch 10 acts on a stall of only 48.7 s". The host had been
dead for 50.5 s when that plan was drafted. The check adds the time since the verdict to the proof's window, and allows that
window to fall 1 s short of the truth. It fell 1.8 s short. The check could count from the fault that it injected.
