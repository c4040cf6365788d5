# A pass that had ended was read again under the next epoch's weights

**Found by** an independent model tester (clients-t20).

**How it showed.** Each epoch was one pass, and set its sampler's weights. One kill between epochs ended the job with a refusal.

**Cause.** A new process checked the old pass before it opened the next.

**Fix.** A place notes how many items its pass has, if its loader has only PyTorch's samplers. At that pass's end, items that differ are not
refused.

**Options.** It is still read first, so that any source which can be put back is. A rerun with another number of replicas is checked as
before.

**Tests.** `test_a_pass_that_has_ended_need_not_be_read_alike_again`.
