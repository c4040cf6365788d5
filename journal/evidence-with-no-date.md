# Evidence that cannot be dated

Five known issues had one shape. A repaired host and a broken one left the same log, the product guessed, and each patch moved the error to the other execution.

| Evidence | The guess | It was wrong for |
|---|---|---|
| An undated fatal line from before a reboot | Convict | A repaired host |
| A line whose date has no zone, from around a reboot | Take the agent's zone | A new record, dropped as old |
| An undated line that is posted again after a release | Convict, unless the monitor had been seen to repeat it | A monitor's first repeat |
| A log that was rotated away unread | Nothing was in it | A broken host |
| A line that an agent finds when it hears of a release | None: it was diagnosed already | |

The last row is now the rule for all. A diagnosis costs a spare seconds, and a host that trains one swap. It misses about a third of broken hosts, which then show themselves by a rank's death.

| Choice | Why |
|---|---|
| A gap fences nobody, and its host is tested when it is next idle | One logrotate change or one flood puts a gap in every host's log. Fencing would restart the whole job, or leave it no spares for as long as the site's test runs |
| The ledger lists the events that a diagnosis answers | We first meant to compare slots. But an idle agent is not told of a diagnosis, so its second gap has the same slot as its first |
| A date with no zone still convicts if, in the agent's zone, it falls between 15 minutes before the boot and now | Another zone would have to put it there by chance |
| A file's time of change does not date its last line | A repair may copy the disk |

Two of our own scripts posted one undated line again and again to stand for new faults. They now post lines that differ.

## Ambiguous origins

A host that was the only suspect which two verdicts shared was kept out, though every suspect had passed its tests. A host that hides its fault leaves that record, and so does a sound one beside two others that hide theirs. We deleted the rule, with `repeats.py` and two tables of the fold.

The price is that a broken host which passes its tests, and is only ever named with others, is tried again each time. It is used last. That was already so if it was always named with the same other host.
