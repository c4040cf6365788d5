# One fact: whether any replica can train any batch

## The problem

Four things hand a batch to another replica: a standby, a resize, a rerun with other replicas, and the
mending of a gradient. In 0.4.0 each had its own test of whether that is safe, and each was wrong for
some script. A tester who counted samples, and not batch numbers, found 91 of 329 skipped by a resize
and 97 of 330 trained twice by a standby.

## The design

`Course.own_data` is unknown as a loop begins, and then empty or a reason. `checks/own_data.py` works
it out, a bit of the vote spreads a reason to the other stages, and heartbeats carry it to the
coordinators. The checks of numbers keep the part that they need, whether twins have matched in this
loop, in their own memory.

A repeat is lent its twin's `Counts`, which hides a place in the data that is kept there.

| Option | Why it lost, or won |
|---|---|
| Refuse any `Counts` in `own=` | It refuses a count of tokens, which the manual allows |
| Lend no `Counts` | A script with a cursor would be unverified, and lose its witnesses. The prototype did so only with a standby, which leaves resizes |
| Repeat the twin's batch once more, with one's own `Counts` as they were at the top | They are often equal in all replicas at first, as a count of passes is. Rejected on paper |
| The same, with them as one's own attempt has left them | Chosen. That shows both an offset and a count that moves. Both results come from one process, so a host that is always off shows nothing |

A loop with augmentation that cannot be repeated shows nothing either way. The prototype refused them
all. Now one passes if it reads `step.batch`, has no `Counts`, and has never asked which replica it is.
A job that has shrunk to one replica is judged likewise, unless twins matched in the same lines.

## What stayed

The plan was to delete the watch on `os.environ`. It stayed, and now notes `RANK` too. Without it, each
script with its own data for each replica would be refused a rerun at another size, though many do not
divide their data by that size. It only spares scripts, so one that learns the size from its arguments
still passes. The hook that explains a standby's early error stayed too, since it decides nothing.

## Costs

- One more pass in each loop's first step, with a `Counts` in `own=`, no stream and no global batch.
- With two replicas, a finite error of under 100 times in a later loop's first step is applied, as in a first loop.
- A resized job learns only in a later loop that this has its own data. It is refused there, and a rerun goes on at the first size.
- A `Counts` that first chooses data after a loop's first step is not seen.
