# A doubtful gradient, and no twin to ask

## The problem

Of 180 simulated runs that mixed wrong numbers with a second fault, 17 ended with a wrong state. All had two replicas, and in 16 the sound one was away. A lone replica computed a flagged batch again, and applied whatever came twice. A lasting error comes twice, and so does a bad batch.

## Options

| Option | Outcome |
|---|---|
| End a rank that has just lost a test, once it is alone | Built first. It mended 6 of the 16 by a rollback. In the other 10 the twin was gone before any test |
| End the rank at every such step | Not built. A bad batch would cost a rollback, and name a sound host |
| Skip the batch | Not built. A broken host would skip all its data, and a sound job would no longer train as under DDP |
| Always wait for a twin | Not built by itself. With the twin parked, the first bad batch would stop a sound job until a spare came |
| Repeat an earlier batch as a control, and wait if that has leapt too | Chosen |

I first meant to hold the control against the recent past. But a real loss spike grows over several steps, and soon every batch is five times a 20-step mean. So the control is held against its own norm of one update before, and only a leap counts.

A steady control is weak evidence for a NaN. Any two NaNs agree, so an error that comes in half of all passes gives NaN, sound, NaN one time in four. A NaN therefore also waits for a twin that is on its way.

The wait is a vote that decides nothing, repeated twice a second, at which any ready replica is let in. That is the path by which a replica with other weights is healed in the middle of a step, so the copy needed nothing new.

## What the wait showed

- The joiner repeated the held batch as its witness, differed, and was failed, since "new" spoke against it first. A result that is five times the other's now speaks first.
- The witness's difference and the flag each asked for the same test. The second request added nothing, which was read as "cannot be tested", and the only gradient was left out.
- If the update had wrecked the weights, the twin would copy them and agree. So a rank first looks at its own weights, and ends if they are not finite or have grown 100 times. The same settles two replicas whose weights differ, which used to end the job.
- A job that was restarted with one replica had no past to hold a spike against. A checkpoint now holds the screen's memory.

## A spike beside a bare loader

There no attempt can be dropped, so one spike of 1,000 times is the same evidence whether the data or the host made it. Leaving it out changes a sound job's training, and applying it harms a broken one's. It is applied and told of, unless no batch could give it (2^24 times, where a 32-bit sum keeps nothing of the twins' gradients), or it follows another. Three in a row cost the host its place, unless that replica has stood out since the loop began.

## Two broken replicas

The fuzzer's first 150 runs with up to three such faults ended 12 times with a wrong state. Some were the simulator's own, or had every replica broken. The rest showed three wrong guesses: that a NaN in most replicas is the job's, that two NaNs outvote a finite result, and that the median is sound. Two spikes of three set the median, so a whole norm is now held against the lower quartile and the past.
