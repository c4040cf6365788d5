# A coordinator that heard no host rolled the job back while a replica was saving it

**Found by** an independent model tester, as core-k1.

**How it showed.** One coordinator recorded that a replica was to save step 81. Another, cut off from all hosts, committed the full restart
1.2 s later, and the job went on from step 0.

**Cause.** An unheard host was excused only if this coordinator counted it as missed, and a deaf one counts nobody so. It only proposed a
second late, which is no help when the others have chosen to wait.

**Fix.** A host is taken to be gone only when a majority misses it. The fold also keeps the step that is being saved, which a deaf
coordinator may not have heard of.

**Test.** `test_a_save_that_was_asked_for_is_waited_for` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the
case.
