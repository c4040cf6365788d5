# When every host has a port down, all are named for one dead link

**Found by.** An independent model tester (core-g2). It is open, and no fix has been tried.

**How it showed.** As an elastic job started, every host logged that an unused port was down, and one host's training
port died. All three hosts were named, and the job was held.

**Cause.** By reading: a host with a port down is no witness, so nothing shows that the sound ones answer. Each is then
timed by its wait for the dead one.

**What to try.** Count a probe that was answered, whichever ports its sender has down, and ask such hosts when there are no others.

**Test.** The script, as an expected failure.
