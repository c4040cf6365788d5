# Leaving the loop early

A `break` skipped the closing code, so the job "finished" with an empty checkpoint folder. One rank's
`sys.exit(0)` looked the same to its agent as the end of the job.

## Did all leave, or one?

| Option | Why it lost, or won |
|---|---|
| Wait in a vote, with a time-out | No limit suits both a peer that evaluates for an hour and one that has trained on |
| A peer objects when it begins its next step | All may be about to exit inside that step |
| A peer objects when it next waits | In a pipeline, one stage exits while its last send is still on its way |
| The leaver gives its count of operations on each channel, and a peer objects when it passes that | Chosen. It is exact, and needs no clock |

A replica that is admitted at the very step at which the others break has not run that line. It would
object, and every healthy replica would be restarted. So a rank that has yet to commit a step follows.

## Was it a break, or an error?

Python closes the generator in the same way for both, and hides the error in flight. I first meant to
close the job regardless. But a bug after the block would then save a checkpoint at each crash, so each
restart would look like progress, and the job would crawl to its total and exit 0. A lone crash would
also wait for a twin's backward pass before it printed anything.

Closing only at exit is safe, but a script may evaluate for an hour first, or change the model. So the
generator looks at the instruction that dropped it. `break` and `return` use one that cannot raise.
Anything else waits for the exit, so a future Python can delay the checkpoint, but not fake a clean end.
An exit handler is not told the status either, so `sys.exit` is wrapped. `raise SystemExit(1)` on every
rank at once still saves a checkpoint, and the ranks then fail by their status.

## The abort at exit

A lane that returns from Gloo while the interpreter shuts down is killed inside a C++ destructor, which
aborts the process. A peer's exit is just what makes an abandoned call return. `ProcessGroupGloo.abort()`
left the call blocked in PyTorch 2.13. `os._exit` would lose the script's unflushed files. A receive with a
1 ms time-out closes all the group's connections and ends the call, so a rank does that and joins its lanes.
