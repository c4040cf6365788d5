# Hangs that came together counted as repeats of each other

**Found by** a run of forty faults in five seconds on real machines. An independent model tester had seen it in virtual time, where one of ten such hangs got "No host is at fault".

**How it showed.** A hung host had its provisional verdict, and 41 s later a second. Two others in its stage had hung in the same step, and had just had their plans.

**Cause.** Failures were taken to have come together only if their ranks were in one view. A hung rank goes on following views, so the first one's plan put all the others in a later view. Each then looked like the same batch's next victim.

**Fix.** A bundle says how long ago each earlier failure's replica left the view, and whether its batch could be dealt again within that step. A hang that is older than that repeats nothing. Nor does one in the same step, in a job with no global batch or standby.

**Test.** `test_hangs_that_cannot_be_of_one_batch_do_not_follow_from_each_other` in `tests/virtual/test_overlapping_faults.py`.

**Wrong guess.** We first compared the hung rank's view with the one in which the other replica left, taking it for the view in which it had stopped.

**What is left.** Under a global batch, a hang that begins in the same stage and step, after another's replica has left, may be in the share that it took over. It counts as a repeat, and so gets a second verdict. The last test of that file shows it, and is expected to fail.
