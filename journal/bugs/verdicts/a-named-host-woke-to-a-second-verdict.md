# A named host woke, and its failure got a second verdict that named nobody

**Found by.** An independent model tester, rules-m8.

**How it showed.** A frozen host was rightly named. When it woke, `status` told only of a new, unattributed incident. A fix
for starved agents had brought this in.

**Cause.** That fix believes a host's report of its own pause only if a probe missed its kernel. With no such report left,
nothing explained why the peers had given up.

**Fix.** The report also counts if an open verdict names that host already, so it can name no further host.

**Test.** `tests/attribution/test_rules.py`.
