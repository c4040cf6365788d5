# Telling rounding and a script's own draws from a broken host

## The problem

With no fault at all, the checks convicted hosts, parked replicas and ended jobs. Independent model
testers showed it with other convolution kernels, a mixture of experts that sums in no fixed order,
autocast, and an augmentation that draws from a generator of its own. A difference of ten times a
floor, or of a median, was taken as proof.

## How far sound results lie apart

`experiments/wrong_numbers/rounding.py 100`, on one CPU core. *Apart* is the worst tensor's distance
between two sound kernels, as a share of its norm. A *shake* moves each weight by a small share of
itself, up or down at random. The *ratio* is of that distance to the most that eight shakes moved
the same tensor, at its worst in 100 batches.

| Model | Type | Apart, median and most | Old limit | Batches past it | Ratio |
|---|---|---|---|---|---|
| ResNet | float32 | 0.0034, 0.018 | 0.0001 | 57 | 1.0 |
| ResNet | autocast | 0.12, 0.25 | 0.0001 | 100 | 0.54 |
| ResNet | bfloat16 | 0.11, 0.24 | 0.03 | 85 | 0.59 |
| Experts | autocast | 0.0049, 0.10 | 0.0001 | 100 | 0.96 |
| Experts | bfloat16 | 0.012, 0.13 | 0.03 | 32 | 0.96 |
| Transformer | autocast | 0.032, 0.055 | 0.0001 | 100 | 0.47 |
| Transformer | bfloat16 | 0.043, 0.070 | 0.03 | 98 | 0.65 |

In float32 the other two models stayed under 0.000001.

## Options for rounding

| Option | Result |
|---|---|
| Higher floors | Rejected. A ResNet needs 25%, and a witness in float32 would lose the 0.1% that it can show on most models |
| Three hosts, of which the closest two are right | What we had. Two hosts with one kernel agree exactly, and convict the third |
| Shake by the weights' own last bits | Our first guess was that flipped roundings would cascade, so that the type of the passes would not matter. Under autocast the three ratios were 1.2, 6.5 and 4.2 |
| Shake by the last bits of the type that the passes use | Chosen: 2^-7 in 16 bits, 2^-18 in 32 on a host, and 2^-10 on a device. The limit is three times the reach |
| Noise on activations, by hooks | Not tried. Hooks miss graphs, compiled models and functional code |

Shakes come in opposite pairs, so a ReLU that is a hair from zero flips in one of the two. That is
why the ratio in float32 stops at 1.0: the shake flips the very unit that the kernel flipped. The
odd replica's own shakes do not count, or a broken host would excuse itself. What shakes have shown
stays as the noise, so a mixed job pays for them seldom. Each patrol halves what it has not needed.

## Options for a script's own draws

One odd result is the same evidence from a host's slip as from a draw of chance *p*. Only more
results part them.

| Option | Result |
|---|---|
| Two odd results convict | What we had. With *p* = 0.1, a sound host was quarantined by step 960 |
| Give up at any difference between tries | Rejected. One broken host would turn the checks off |
| `fault` needs every try wrong, and every twin's right | Chosen. With six tries each on three replicas, a draw does that with a chance of 3 p^6 (1-p)^12, which is at most 0.00003. Once two replicas have slipped, it takes three steps in a row, and claims only `origin` |

Small slips name a replica once it has twelve, and twelve more for each of any twin's. A spike that
slips twice still names its host, as `origin`. So a script whose private draw makes a spike, too
seldom for twins to meet it in their tries, can get a sound host diagnosed. We found no way to tell
that from the fault that the checks exist for.

## On real processes

`experiments/wrong_numbers/mixed_kernels.py` ran each of the three models in bfloat16 on three
replicas, with mixed kernels, through 170 patrols of three batches, a kill and a full restart.
Nobody was named for its numbers, no loop became unverified, each restart matched its record, and a
planted NaN and a spike were withheld. In the ResNet one host was named as slow, and swapped: it ran
the other kernels, and took six times as long. All of this is on CPUs. No GPU could be had.

## What it costs

Shakes and tries take five passes each, and only in a dispute. A lasting spike is named five passes
later than before, and a NaN as soon. A shake keeps a copy of the weights in host memory. An error
within the shakes' reach is not found: in the ResNet in bfloat16 that is about 70% of a tensor's
norm, and in the other two models about 20%.
