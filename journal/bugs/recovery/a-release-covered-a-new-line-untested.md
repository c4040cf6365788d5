# A release covered a newer fatal line, and its host was not tested

**Found by** reading, from W16 and K35.

**How it showed.** An agent was down at its host's release, and then found a fatal line in its backlog. The release voided it, and the host
trained.

**Cause.** A host was tested only if it was idle, and a majority of coordinators saw its agent away within ten minutes of the release.
Between jobs they may hear nobody, and then agree on no absence.

**Fix.** The agent knows when a release voids a line of its backlog, and now says so in an event. That fences the host until it passes, with
or without a place.

**Test.** `test_a_fatal_line_that_its_agent_finds_after_a_release_gets_a_holder_tested` in `tests/pool/test_agent.py`, seen to fail without
the fix.

**Still open.** If the line was new and the tests miss the fault, the host gets one more try. Dating such lines [caused five
bugs](../../convict-by-test.md#releases), and cannot help an undated one.
