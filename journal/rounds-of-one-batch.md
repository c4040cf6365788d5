# What an edit of a gradient means under a global batch

A replica adds up its share in `.grad`, so a line that clears or scales a gradient reaches the batches before it. Which those are depends
on who is away. 0.4.0 watched for such edits, and guessed whether each was meant for a batch or for a round, partly by whether the script
had called `len()`. It then moved gradients aside in the middle of the round. An independent model tester found six ways in which that
trained wrongly in silence, such as under DDP's `no_sync`, which averaged only what had not been moved.

The result is now defined by rounds of one batch, each of which begins with no gradient. In such a round, a line for the batch and a line
for the round are the same line, so nothing is left to guess. A longer round is only a faster way to the same sum.

| Option | Result |
|---|---|
| Every batch apart under `step.work`, with no watch | Exact, but it costs each healthy job a copy, or else the overlap. The buckets can hold the sum so far, or be summed in place during the last pass, and not both: an abort would lose the share |
| Rounds are never touched, and an edit within one is refused | A prototype passed nine of the tester's cases, seven by refusal. It needs the same watch. A share of one batch shows no edit, so the refusal can come at the first fault |
| Always rounds of one | No watch, but no pipeline could fill, and `no_sync` would save nothing |
| **Long rounds until an edit is seen, then the step anew in rounds of one** | Chosen. Six of those cases train rightly, and two are refused. A false alarm costs only time |

The watch stays, then, but it only chooses between two ways to compute one thing. It compares 256 elements of each gradient, and its
version, or all elements in a checked step or an unusual round. An edit through `.data` of other elements, in other steps, is missed, as it
was before. So is an edit of `buffers` in a round whose length the script knows, since Megatron's schedule rightly does that.

**Earlier steps.** What the gradients hold as the first batch begins is set aside, and added once to the mean. That comes after a round's
first lines, so whatever those do to it holds. A script may also clear just before its backward pass, which would leave no trace on zeros.
So negative zeros stand in. We first meant to drop whatever an optimizer had applied, but a skipped update is not applied, and its NaNs
would have been carried for good. To refuse all carrying would have refused each weight that no optimizer holds.

**Cost.** A job that only adds has one more hook for each weight. One that edits runs a step twice, once, and has two more passes over its
gradients for each batch. It needs no third copy, since earlier rounds lie in the buckets. A step with a second round sums nothing early.

The hooks were timed on a busy CPU, with 100 tiny weights and 8 batches, so that little else counts. Each figure is a run's least time for a
step. Nothing was timed on a GPU.

| The script | 0.4.0 | Now |
|---|---|---|
| Only adds | 26, 29 and 26 ms | 29, 40 and 29 ms |
| Masks a row after each pass | 32, 40 and 29 ms | 26, 30 and 26 ms |
