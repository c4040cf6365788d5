# A rehearsal overwrote a real export

**Found by** an independent model tester (K19).

**How it showed.** A script's own `torch.save` wrote a few steps' weights over the real ones.

**Cause.** Only `job.write` was redirected.

**Fix.** Each rank keeps a copy of an older file before it replaces or deletes it, and `run` puts those back. Python's audit
events show most such calls, and the native writers of `torch.save` and safetensors are wrapped.

**Options.** Refusing such a write would refuse a script that opens its log. An overlay mount would cover other native
writers, and lines before `join`, but needs privileges.

**Tests.** `test_a_rehearsal_leaves_the_scripts_own_files_as_they_were`.
