# A new lead broadcast its placeholder

**Found by** a model that read the adapters' collectives. No release has it.

**How it showed.** Only in a test. A script keeps its rank in a variable, and only rank 0 works out a value. After
the lead has changed, the new lead's variable still says 1, so every replica gets its `None` or its zeros.

**Cause.** The lead passes for rank 0 only to lines that ask again.

| Option | Outcome |
|---|---|
| Give the script a number that compares as its present rank | Reasoned only. It misses `is_main = rank == 0` and the environment. And `if RANK == 0:` would then run in a process that has skipped rank 0's setup |
| Restart if the script has not asked since the lead changed | Reasoned only. The frameworks ask on its behalf, and `is_main_process` is true everywhere, so sound scripts would restart at each change |
| Restart if the new lead gives what it gave as a receiver, and no lead has ever sent that | Chosen. With no earlier broadcast to go by, `None` counts |

**Fix.** `integrations/placeholders.py` notices that. The lead then sends nothing, and all restart as if it
had been lost. After that, rank 0 leads again.

**What remains.** A placeholder is still sent if the first lead has sent that very value, as with a flag that is
seldom set (`test_nor_a_flag_that_is_seldom_set`, an expected failure). So is one that is not `None` at a hook's
first broadcast, and any if the job begins without its first replica.

**Cost.** A receiver hashes what it gives and what it gets. A sound script restarts once if a new lead's first
value happens to be the placeholder.

**Test.** `test_a_new_lead_sends_no_placeholder_though_its_script_has_kept_its_rank`.
