# Where in a replica an error began

## The problem

A test says which replica is wrong, but activations carry one GPU's error to all its ranks. The verdict was `ambiguous` over every host. In a simulated replica of six hosts, a GPU that passed its diagnosis kept its place, and the same replica was suspected again.

## Options

| Option | Outcome |
|---|---|
| Name the first stage whose gradient is wrong | Wrong. The backward pass carries the error upstream too, and a stage that spoils only what it sends back has a right gradient |
| Sketch only what is sent, and merge all ranks' lists by causal order | Not built. It needs every list in one place, and blames the receiver for what a link spoils |
| Sketch under a `TorchDispatchMode` | Not built. Every operator would pass through Python, and compiled code would not run as it did when it erred |
| Each rank sketches what it sends and receives, and compares with its own twins | Chosen. No order between ranks is needed: a rank whose inputs were right and whose output was wrong has erred, whatever the rest did |

The hooks are the watcher's. A result counts as received when the script waits for it. Making each operation block would have been simpler, but a pipeline that posts its receives early would deadlock. DTensor waits in C++, so its waits are known by the output's storage. If a wait is never seen, nothing after that operation's issue can be an origin.

## Why inputs must match more closely than outputs differ

With one tolerance for both, an error just under it passes as a right input, grows in the next stage, and convicts that stage. So an input has no floor: it may be three times as far off as two sound twins are from each other, which is not at all where kernels repeat. An output must be ten times the floor. In between, nobody is named.

## Why the findings ride on the vote

Each host's heartbeat arrives by itself. A downstream host would often be heard first, and give `ambiguous` a moment before the origin spoke. Waiting for all would need a time limit. Instead every rank adds what it found to the step's doubt, and a lost comparison is published only after that vote. Any one heartbeat then holds the whole proof. A mended step is summed again anyway, so this seldom adds a round.

Lists of sketches can be megabytes. They go only between the three testers, and not on the reports that all twins gather.

## What is left

The first result has no list, since nothing knew that it would be tested. So a slip that does not come again is never placed, and two slips still suspect the whole replica. No GPU has run this.
