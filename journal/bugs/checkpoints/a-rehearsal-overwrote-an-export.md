# A rehearsal overwrote a real export

**Found by** an independent model tester (K19).

**How it showed.** A script's own `torch.save` wrote a few steps' weights over the real ones.

**Cause.** Only `job.write` was redirected.

**Fix.** Each rank keeps a copy of an older file before it replaces or deletes it, and `run` puts those back. Python's audit
events show most such calls, and the native writers of `torch.save` and safetensors are wrapped.

**What failed.** An independent model tester broke the first version in three ways (launch-m2): it began to watch only in `join`,
passed over a renamed folder, and followed links. The watch now begins as Python starts.

**Options.** Refusing such a write would refuse a script that opens its log. An overlay mount would cover other native writers and
programs too, but needs privileges.

**Tests.** `test_a_rehearsal_leaves_the_scripts_own_files_as_they_were`.
