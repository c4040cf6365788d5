# One error in a third of the job named every one of its hosts

**Found by** an independent model tester, as a lead beside crowd-1, and reproduced while that was mended.

**How it showed.** A third of the replicas raise one `FileNotFoundError`, as when a shard of the data is missing, and the rest get past that
point. With a real coordinator and 3,072 stand-in hosts, one verdict named 1,024 hosts for "their own error, which their twins do not share".

**Cause.** An error counted as shared only if more of a rank's twins had died of it than lived.

**Fix.** The same exception on three hosts or more is `shared_exception`, which names nobody. That is what the manual said. The rules' version is 10.

**Cost.** Where a rack's mount really is at fault, its replicas restart in place, and are stopped if the error returns. Before, they moved to
spares by luck of a false verdict.

**Test.** `tests/decider/test_crowds.py::test_one_error_on_several_hosts_names_none_of_them_though_most_twins_got_past`.
