# A long-held job was rolled back as its silent host came back

**Found by.** An independent model tester (core-t10 and core-t12).

**How it showed.** A host was cut off or lost power, and the job was held for over three time-outs for want of it. As it came back,
one verdict suspected a sound host too, and another named nobody. That one's full restart asked no replica to save, and struck the sound host.

**Causes.** There were three.

- The patience for a stall with no root had run on while the named host explained the stall. So the first look without a root used it up.
- A returning host's kernel answers before its agent. That looked like a stalled agent, whose only waiter may have a dead GPU.
- With those two mended, the cut still ended in a rollback 37 s after the return. TCP had backed off for longer than three time-outs of 12 s.

**Fix.** The patience starts when a held verdict's root was last shown. An ambiguous `unseen_root` adds nothing to a verdict that has
named its unseen hosts as away. After such a verdict, an elastic job is not given up while TCP may still be backing off. Bundles of
rules 7 are judged as before.

**Wrong guess.** [The fix for a release](a-released-host-left-no-root.md) had treated one way in which a root leaves the evidence. It
stays, since a job can be held for long after a release.

**A fourth cause.** The same tester once saw both ends of the healed path named, and we then saw another rollback with `long_hold.py freeze
--paused`. A cut's end was forgotten if a handshake got through before a ping did, since the probe then looked like one of a stalled
agent. Such a probe is now recovering too, if its target's kernel had been away for over 3.5 s. Any recovering path gives TCP its time.

**What stays.** `long_hold.py freeze --paused` passed once for us after that, and rolled back in one of a tester's two runs. The woken
host moves, so its verdict closes, and then no probe may say that the path is recovering. We did not trace why. It takes a time-out under
40 s. Giving every elastic job's older wait that time is left to try.

**Test.** `test_a_long_held_job_loses_no_step_when_its_host_returns`, `test_nor_while_tcp_may_still_back_off_from_a_cut_that_began_the_wait`,
the last in `tests/agent/test_probes.py`, and `core/long_hold.py`.

**Cost.** If the job stays stuck with no root after its named host has returned, its restart comes three time-outs after that return, or up to
120 s if that is longer. Before, a long hold had used that wait up.
