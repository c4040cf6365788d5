# Two alarms of the outside check on crowded cores

**Found by.** The outside check, with seed 640111. Two clusters ran at a time on four cores, beside other work. No sound host was
named or fenced. We traced each alarm through its stored history and bundle, and both were mistakes of the check.

## A kill that nobody saw (`plain` and `unchanged`)

**How it showed.** `aside` failed with "h0 is suspect after only 1 earlier strikes".

**Cause.** The check had killed an agent, and 1.7 and 1.5 s later that host's rank. The stand-in had not answered, and the next agent was
not back, when the host was named as the unseen root 4.6 and 3.7 s after the agent's death. With no record of an exit, the host is
an origin, and docs/pool.md makes it a suspect until it passes a diagnosis. The check knew that it had sent a signal, and expected
the strike that a recorded exit gets. To leave the host in service would restart its rank where no agent runs.

**Wrong guess.** We first wrote that the check had killed the stand-in too. It kills only the agent's group. The stand-in is a new
Python process, and on these cores an agent took 6 to 8 s to start.

**The check now** accepts a suspect only if the finding is `unseen_root`, it had itself killed that agent at least 3 s before, and
no agent had been back for a second. Such a host must not be quarantined for its first origin. Every other kill is judged as before.
A second model reader accepted both changes, and noted that a stand-in which never starts would pass too. So the summary counts such roots.

## A plan that seemed early (`defaults`)

**How it showed.** `certificates` failed with "epoch 10 acts on a stall of only 48.7 s". The host had been dead for 50.5 s.

**Cause.** The check added the time since the verdict to the proof's window, and allowed that window to be 1 s old. This one came
from a probe report that was 1.3 s old. By the bundle, the oldest failed probe and the neighbour's wait reached 50 s at 0.3 and 0.4 s
before the plan, so the two clocks that a plan needs did agree.

**The check now** also uses its own clock, both ways. A plan that the proof makes early is accepted only if the injected stall had
lasted the whole limit, with no allowance. And a plan is now early if the host's last step was less than 49 s before it, whatever the proof says.

## Tests

`test_a_plan_is_timed_by_the_audits_own_clock_too` and `test_only_a_kill_that_nobody_could_see_makes_its_host_a_suspect`, in
`tests/audit/test_doctored.py`. The three histories, and three others, now have no violation. In four early verdicts' plans the
stall had lasted 50.02 to 51.56 s from its injection.
