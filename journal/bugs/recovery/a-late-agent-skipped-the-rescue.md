# A survivor whose agent had just fallen silent was not asked to save

**Found by.** An independent model tester, as core-t8.

**How it showed.** A survivor's agent was suspended for 4 s, and a rank of the other replica died 1.2 s into that. The job went from step 65 back to step 0.

**Cause.** A host is unheard after 1.25 s, and its stand-in speaks only after 1.5 s and Python's start. In between, "not known yet" was taken for "cannot save".

**Fix.** For 5 s more, its last heartbeat stands unless a stand-in has said otherwise. Our first fix then preferred such a replica to one that sat out and was heard, which an existing test refused. So one that is heard goes first, if it has any steps to save.

**Test.** `test_a_survivor_whose_agent_has_only_just_fallen_silent_is_asked_to_save`, seen to fail without the fix, and the case.

**Cost.** If that host has really died, the restart waits for a save that cannot come. The host's own verdict ends that wait, as does the time that the steps at stake took. That was already so in the first 1.25 s.
