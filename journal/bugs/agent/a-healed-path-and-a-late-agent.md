# A healed path could be named while its target's agent was late

**Found by.** A test of real processes that failed now and then.

**How it showed.** The verdict came 6 s after the cut had healed. In another run, one lost ping put a verdict off by 25
s.

**Cause.** When a handshake was answered before a ping, the probe forgot its past. So it was not marked as recovering,
and an open path looked new.

**Fix.** The probe keeps its age and its recovery. A frozen host's silence also keeps its age while no coordinator asks.

**Test.** The last two in `tests/agent/test_probes.py`.
