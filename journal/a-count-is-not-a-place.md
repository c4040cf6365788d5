# A count is not a place

A stream resumed by skipping as many items as had counted. Independent model testers showed ten ordinary loaders for which
those were other items: each lost 4 to 17 of 48 samples after one kill, and exited 0.

## How to come to the place

| Option | Why it lost, or won |
|---|---|
| Record which samples have been used | It grows with the pass, and own state goes to every twin in each step. Batches would have to be made anew |
| Open the pass twice at the start, and refuse if it differs | That moves a source's counters, uses up a queue, and refuses sound augmentation |
| Only compare a digest, and stop if it differs | Nothing is silent, but one kill would end most of those jobs, and no rerun could go on |
| Always read every earlier pass again | Right for any seeded source, but a replacement in epoch 90 would read 90 epochs |
| Record what decides the order, try the quickest way first, and compare a digest after each | Chosen. All 34 sources of `tests/pytorch/test_orders.py` give the first process's items at seven places |

All but the last were rejected on paper. The digest is what lets the rest be guesses: a source's attributes are searched
for generators, epochs and counts, and a wrong guess only leads on to the next way. Counts other than the epoch are set only
after a mismatch, since one may say which shard is in a cache that the new process has yet to fill.

## What to compare

Augmentation in persistent workers differs after any restart, and is sound. So a sampler's indices are compared where there
are any. Otherwise whole numbers and text are, and floats and bytes only while those have not varied. An item that pairs its
own position with floats therefore passes in any order.

A source's `state_dict` is tested by keeping it from four items back. With one item, a shuffle of twelve would pass one time
in twelve. Our first version loaded a state that had fewer items behind it, and a source that forgets its shuffle buffer then
passed; such a pass is now read from its start. If no way fits a source that has a state and no sampler, its latest state is
trusted, since a curriculum changes its items soundly. We first trusted an iterable data set in workers at once, since masking
tokens at random makes each restart read its whole pass. But a forgotten shuffle buffer is commonest just there, and lost samples
are worse than lost time. Such a stream now warns, and names `checked=False`.

## Cost

Each item's indices or labels are hashed. A place with a state also holds the global generators, 10 kB or twice that, and may
hold two states. A loader whose state does not hold is read from the start of its pass.

## Labels were not enough

Comparing indices let two kinds of source through: one that carries an iterator from pass to pass and adds noise, and one whose rows the script
shuffles in place. Both gave other samples under the same indices.

| Option | Why it lost, or won |
|---|---|
| Build the loader afresh for each pass, by `make(n)`, and compare all contents | A prototype was exact on 23 of 35 sources and refused 12, with none wrong in silence. But every script with a stream would change, and a place in an old checkpoint could not be reached |
| Keep `job.stream(loader, on_pass)`, with one way there and all contents | Reading from the start of the pass is the only way that suits every source, and it reads a whole corpus again. Augmentation in workers that persist never repeats, so a fault would end the commonest image jobs. Rejected on paper |
| Keep the ways, and give them one rule | Chosen. All contents must match, unless the source stands as it did when that pass began |

The source is surveyed as each pass begins, and the place holds digests of whatever differs from the first pass. Comparing the whole survey between
processes would refuse a data set that holds its process's id or start time. The script's own settings are left out, or a curriculum would be
refused. They are told apart by looking on both sides of each read, and the seal answers for them.

We first meant to require equal contents after every load of a loader's state. A load draws its order anew, so the first item's noise differs, and each
resume would have read its whole pass again. A load is now passed over only if reading is seen to change a data set that has no state.

So the ways remain, and the code grew. One limit remains too: a source's own latest state is still trusted, with a warning, when no reading matches.

An item that a warm-up had read could not be made again under the next phase's settings, if its source is iterable or has workers. Opening the pass again in
the same process would repeat a shuffle in place. That replica now starts again, with no warm-up.

## Looking into workers

"Nothing can look into workers" was a wrong guess. A `worker_init_fn` runs in each, also one that is spawned, and can wrap the fetcher there.

| Option | Why it lost, or won |
|---|---|
| Read every earlier pass whenever workers persist and contents differ | Right, but the commonest image job would read 90 epochs at each fault |
| Seed workers anew for each pass, so that noise repeats | A load of a loader's state still gives other noise, and it changes what sound scripts draw |
| Try a few items in a throw-away worker | It misses a place that moves only at a pass's end |
| Compare workers' digests between processes | A data set that holds a process id would never match |
| Each worker compares itself with itself, and reports the last pass that changed it | Chosen. A new process reads only the passes up to that one |

A worker looks as a pass begins and after its first two fetches. What its very first fetch only fills in is excused, or every lazy file handle would cost a pass.
In pass 6 of 8 items, a resume fetches 11 items with one lazy handle. With a second handle that pass 0 opens later, it fetches 27, where all passes would be 51.
The same look found an unlisted loss: a `StatefulDataLoader` whose workers do not persist skipped the reads that move their cursor within a pass.

The price is time. A data set with a generator of its own, or a cache that keeps growing, has all its passes read again if its items have noise. The stream warns, and names `checked=False`.
