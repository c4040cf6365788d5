# What 0.2.0 fixed, and what that cost

The [changelog](../../CHANGELOG.md) sums this list up. It describes that release, and later ones have changed some of it.

## Fixed since 0.2.0.dev1

Lost data:

- Taking a dead coordinator off the list could fork the ledger, and a start with a wrong clock deleted fresh events.
- With every disk empty, agents that had restarted or came late did not show the loss, and the file's job began unasked. A second restore of one backup reused epochs.
- A restore could reuse epochs, load another run's checkpoint, or go unnoticed. A coordinator on another ledger's
  disk is now named and ignored.
- An edit of the list could fork the ledger, or let agents take a minority's acknowledgements for a majority's. `recover`
  could lose records over new or damaged disks, and start the file's job unasked.
- `recover` trusted a disk that had lost a file or the end of a log, or was a copy.
- After a power loss, a job could go back to an old checkpoint and delete later ones. A restore that lost only a pause went unnoticed.
- A default of three restarts that `start` had copied from an older job still restarted an unchanged script.
- An export could be replaced by half a draft, be missing when its loop ended, or be written again with later weights. A loop that
  ended during a swap could go unsaved, and a rerun could lose its checkpoint to a live run's pruning.
- A replaced rank that woke could overwrite its replacement's own state, or void a lineage that had saved checkpoints.
- Checkpoints that a restart had gone back past were deleted before their work was redone. They now take room until then.
- A retried `stop` could end the next job, and a repeated post could count twice.
- A paused or replaced writer could overwrite a later export, or an export could be lost with the lead's host.
  Deleting an earlier run's checkpoints could restart a job at step 0.
- Two jobs of `run` could train as one or end each other, and `train.sbatch` could stop another user's job.
  `run` lost output under a flood, a full disk or `ulimit -f`. `train.sbatch` believed an unconfirmed status, asked only once for the last checkpoint, and died of an early warning of the time limit.

Wrong training:

- A new process could join the wrong loop, and its gradients were averaged in. The job's place in its script is now
  in each copy, checkpoint and vote.
- A restart lost optimizer groups, frozen flags, accumulated gradients, shared metrics, hand-written schedules and
  `own=` state between epochs. `break` and `raise SystemExit(0)` did not always save.
- A process that missed the job's `return` or `break` trained on, and a replacement set its phase up from untrained state.
- A `StatefulDataLoader` resumed an epoch in the first epoch's order, or skipped the next one. A batch that was fetched ahead was
  used twice, and a metric shared after the last step was not averaged.
- A load cut the script off from its own tensors and containers in a `Counts` or an optimizer's groups. Buffers with
  `persistent=False` now follow the lowest replica, as under DDP.
- A joiner could get one buffer's values in another, or stop clearing gradients that the script holds. A pause or a kill could move a
  `StatefulDataLoader` or a sampler, and deleting an earlier run's steps could repeat a batch.
- A new process took the first round of `zip(loader, job.steps(total))`, and started a Hugging Face stream, or one that the script
  opens and reads ahead, from its beginning. A load froze the rate of an optimizer that wraps another.
- `unscale_` before `reduce()`, gradients of another type than their weights, and a skipped batch under FSDP2 now train as under DDP.
- A rank that died after `reduce()` lost the lines that move its `own=` state on. Its replacement now [makes up for them](../../docs/pytorch.md#state)
  in a step that averages one batch fewer. Its replica is then not in `step.members`, and with no twin in that step the job restarts from a checkpoint.
  Once a loop has moved own state between steps, each rank writes a small file in every step.
- A replacement kept what its warm-up had put in `own=`, such as a hidden state from untrained weights.
- A loader's load moved a tracked generator, or drew the rest of a pass from a later `set_epoch` or a later state of its generator. It could also
  crash a loader with workers. A rank's network thread drew from the script's `random`.
- Gradients that a manual loop keeps past `optimizer.step()`, also as zeros, were lost in a rejoin or a restart. Such a loop now reads them once more
  in each step, and holds and saves a copy of those that are not zero. Call `zero_grad()` just after `step()` to spare that.
- A pause skipped a batch of a loader within an object of the script's, and torchdata's `nodes.Loader` started again after any restart. So did a
  streamed data set under `examples/titan.py`. A replica whose iterator is of an unknown kind and does not go back is now restarted.
- A wrapped loader resumed in its first epoch's order, and a replacement that asked a twin which had just been paused could use a batch twice.
- A warm-up could leave a script's generator out of place. In a script that has one, it now has the `step.number` and `step.batch` of its replica's last batch.
- A rerun repeated epochs whose totals came from `job.step` by way of a tuple or a call. A process that missed a `break` trained on if the script
  tested a list, a `deque` or a `NamedTuple` again.
- A buffer with `persistent=False` that changes after `reduce()` is now saved, and follows the lowest replica.

Wrong verdicts and plans:

- `run` named a host whose rank only waited for a stalled reader, and a killed waiter could turn a clean exit into a kill.
  A hang during `async_save` named the wrong host, and one in a smaller or a second world named none.
- `analyze` convicted a rank that gave up a wait in words of its own, a killed peer's victim, and one end of a dead path whose clock was off.
- `analyze` convicted the host that had a rank's number in an earlier start, one that the job had gone on without, and the victim of a host that vanished. It read a crash as a wrong order of operations, and its verdict on a requeued job's shared log could vary from call to call.
- `run` named a sound host if ranks started their own workers, or a saving thread waited. A hang after a receive from any source, or before the first `new_group`, named nobody.
- A host that came back with an empty disk started its ranks twice, and hung the job.
- The whole job rolled back for a coordinator that heard no agent, for an error on some replicas, or past a
  replica that sat out with later state.
- A fatal record could be dropped, and a host that was broken, unhealthy or removed could get a place.
- Sound hosts were blamed for a rack's lost uplink, a split or dead network, an unused port, an old pause, a wait
  for data, or a peer's dead GPU. Some dead hosts and failed jobs got no verdict.
- A replica that was still cut off could be admitted. A rollback could pass over a replica's later state, and SIGTERM to one rank could end the job.
- A fatal record was lost after a `release`, a reboot or a restore, under a MIG slice, or behind a link error in the same post.
  A plan could start a host whose health check had not passed.
- Sound hosts were blamed for a stalled agent, a suspended job, a mismatch that follows its rank, or a line that a rank only printed.
  A link that loses some packets, and a suspended rank with no twin, are now named.
- A fatal line was forgotten if an agent or coordinator restarted before a `release` was heard of, or under a new ledger. A spare behind a cut
  could get a place, and one that a single coordinator missed got none. A slow health check restarted the whole job.
  An observe-only site could drain a host before its first job began, and its ranks outlived `recover` and `stop`.
- A replica sat out for as long as one of its agents was dead, and one that was slow to load the state never joined.
  An unchanged script that was started on a dead host was held.
- A restart after a reboot could load a checkpoint that replaced ranks saved after its plan. The job could roll back past a replacement whose
  agent died as it joined, or finish while that replacement's script still ran. `stop` could end an unheard job without saving it.
- A job could finish with no export, if its lead's host broke, rebooted or was evicted after the last step. It now restarts from its last checkpoint.
- An evicted host of a parked replica could not be removed.
- A host that hung during a short cut from the coordinators returned to the pool with no release.
- A fatal line with a date and no uptime was forgotten if it was written after a `release` while no agent ran.
- Sound hosts with an unused port down were named beside a host that was really off the network, or as flaky. The rules are now version 6.
- A replacement whose `load_state_dict` outlasted the stall limit was named as hung.
- A node whose `run` command stalled was named as silent. Each node's command now has one more small process, as an agent has.
- A job that was started while the last one's ranks were exiting skipped the health check.
- A host whose agent was short of CPU could be named as slow.
- A port that dies as a restarted script loads is named in time. A verdict on a still replacement no longer closes and comes again.
- An eviction could stay undone, a cleared host stayed drained, and hosts that were all absent never returned.
- Failures of new processes counted as repeats however far apart they were, which cleared a hung host or held the job.
- A host could be drained for slow work, one heavy rank could use up the spares, and a host that kept being cut off was not named.
- A slow host's verdict could loop, close wrongly or stay open. A coordinator that had just started passed over ready spares.
- `analyze` convicted hosts for shared or caught errors, unreadable logs, wrong clocks, records from boot, waits that timed out,
  missing dumps, and errors of torchrun's earlier starts or of an earlier job in the same folder.

Hangs, crashes and untrue answers:

- A restart failed the job if its store's port was taken. `report` counted a dead job's time as training, and another
  coordinator's clock changed an incident's cost. A torchrun inside `run` failed. `events --follow` went silent with no warning.
- `report` charged a job that ended during a swap for the survivors' steps, and one that was not heard for all that time.
  `why` gave an error to the wrong incident if its host's clock was set before the verdict.
- Under `ulimit -f`, a paused waiter could rotate a later rank's log.
- A full disk or `/dev/shm` no longer drops an order, ends a process, or holds up other coordinators. A widely sharded job starts.
- The watcher no longer leaks tensors, or ends or hangs a sound job. A hang between two loops is named.
- Every read is confirmed or marked stale. `why` and `explain` give an incident only its own errors, and `report`
  counts every outage and parked replica, so an existing ledger's goodput can change. Costs and `why` allow for clocks that differ or are set.
- A slow start gets the start-up time-out, and a warm-up 1.5 times the job's first attempt. A pause before a restart's load no longer fails the job. A `stop` ends a script's endless rounds. One fault no longer fails a job for
  expanded buffers, other strides, nested optimizer state or a guard on a metric, and scaling some rows is not taken for clipping.
- A repeated post no longer convicts a released host at a coordinator that lacks its first copy, while most gateways are down, or after half of it was stored.
  Nor does a record that a power loss left in an agent's spool from an earlier ledger.
- An absent coordinator is excused after 4 s, and not up to 0.5 s later. A failed sync of `extent` is no longer taken for lost data.
  A frozen coordinator no longer says that the job trains. A command no longer stops at the first coordinator that has another token. `why` puts no error down to a spare, or to a slow host that stays.
- Replacing two coordinators could end a third. After a restore, agents could lose coordinators that had moved, and `evict` could be refused.
- Overloaded coordinators no longer outbid each other for minutes, and the rest no longer wait for one that was just retired.
- One host can no longer keep the others' lines out of the store. A coordinator exits if its data directory is removed.
- `status` says `quiet` after 5 s without a move in an unchanged script with no step hints.

What these fixes cost. None of the times was measured:

- A post takes one more round trip, and a fatal one two. Each request id is kept, at about 140 bytes. Retention counts
  only the time that a coordinator runs. Two hosts that claim lost records stop decisions until `recover`.
- Each write of a coordinator takes a second sync, for the new file `extent`.
- A last page of `events` takes one more round trip, and up to 0.6 s. A fatal post about a host that was once released first
  searches a majority's stores. While most gateways are down or unrepaired, it gets 503 if its line has a date or an uptime.
  A wrong token is reported only once every coordinator has answered, or after 5 s. After a restore, the epoch jumps by up to the number of records.
- A sit-out for a cut waits for most of a panel of up to 16 hosts. A rack that holds most of a small job is not named when it loses
  its uplink. A hang on a host with neither agent nor stand-in is more often ambiguous.
- A mismatch that is the job's own names two hosts before a third clears them. A CUDA hardware error that is only printed gets a strike.
- The drain for a hang or for strikes waits until the replica trains again, and that for slowness until the successor has kept up. A replica that fails in seven starts in a row is stopped
  until `resume`. A rebooted host waits for its health check. If every coordinator misses some host, records come 1 s later.
- An NVLink error's verdict comes 1 s later, as does that for one hardware error on most twins, and a plan for an error with no root one step later. A dead port on a host
  that still answers probes is timed from its ranks' last move.
- A dead host's verdict comes up to 1.5 s later. Each agent has one more small process, which starts its stand-in if it stalls.
- An evicted host may train on until other replicas hold the state.
- A hang of the single first-stage rank of the only training replica is unattributed until the time-out.
- `analyze` is now ambiguous for a dead host whose logs are missing, for a rank's own time-out, for two hosts with different exceptions,
  for a culprit that exits with no traceback or is known only by a missing dump, and for a worker that Ray lost.
- Python outside `with step:` is traced, and slower. A loop after a `break` saves one more checkpoint. A replacement waits
  while the job is between loops. A hang inside `job.write` between loops is named after 10 minutes.
- Each step takes one more `state_dict` of `own=` objects, and writes a small file if they move outside the block. Each loop with a
  stream in `own=` takes one pass over the heap.
- A joiner that hangs as it loads the state holds the others up for 10 minutes, and is named then.
- A hang between `join` and the first loop gets its plan only after the start-up time-out, and in a replacement of one host its verdict too.
- A full restart after a reboot waits up to `join_timeout_s` for a silent host that writes checkpoints. Each such host adds one empty file to a checkpoint.
- A job whose other scripts have ended waits up to 300 s for a replica that went silent in its last lines, and then restarts.
- `stop` waits while no training host is heard. `stop --now` does not.
- Output that is over 64 MiB ahead of `run`'s reader takes disk space.
- `analyze` is ambiguous if the only host that logs steps works alone for a while, and then raises an error that a script might.
- While no training host is heard, `report` gives a range. `goodput` in JSON and in the metrics is its low end.
- On several hosts, a world with more processes than ranks is not watched. A wrong order of operations in a script's own thread is ambiguous.
- `analyze` is ambiguous for one host's `RuntimeError` beside a log that just stops, if nobody timed out.
- A heartbeat is 12 bytes longer, and a verdict lists the hosts whose clocks were set in its epoch.
