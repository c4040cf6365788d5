# A slow host that kept its place was charged too little

**Found by.** K54

**How it showed.** With no spare, a host at 1.6 times its twins' time cost 33 s, and was charged 7 s.

**Cause.** Its charge was settled by the first step after its verdict.

**Fix.** The charge stays open while the host keeps its place, and takes what each period runs over the usual pace, up to the
host's measured delay. The same run then gives 23 s at the ledger's last record, and a live report adds the rest.

**Test.** `test_a_slow_host_that_keeps_its_place_is_charged_for_as_long`.

**Costs and limits.** We expected this to mend the older expected failure too, at 1.2 times, and it gave 0 s of 14. That host
gets no verdict, so the ledger has nothing to charge. `report` lists it among the slow hosts. Charging it takes a new kind of
record, and a script with no hints shows nobody what it redoes.

**What the first fix broke.** A host that had recovered was charged for every later evaluation (launch-p5). It is now charged only
while the usual step is still long: `test_a_host_that_is_slow_no_more_is_not_charged_for_an_evaluation`.
