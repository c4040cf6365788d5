# A job that had been suspended whole had a goodput of 100%

**Found by.** An independent model tester, tools-n3.

**How it showed.** No rank ran for 40 s of 76, as after `scontrol suspend`. The report gave a range meanwhile, and 0 ms
afterwards.

**Cause.** A job that is not heard gets no verdict, so no record opened a charge.

**Fix.** When steps resume after 10 s or more with no host heard, and they account for under half of that time, a note
records the loss. Any coordinator's note clears the others' counts.

**Test.** `test_a_job_that_was_suspended_whole_is_charged`, and tools-n3.

**Costs and limits.** The first fix also charged a coordinator's own pause during an evaluation (launch-p7). Only silence that it
was awake for counts now. One that is cut off for a whole evaluation still takes that for an outage. A script with no hints is
not charged.
