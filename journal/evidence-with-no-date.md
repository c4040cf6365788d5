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

## The rules in 0.4.0

The [manual](../docs/api.md) gives what a user needs. These are the details that it leaves out.

A post has up to 1,000 lines of up to 4,096 characters, about one known host. The answer comes once a majority has synced them, and a repeated post counts once for as long as its events are kept. For that long, a fatal line with a date or uptime also convicts in no post once its host has been released. If one with neither comes again in a new post, the host leaves the job and is diagnosed. A post with a dated line waits for a majority of repaired stores to look for it, and gets 503 after 30 s. Any other post goes on without stores that are down after 5 s. A fatal line that convicts, but is not the first in its post, is stored a second time, as an urgent event. Past 1,000,000 kept posts, of about 370 bytes of memory each, one with no fatal record gets 429. Lines are read with the built-in patterns. **A fatal hardware record convicts its host**, unless the line names another host or is dated over a day from now, so guard the monitor token.

The kernel's log and the monitors' logs are followed like this. A first agent ignores what this log already holds. After a reboot, the GPUs' records and your own patterns' are read from the start of `/dev/kmsg`, or from where the last agent left a file, except those dated 15 minutes or more before the boot. A file's zone is taken from its last line and its time of change. A record that cannot be dated gets its host diagnosed. Only the last 100,000 lines are sifted. A file that was rotated unread is found in its folder or a subfolder, as `NAME.1` or with a date after its name. It may be packed by gzip, zstd or lz4 (up to 64 MiB of text), xz (24 MiB) or bzip2 (4 MiB); `zstd` and `lz4` must then be on the agent's `PATH`. Any other gap gets a `skipped` event and a diagnosis. `"/dev/null"` follows none.
