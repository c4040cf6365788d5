# Counting a storm

## The problem

At 131,072 ranks, the first fault's follow-up came 265 s after its verdict. After 180 s every coordinator takes one on, so all five API
processes then used most of a core, on machines that were already 85 to 97% busy. A profile showed two passes over 12.8 million events, one by one.
The search for each host's first error was the worse: it goes on while any host has shown none in the trouble's time, and sorted all hosts for each page.

## The limit

A batch's header counts its events by kind. Only their times are missing, and those matter only at the trouble's two ends.

## Options

| Option | For | Against |
|---|---|---|
| Put each batch's first and last time in its header | Reads no payload | Changes a stored format, and old batches need the other way too |
| Open a host's first and last batch, and infer the rest | Few payloads | Wrong when a clock is set, or a line bears its own date |
| **Read only the times, and count by the header if they all fall on one side** | Exact, with no new format | Each payload is still unpacked |

The search now takes its batches from the same pass.

| CPU seconds, two runs each | Before | Now |
|---|---|---|
| A storm within the trouble's time | 11.2, 11.3 | 5.3, 6.0 |
| A storm of the same epoch that came before it | 27.6, 30.5 | 5.0, 5.3 |

That is `benchmarks/staged_cluster.py`'s storm of 2.4 million events from 3,072 hosts, on a busy machine. Both ways gave the same counts and alibis.
Its batches hold under six events, so what is left is 12 µs for each batch. `tests/operator/test_storm_counts.py` holds the counts to those of each event.
