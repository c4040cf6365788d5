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
| 40 | `82c1517`, with the overlap, the rejoin in two waves and background saves | 40 | |
| 120 | `8dc3b26` | 119 | An export was lost: the lead sat out, came back only to leave, and its deputy took that for a written file. A deputy now looks for the lead's mark |
| 120 | `01f0cb6` | 120 | |
| 300 | `d0b7940` | 297 | Two resumed by `job.step` from an epoch's last checkpoint, and a second load unfroze a layer that the next epoch had frozen. One was the oracle's: it asked a step that was run again after a rollback to round as before |
| 300 | `cdd7201` | 299 | Seed 12088: a replacement that started while its twins were between two loops took the end of the first for the end of its own. It ran the next epoch's lines early, and trained with a layer frozen |
| 148 | `47135a1` | 147 | Seed 13010, the oracle's. A replica called `sys.exit(0)` at step 28, and all ranks were killed before that step was saved. The job rightly went back to step 27 and stopped at 44, and the oracle took the exit for a second end. An exit now counts as an end only once the job has left the loop, and must still come at a step where the replay stops |
| 300 | `47135a1` | 299 | Seed 14230: two replicas were replaced at an epoch's end. The second asked the first how many loops had ended, and that one knew only once it had reduced. So the second ran two epochs ahead, with the wrong layer frozen. Every joiner is now told the count |
| 200, with `--at-ends` | `8a77e7a` | 199 | Seed 15144: the lead took an epoch's last step alone and died before its export. Only a member of the last step could be deputy, so the file was lost. One that joined as the loop ended now can |
| 300 | `0b7ba3f` | 299 | Seed 16083: a lone replica with no spare was killed three times, further on each time. The third strike quarantined its only host, which ended the job. `run` now keeps such a host, as it already did for an unchanged script |
| 300 | `faa0963` | 300 | None, of seeds 17000 to 17299. They took 12,794 steps through 487 faults and 169 rejoins |
| 86 | `905bcab` | 86 | None, of seeds from 35000 |
| 56 | Just before `109854d` | 56 | None, of seeds from 36000 |
| 42, with `--rounds` | `de51cd1` | 38 | Seed 37013 met [a hole in a fresh fix](bugs/training/holes-in-the-steps-that-make-up.md), and 37016 [a stale twin](bugs/training/a-stale-twin-and-an-iterator.md). Both are fixed. Seed 37038 [lost an export](bugs/training/lead-and-deputy-both-died.md), which is open. Seed 37023 was in its last restart at the limit of 150 s, on two overloaded cores. Run again, it agreed after 145 s |
| 41, with `--rounds` | `13f9f1a` | 41 | None, of seeds from 38000 |
| 104, of all seven kinds | `8fca5fae` | 95 | Seeds 910000 to 910103, on an overloaded machine. No state differed from the replay. Four were the judge's, which did not know that two of five replicas run a control, and pass the mended one. Seeds 910059 and 910078 were at steps 48 and 57 of 58 at the limit of 150 s. Seed 910069 carries a sum in buffers that it does not track, and was refused at its rerun, with the line to add. Two trained rightly and cost time. In 910021 a sound replica sat out while it waited for a frozen twin, and had to restart for its bare loader. In 910039 a survivor with flat buffers ran some steps' passes twice. All five are [explained below](#five-seeds-run-again) |

Since the batch of 240, nearly every real error has come at a loop's end, where only a quarter of the faults
are drawn. So `--at-ends` draws six short epochs, and puts two to four faults about the end of one.

## Five seeds, run again

Each ran by itself on three cores of a busy machine, at `d29247be`. None trained wrongly.

| Seed | Run again | Cause | It is |
|---|---|---|---|
| 910021, `--at-ends` | The same, twice | A rank was suspended between two loops | Two open bugs |
| 910039, `--flat` | The same | A lone replica gave a flagged gradient a second try | By design. The judge is wrong |
| 910059, `--flat` | Agreed in 103 s | Five full restarts took 82 s of the first run | No hang |
| 910078, `--whiles` | Agreed in 49 s | The lone survivor waited at three epochs' ends for a new process, 20 to 29 s each | No hang |
| 910069, `--flat` | Refused again | It lacks a flat sum, and its bare iterator rules out a second attempt | A break that the changelog lists |

**910021.** Between two loops a rank calls itself finished, until a thread of its hears that a twin has begun the next. A suspended process runs no such thread, and its agent lists no finished rank as late. So replica 1 never sat out, though [the manual](../docs/recovery.md#who-sits-out) gives that a second. With only that fault, for 80 s, jobs of two and of three replicas stood still for all of it. The host was named after 50 s, and the plan waited as it does for an evaluation. We did not wait for that time-out.

The second bug needs the first, as far as we saw. The heartbeats had replica 1 at point 0 and not late, replica 0 waiting across replicas at point 1, and replica 2, which had just rejoined, waiting at point 3. `_left_behind` took point 3 for having got through, and ignored the twin that had not come. We did not trace why the two points differ. The restart that followed is [by design](../docs/state.md) for a bare loader.

In a copy of the source, we had `Vitals._late` pass over a finished rank only if it is not suspended. The seed then agreed, and in the job of two the suspended replica sat out and came back. That came too late for this release, and we did not try it after a script's last loop. Both have since been fixed: [the first](bugs/recovery/suspended-between-loops.md), and [the second](bugs/recovery/a-waiting-replica-was-left-behind.md).

**910039.** The flat buffers were a wrong guess: the loop does the same without them. Its gradient's norm leaps from 0.2 to 8 in two steps, just as the twin sits out. A log in `_follow_the_only_flag`, in the run without them, showed scores of 7 to 15 at steps 2 and 3, against a limit of 5. With no twin to test it, the replica computes such a batch once more. [The manual](../docs/numbers.md#what-a-test-finds) had the screen, and now has that second try too. `_check_nothing_redone` excuses only the repeats of a twin's batch, so this seed still fails it.

**910059 and 910078.** Neither first run had hung. The first was still taking steps at the limit. Its fifth restart was for `1 / committed` after a loop of which a new process had trained no step, which [the manual](../docs/pytorch.md) says to guard. The second had saved its last step, and its replacement had been starting for 27 s. That replica never trained again: each new process arrived after an epoch had ended by `break`, and so had to start again. Its third fault, at a rejoin, struck in neither run.

**910069.** 0.3.0 (`d7f24419`) trains it rightly through both faults. Its checkpoint of step 10 lies within a sum, and that release [guessed](bugs/training/a-cleared-flat-sum-came-back.md) that the sum was owed, which is so here. The changelog's row for a sum "beside a bare loader" covers it, and now says that the refusal comes only in a new process. The first run's log lists the buffers as untracked, but does not warn of a refusal for the sum.

## Two limits that hid wrong training

| Limit | Options | Taken |
|---|---|---|
| A `DataLoader` that is not tracked starts again in a new process, so its replica repeats data | Skip as many batches as it had read, which is right only if its order repeats. Refuse every such loader, which refuses evaluations. Refuse at the swap, which ends a job hours in | Refuse in the third step, if one iterator was read in both steps before, the script never asked for `step.batch`, and `own=` is empty |
| A joiner applied a change that its donor's passes had already made through `.data`, and that gradient counted | Run its passes again once it is mended, which applies the change twice again. Hash the weights in every step with a replica away, which on a GPU goes through host memory | Hash them before and after the passes of each loop's first attempt. Those that differ are copied at the top of a step, as are those whose version changes |

## Does it notice?

Six bugs were planted in `firstfault.torch`, each run with a recipe that has the part it breaks, and all
were caught: buffers not shared, `own=` not restored, carried gradients not saved, a lost batch not dealt
again, a gradient's layout lost, and no deputy. No bug was planted that repeats a forward pass.
