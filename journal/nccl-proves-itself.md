# NCCL proves itself

Through host memory, an H200's copies of 5.25 GB took 204 ms before any sum, and its CPU sketched the mean for 740 more. Over NCCL they
took 6.5 ms. But a survivor must abort a communicator and form another, and where a driver or a release hangs in that, no thread can be
got back. So `reduce_over="auto"` tries it first.

| Option | Why it lost, or won |
|---|---|
| Try it in the rank | A hang there is the very failure that is to be avoided |
| Try it in `doctor`, or in the agent | It would not meet the job's own twins, environment or PyTorch |
| A child that meets its twins through a `TCPStore` | Built earlier (bfe2d516). That store waits for name servers, and the child ran other code than a rank |
| **A child whose rank passes its cards on** | Chosen. It forms with a rank's own code, sums known values, aborts a sum that one twin never enters, and forms and sums again |

All twins get one answer, and keep it. A later process takes its twins' word, so no survivor waits for a test. A pass outweighs a failure,
since a pass is only ever of all twins, while a twin that was paused may have timed out alone. The child's output is dropped, or NCCL's
words about the abort would read as that host's errors. We first logged its last error, but the log patterns took a child's "out of memory"
for a fault of the twin that printed it. The log now has only our own words.

When one child raised, the others waited in NCCL for it, and their ranks for the whole 120 s. Twins now compare notes twice a second.

On the stand-in, an error, a wrong sum, a crash and an abort that hangs each send all twins to host memory (`tests/pytorch/test_proof.py`).

## As the default

It was first left off, since no GPU could be had to run it on, and 0.3.0's crash at exit over NCCL has no known cause. There is still no
GPU. But the route through host memory has not run on one in this version either, and it makes a step several times as long. So caution
bought nothing, and `"auto"` is the default. Each way in which NCCL could fail a job now meets something on the user's own machine:

| If NCCL | Then |
|---|---|
| Cannot form, abort, or form again | The self-test fails, and the job uses host memory |
| Crashes a process as it exits, after an abort | Likewise. The child used to leave by `os._exit`; it now exits as a rank does, and passes only by its status. A crash that comes one time in ten will mostly get past |
| Sums wrongly later | Each step holds the mean's sketch against the twins' own |
| Needs GPU memory that the script has used up | **Nothing catches that.** The buckets are one more copy of the gradients, so such a script must ask for `"host"` |

A job of one replica has no twins, so the default leaves its NCCL settings alone. When gradients on GPUs go through host memory, one rank
of each group says so in its heartbeat, and `status` gives the cost: the 204 ms above, or 40 ms for each GB.

A whole job with the default, a kill and a joiner runs on the stand-in, with a self-test that passes and one that fails (`test_nccl.py`).

**A joiner's state still comes over TCP.** It is pulled from several donors while they train, outside the group's order of calls. On NCCL
that needs a communicator for each donor, whose kernels would run beside the sums' in no agreed order, which is how NCCL deadlocks. That
cannot be made safe on a stand-in.
