# A quarantined node's cordon kept its first reason

**Found by** an independent model tester of the fix for [old cordons](a-new-install-kept-an-old-cordon.md).

**How it showed.** A node had a condition and was then quarantined. Its annotation still named only the condition, after that had gone. 0.4.0 did the same. But that annotation now says which cordons an empty ledger or a new install may lift, so by reading either would have opened the broken node.

**Cause.** The reason was written only with the cordon itself.

**Fix.** A quarantine replaces a condition as the reason.

**Test.** `test_a_cordon_for_a_condition_comes_to_say_that_its_host_is_quarantined` in `tests/kube/test_policy.py`.
