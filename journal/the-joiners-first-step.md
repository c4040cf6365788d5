# A joiner runs the step that it copies

## The problem

The driver let a joiner take the others' sum with zeros, in whatever attempt it was waiting in. That
pauses nobody, and the simulator did it. But a real loop's block has then taken its branches by another
step's number, so the PyTorch shell ran the block again behind the driver's back, after the whole copy.
Real survivors waited for that copy, 0.88 s at the brief's size. Every simulated figure left the wait
out, and the exhaustive model checked a protocol that no user ran.

## The options

| Option | Survivors wait | Why it lost, or won |
|---|---|---|
| Take the sum with zeros in the old attempt | Nothing | The update may be applied by the wrong branch |
| Take the sum in the background, and run the block late | Nothing, once | Passes take as long for it as for the rest, so it is as late in the next step |
| Run the block on torn weights during the copy, and add zeros | Nothing | The step must be `committed`, yet its batch would not count. Every loop that audits its samples or its loss would be wrong |
| Let each layer wait for its own weights | One layer | A weight that is used outside its module's `forward` would be read torn, and silently |
| Copy the whole state, then run the step | 0.88 s | What PyTorch ranks did |
| Copy the weights, then run the step while the optimizer's state arrives | 0.12 s | Taken. Its gradient counts, so one replica-step fewer is dropped |

So a rejoin has a floor: the weights over the joiner's own link. A step cannot start on weights that
the last step's optimizer has not yet written. With even passes every survivor pays it, and that alone
is over a dead GPU's whole target of 0.1 s. Real passes are uneven, and then it matters only when the
joiner is the slowest replica: with a spread of 0.2, a dead GPU and its rejoin cost -0.07 s on average,
since the job was a replica short for two steps.

## Saying it in the driver

A replica's passes cannot be interrupted, so all its ranks must begin again or none. The shell had
settled that through PyTorch's store. The driver uses a reduction within the replica, whose result a
regroup can cut in two. So each claim counts the attempts that its rank has begun, and the settlement
brings the rest up to the most. A flag would not do: one rank may have cleared it for a second copy
while another still computes. With the count planted out, 2 of 400 random schedules stick.

Every member of a view now adds its gradient to every step. The zeros, the two lists of replicas in a
decision, and the shell's second protocol are gone. A vote that finds a replica odd decides nothing,
where it used to average that replica's gradient in. Its second sum is in the same view, so sums are now
tagged by group.

## What making the simulator honest showed

| Found | Cure |
|---|---|
| A regroup between an admission and the end of the copy made the joiner start in mid-step. All then waited for up to a whole step, and that window is a step long at every rejoin | The coordinators leave such a joiner out until the next boundary. Doing it in the fold would have changed old ledgers' views. [The ranks now settle it](standing-by.md) |
| A joiner skips the pause before its step, so it ran ahead. Its twins looked stuck, and were dropped and blamed | It is no control until it has decided a step. The real shell had that by accident |
| The first cure took the ledger's word, and dropped replicas that had trained while the coordinators were down | It goes by their heartbeats |
| A joiner whose group never forms held the job to its time-out | It sits out after half the stall limit. It first came back within the step and wedged it again, so a joiner never does |
| On real machines the joiner was 0.78 s late, and not 0.12 | Its 512 connections to donors were opened at the boundary. It opens them while it waits: 0.32 s at 3,200 ranks, and 0.21 at 24,576 |
