# An oracle for training loops

## The problem

A trial of 59 loops that people might write found 25 that trained wrongly, were refused for no reason or
lost files. The tests that existed compared twins with each other, and twins can agree and all be wrong.
They also used a few loops by the author of the code under test.

## How to compare

| Option | Why it lost, or won |
|---|---|
| Run real DDP beside each job | DDP cannot change its members from step to step. It is kept to check the replay |
| Replay in one process, and compare the final weights within a tolerance | No tolerance works. A bias before a batch norm has a gradient that is all rounding, and Adam scales that up to a full step. A tolerance wide enough for that hides a lost step. Rejected on paper |
| Make the sums exact, as with integer gradients | It rules out real layers and dtypes |
| Check each gradient to within rounding, then go on with the job's | Chosen. All else is then compared bit for bit, and the first wrong step is named |

Rollbacks make the history a tree. Ordering steps by time fails with a suspended rank, and a tracked list
of steps would make every loop change state after its block. So each rank notes a fingerprint of the state
that it trained from, and that must be one that the replay has reached.

## Wrong guesses

- The replay disagreed with real DDP on 7 of its first 45 loops, all by its own fault. Six times an
  infinite sparse gradient made the bound NaN. Once, two stages in one thread shared dropout's generator.
- It took a step as decided when `reduce()` returned. A new process's first attempt is a warm-up, so steps
  are now noted only once `committed`.
- The first faults struck only at four points of a step, and 167 of 168 loops agreed. The errors were
  between epochs and at a loop's end, and showed once faults were also drawn there and in another's recovery.

## Every batch

| Loops | Code | Agreed | The rest |
|---|---|---|---|
| 168 | Before the new `firstfault.torch` was merged | 167 | A rank's port lay in the machine's ephemeral range and was taken, so its replica was restarted without end. `run` now chooses ports outside that range |
| 12 | The same, with the warm-up | 4 | Four found no free ports on a crowded machine, and four met the warm-up that the oracle did not know. Two of those also had a real error: a joiner that arrived at an epoch's end ran off the end of its script |
| 240 | `77adb70` | 236 | One never ended: a twin that waited at an epoch's end showed no wait, so it was no control for a rank that had raised. Two lost an export when the replica that leads died between epochs; a deputy now stands in. One was the harness's own error |
| 300 | `7e5b785`, with more kinds of fault and loop | 300 | |
| 120 | `1d5663d`, after further changes to the driver and `firstfault.torch` | 120 | |

## Does it notice?

Six bugs were planted in `firstfault.torch`, each run with a recipe that has the part it breaks, and all
were caught: buffers not shared, `own=` not restored, carried gradients not saved, a lost batch not dealt
again, a gradient's layout lost, and no deputy. No bug was planted that repeats a forward pass.
