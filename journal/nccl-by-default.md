# NCCL is the default, behind a self-test

## The problem

Gradients on a GPU crossed replicas through host memory, at about 1 GB/s a lane. A rank of the main
job holds 6 GB of them, which its port could reduce in 0.24 s. That is a far larger loss than all
faults together. NCCL [was off](the-group-across-replicas.md#nccl-is-off) because no GPU had run it,
and none has since. So the question was how to make a default safe that we cannot try.

## Options

| Option | Why it lost, or won |
|---|---|
| Keep the switch | Safe and slow, and few would find the switch |
| Turn it on, and fall back when a call fails | The failures that matter are hangs in an abort or a start. They take the rank's GPU with them, and come at the first fault, days into a run |
| Each rank tests two children on its own GPU | It needs no twins and overlaps with loading. But it does not cross hosts, so a wrong `NCCL_SOCKET_IFNAME` would pass, and then hang a job that used to work |
| Twins test each other's children as their first group forms | Chosen. It is the very path that gradients take, with the same class, and a child can be killed |
| The same for every joiner | Survivors would wait for a child's start at each rejoin. A joiner takes their word instead, and a host on which NCCL cannot form gets a verdict as before |

The test costs one more start of Python, CUDA and two communicators when a job starts. That is not
measured on a GPU.

## What reading changed

NCCL's manual allows an abort only on a non-blocking communicator, with no other thread in a call.
Ours was blocking, and nothing kept a launch out. A lock does now, but the abort waits only a second
for it, since a launch that is stuck needs the abort.

I expected a non-blocking communicator to make a stalled start cancellable. In PyTorch it does not:
`NCCLComm::waitReady` holds the communicator's mutex while it waits. So forming still has a thread
that can be left behind. Worse, the constructor now returns early, and the wait moves to the first
launch, which is on the script's thread. A sum of one value on the group's thread would wait there,
but it is a kernel, launched out of order with the script's own. The group's thread launches a sum
of no values instead.

## What is shown

Only on the stand-in: a job passes the test, and recovers from a kill and a stop. With a sum that is
wrong it trains on through host memory, and `status` says so. An abort that hangs fails the test at
its limit. If any of the reading above is wrong on a real GPU, the self-test should fail, and the job
is then as slow as before.
