# A survivor whose agent had just fallen silent was not asked to save

**Found by.** An independent model tester, as core-t8.

**How it showed.** A survivor's agent was suspended for 4 s, and a rank of the other replica died 1.2 s into that. The job went from step 65 back to step 0.

**Cause.** A host is unheard after 1.25 s, and its stand-in speaks only after 1.5 s and Python's start. In between, "not known yet" was taken for "cannot save".

**Fix.** For 5 s more, its last heartbeat stands unless a stand-in has said otherwise. Our first fix then preferred such a replica to one that sat out and was heard, which an existing test refused. So one that is heard goes first, if it has any steps to save.

**Test.** `test_a_survivor_whose_agent_has_only_just_fallen_silent_is_asked_to_save`, seen to fail without the fix, and the case.

**What the fix broke.** A replica that has been asked is trusted though it is unheard. So if that host had really died, the restart waited 75 s for a save that could not come, where it had taken 1 s. An independent model tester showed that, as core-u3. A host that was unheard by the request is now given up once those 5 s are over, unless a stand-in speaks for it: `test_that_save_is_awaited_only_if_its_agent_or_a_stand_in_speaks_in_time`, seen to fail without it. That mend first asked whether a stand-in speaks now, so a blip of the training network gave up a save that was under way (core-u5). It is enough that one has spoken in this silence, which the same test holds.

**Cost.** Beside a survivor that has just died, the restart waits up to 5 s longer.
