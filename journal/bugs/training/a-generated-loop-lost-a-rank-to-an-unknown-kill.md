# A generated loop lost a rank to a kill that nobody is known to have sent

**Found by** the full test suite, once, in `test_a_drawn_loop_trains_through_its_faults_as_in_plain_pytorch[1073]`.

**How it showed.** Rank 0 died of signal 9 in step 18, when no fault was due. The product named it, restarted its replica and finished. The test failed since no fault explained that plan.

**What was ruled out.** The ledger has no plan or stop before the death. The recipe has no kill. The kernel logged no OOM kill. No rank's code sends that signal to a rank.

**Likeliest cause, not proved.** Eight other fault-injecting jobs shared that machine and its 32,768 process ids, at a load of 70. One that signals a process by an old id would do this.

**State.** It passed when run again, which does not clear it. If it returns on an idle machine, trace the sender with the kernel's `signal_generate` event.
