# A killed rank's host went unnamed if its agent woke after five seconds

**Found by.** A developer, in a search for K65 on real processes.

**How it showed.** Under `firstfault run`, a node's command and its sentry were paused for 8 s, and its rank was killed. As the command
woke, the verdict was "a rank on node[0,2] has failed, and the evidence points at no host". It showed in three of four runs with pauses of over 7 s.

**Cause.** A failed job gets a rootless verdict after 5 s, unless a host is suspected or unheard. The woken agent's first heartbeat
ended that wait, and its record of the kill came 30 ms later. The simulator's agent reaps its ranks before it speaks, so the fuzzer could not show it.

**Fix.** The wait lasts for a settle time after the last look that had a suspect.

**Test.** `test_a_rank_that_was_killed_meanwhile_is_named_though_its_agent_speaks_before_it_looks`.

**What else was weighed, and costs.** Starting the 5 s anew after any overdue report would keep a large job waiting for the whole
65 s, since some host is always late. A failure with no root now restarts up to 2 s later, if a host was suspected after its third second.
