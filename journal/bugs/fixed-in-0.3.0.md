# What 0.3.0 fixed, and what that cost

The [changelog](../../CHANGELOG.md) sums this list up. It describes that release, and later ones have changed some of it.

## Fixed

- A slot could get two values once coordinators had forgotten a `recover`, after a crash in a trim or a damaged log.
- A post could be acknowledged and not stored, or never fetched, once the same post had expired. A plain `recover` could give up
  acknowledged events.
- Agents could obey a record that a `recover` had given up, and an old post could convict in a new ledger. A coordinator that
  returned with such records could block decisions, or never rejoin.
- A search could pass over damage unmarked, or give an event twice. A coordinator that meets damage now starts itself again,
  once the others can do without it, and is repaired. `--data-dir` warns of a lost end.
- Decisions could wait for a slow coordinator that had died, or after a reboot. A link could end for good. An action could go
  only to a coordinator that was cut off or retired.
- A dropped certificate could still write events, and a running command did not follow a change of credentials. `doctor` passed
  a refused host, and skipped a coordinator that was given by address.
- A full restart killed the replica that was saving the job, if its agent restarted, the dead host was evicted, or one
  coordinator heard no host. One dead link could also turn a waiting eviction into a rollback.
- After a restore, a job whose checkpoint folder was not mounted trained from step 0.
- A spare that had failed its diagnosis could get a place, and a reboot made it forget the failure.
- A host could get a place on an old health check, with the last job's command, or with a fault that an `observe_only` job had
  found.
- A host with a fatal line that may be newer than its release is now swapped and tested.
- Sound hosts were drained for an outage that they shared, for the same sit-outs twice, for another suspect's fault, for
  partners that were slow to start Python, and under `observe_only`.
- A suspect was never tested if its replica was parked, if there was no spare for a full restart, or if it was removed and added
  again.
- A coordinator that alone missed a host could restart a sound replica, or place a spare that the job could not reach.
- `stop` never ended a held elastic job. `spares remove` refused idle hosts between jobs. `diagnose` exited 1 for a new host.
- An unchanged script inherited the last job's checkpoint, and was then held for unrelated faults.
- A stream no longer overrides its script's seeds, and a resumed one checks that it skips just what had counted. Samples were
  lost under shuffle buffers, custom samplers, persistent workers, caught errors and reused buffers, some with no fault.
- An export could be replaced after an upgrade, by a lead that had sat out, by NaN or untrained weights, or by a rehearsal. A
  run that trained nothing could take over the folder.
- Hand-written schedulers of all usual forms are restored, and a restarted job checks its first update.
- Totals that are added up or counted from `job.step` hold in a new process. A phase's lines no longer run twice, `job.stop()`
  is not lost, and an epoch's mean loss no longer turns one fault into the job's end.
- Clipping by value or by unit before `reduce()`, equal data behind dropout, and idle optimizers are refused. A validation
  sampler and tasks by turns no longer are. Streams and guards no longer leak memory.
- Other kernels, unordered sums, autocast, a wrapped `GradScaler` and a script's own random draws no longer convict a sound
  host, fail a witness or refuse a restart.
- A repeat no longer changes training through gradients that are written by address, `reduce(buffers=...)`, or buffers that
  grow.
- An epoch's end or one pipeline stage no longer turns the checks of numbers off. New processes and NaN results outvote nobody.
  A replica that has lost a test is tested at every step.
- False alarms no longer hide errors of ten times the norm, and a sum that stays wrong is never applied.
- Buffers with `persistent=False`, buffers that are None, and pruned models survive a restart. NaN buffers are not saved.
  `on_load` runs at step 0 too.
- A verdict on wrong numbers gives the first wrong step.
- A victim that caught its peer's error and exited 0 was named. An exception with a slow exit was missed, or taken for a hang.
- A witness and its twin were both named for one bad batch, a spare for a removed log folder, and an NVLink victim after the
  dead GPU's plan.
- One open fatal record hid later deaths. A noted record turned a wait for a file into a fault, and a neighbour's wait hid a
  hang.
- One adapter that dropped the job's traffic restarted sound replicas. A sound replica sat out for a dead path elsewhere.
- A host is named in time though coordinators and agents restart, a hung host goes dark, or it holds the only first stage.
- A rank that does not run at all in a start-up, an export or after the last loop is named after 50 s.
- Hosts that return one by one from an outage of the whole network keep their places. A script with no process group gets no
  verdict.
- `analyze` no longer blames another job's pod or node, an earlier container's or attempt's error, an address that hosts share,
  a name that could not be looked up, or the hosts that a cut-off `ncclras` misses.
- `analyze` reads exports with the latest row first and JSON rows in `HOST.json`. A collector's stamps, and words in a host's
  name, no longer lose a record. It skips files full of NUL bytes by name, and names the node that Ray says has died.
- Training data that quotes an error is no hardware record, and a dcgm-exporter gauge is read by its value.
- "Not to blame" lists only hosts with an alibi, in live verdicts too.
- Under Slurm, a reboot of the first node ran a script again over its checkpoints. A preempted job with a grace time was not
  requeued, and one that was given up read as stopped.
- A fatal record was lost if its log was rotated unread, or if an Xid gauge had shown the same value before. An old one
  convicted again after a reboot or a full disk.
- `run` killed a healthy job if its folder was removed, its agent kept failing, or `FIRSTFAULT_TOKEN` was set. A stalled reader
  froze it. Its nodes could exit differently or hang, and `--role` did not number ranks.
- A slow name server held up the forming of NCCL's groups, and got sound hosts suspected.
- Hooks did not run while the first coordinator was slow or partly cut off. An alarm could lack its end, share an id, be sent
  long after it was over, or never come for added spares.
- A slow host could be charged many times what it cost. The page and tickets could give wrong counts, claims and times.
- A full restart went back past a checkpoint whose writers had gone silent before they told of it.
- A restart for `below_min_replicas` lost the steps that the survivors held.
- The job rolled back if its last twin died within four steps of a joiner that had no agent.
- A second fault that a monitor posted in the same undated words got no verdict.
- A sound host was drained because the spares that tested it were behind a bad switch.
- An old DCGM gauge quarantined a released host whose agent had lost its disk.
- A job that began on a dead host read as held until `join_timeout_s`.
- A sound host was drained for outages that it shared, if only ports went down or its plan came late.
- A coordinator that woke from a pause or a cut could roll a moving job back, cut a save short, or place a spare that had gone.
- `diagnose` refused a host that only one coordinator missed.
- An agent that was killed just after a fatal line could have its released host swapped out.
- A verdict could offer a silent host for time-outs from before it fell silent.
- A generator that keeps a part of a stream's item is refused in a job of one replica too, and when it begins to do so late. So
  are an untracked average of the weights, a second untracked scheduler, equal data behind `manual_seed(step.batch)`, a rerun
  that leaves out named phases, and a rerun with other replicas whose own source reads `WORLD_SIZE`.
- Phases whose totals are added up or capped by `min` usually train the right steps in a new process. A plan names the
  checkpoint that its ranks load. An error after a loop no longer restarts the job for ever.
- No later pass adds to an automatic block's gradients. Clipping of gradients that the script sets is refused. A hand-written
  scheduler is restored after `gc.freeze()`, and from a tensor or a deque. `job.write`'s function may close its file.
- Dividing 64-bit gradients, and `sys.exit(0)` before the loop, are no longer refused. A rerun can go on past an epoch whose
  mean loss it cannot print.
- A stream whose source carries a place across passes goes on from there. A restart that leaves out its only loop no longer
  exports the first weights. Dropped attempts no longer step a hand-written scheduler. An untracked head with its own optimizer
  is refused.
- A checkpoint has the sum that `reduce(buffers=...)` carries, and at a loop's end the last gradients.
- A checkpoint that a writer saved from a wrong update is saved again by a twin.
- Two replicas whose weights differ go back to the checkpoint once, unless the script is the likelier cause.
- A replica that has sat out runs a witness step, so an untracked counter that fell behind is noticed.
- The update in place of a first NaN is clipped by the script's `clip_grad_norm_`.
- A joiner does not repeat a change that passes began to make through `.data` in mid-loop.
- `track` loads later objects though a model does not fit yet.
- A frozen host that broke the job while no coordinator was up is named again.
- A sound host was named for a stalled download, for a wait for a file while its agent restarted, for a profiler's stop late in
  a load, for an NVLink error with a wrong clock, or alone for a dead path to a blind host.
- The other replicas train on beside an adapter that drops only the job's traffic.
- A hang is named in time though its agent stalls meanwhile, or a profiler stops its waiters.
- A dead path no longer gets a second verdict that names nobody.
- A restarted coordinator no longer names a spare that was switched off after it left the job.
- An action could be refused with 409 and then take effect.
- A coordinator that met damage beside a dead peer stopped all decisions. It now restarts only once the others can do without
  it.
- A post that was stamped by a clock far ahead kept its repeat from being fetched.
- On a nearly full disk, an agent's successor could skip lines that were never stored. An agent whose folder was emptied could
  overwrite another's.
- `analyze` keeps the dates of exported rows in any zone or as Unix time, and reads `journalctl -r` under its heading and log
  rows whose message is under `content` or `text`.
- `analyze` no longer judges an earlier job's folder where only one host shows progress, nor lets an earlier start's preemption
  hide the last failure.
- `analyze` no longer names a waiting host beside an unreachable one. It lists more silent culprits, and both hosts of a lone
  report of mismatched NCCL versions.
- An elastic script that exits 0 before `join`, as for `--help`, was run four times.
- A rehearsal did not put back a file that it had edited, and one that ended late could destroy a newer file. A batch script
  that outlived its requeue could stop the new run.
- A log that was rotated into a subfolder, or packed by xz or bzip2, was not read. An unchanged script's restart waited for
  failing name servers. A job could not list over 131,072 hosts.
- A signal to an evicted node ended the job, and one to a finished node 0 made the others exit 1.
- Reports left out a suspension of the whole job, and most of what a slow host cost if it stayed. A coordinator that heard no
  host called an alarm over. No screen said that a dead path or a changed command kept a host out.
- A quorum outage or a long `pause` used up the time for a survivor's save, and an outage used up an eviction's wait, so the job
  rolled back. A sound host that returned during a long outage was drained.
- A full restart passed over a checkpoint whose writer had only just fallen silent, or whose job's first step the coordinators
  had missed.
- `stop` under a pause ended a held job without saving the survivors' steps. It also waited for the time-out beside a rank that
  hung on a dead GPU.
- A fatal Xid that returned to dcgm-exporter's gauge after another was ignored. So were fatal records that a monitor logged
  across a reboot. An agent that started on an empty log read the whole rotated file. A log that zstd or lz4 had packed was not
  read.
- An agent that woke from a pause could replace its successor's spool.
- A spare that was switched off after a plan had moved it out was named once all coordinators restarted. A frozen host's waiter
  was then fenced with it.
- A dead host was named late if coordinators and agents were held up for a second or two at a time, and a dead path if another
  host had just rebooted. The later of two hangs in one verdict was taken for an error of the job's.
- `sim run` passed a run on real processes whose verdict took over 60 s.
- A replica that came back to a loop that accumulates gave an unused parameter a gradient of zeros. A sum in
  `reduce(buffers=...)` that the script cleared by `zero_` or `fill_` came back after a resume. The update in place of a first
  NaN missed `clip_grad_value_`, clamps and plain factors.
- A stream lost samples if the script read its loader between steps, if a later phase first read it, or if its columns were
  shuffled in a dict. A warm-up's item was trained on under the next phase's settings.
- After a restart, totals that are added up by `+=` could be wrong, a test of `job.step` lost the lines after an ended loop, and
  a phase opened with the first optimizer groups and frozen flags. A group that was extended or dropped could not be loaded.
- A rehearsal lost a file that the script touched or hard-linked, that `torch.save` wrote before `join`, or that a command
  named.
- Under Slurm, a job whose first node was set down ended, and read as unheard. It is now recorded as failed, and requeued if it
  may restart. `train.sbatch` could stop the running last task of a job array.
- `run` and `train.sbatch` gave up while a suspect that the restart needed was being tested. Such a job is now `stalled`, and
  not `held`.
- `analyze` merged the runs of a job array, and could leave out a host that failed in what may be the last start.
- A loader's worker could hang for ever if it was forked while the twins' group first formed, as after a full restart.
- A full restart that was planned while the coordinators heard no host passed over saved checkpoints. So could an operator's
  `restart` or `evict` just after a writer fell silent. Such coordinators also timed a held verdict out, and restarted a job
  that had recovered.
- A survivor whose agent had been silent for a second or two was not asked to save before a full restart. The checkpoint of one
  that was asked was passed over if its host then fell silent.
- One step of over 5 s ended an eviction's wait, and rolled the job back.
- A long-held job keeps its steps when its host is released or comes back, and that host's sound waiter is no longer named.
- A rank that is killed while its agent and stand-in are paused has its host named when they wake.
- Restarts that an operator or the script asked for used up `max_full_restarts`.
- A released host was convicted again if two MIG instances of one GPU showed different Xid gauges.
- A checkpoint whose writer's twins held other weights is not loaded. A full restart goes back to the one before, and a rerun is
  refused and told what to remove.
- A joiner that copied a weight just as the passes began to change it starts again, and its gradient does not count.
- A resumed phase that opens by unfreezing "the next" layer no longer unfreezes one more. A tracked object may hold the state of
  a tracked model with BatchNorm.
- Under a default device, `grad /= n` is no longer applied twice to the update in place of a first NaN.
- An optimizer's step after an automatic loop no longer applies the last gradient again.
- A stream resumes in its order if `on_pass` shuffles a global list in place, and an unchecked one if its sampler does, or if
  the script has looked at its loader. A pass that has ended need not give the same items again.
- A warm-up's item is made again if a later block sets its data set otherwise. An item that cannot be copied no longer crashes
  its stream.
- A process that joins at a loop's end finds the last step's `number` and `shared`, and not its warm-up's.
- A restart loses no line if a test of `job.step` ends the phases, and keeps the next phase's opening lines if the left-out one
  had added a group.
- A search of the heap no longer makes another thread's `tuple(generator)` raise `SystemError`.
- A rehearsal leaves in place a file that another run has written since the script's `torch.save`, safetensors or rename. It
  puts back every name of a hard link, and leaves what the script has unpacked through Python.
- `run` and `status` no longer call for attention while a restart waits for the first tests of the only hosts that it lacks. A
  plan's line gives the reason for a full restart in words.
- `stop` no longer kills ranks that have trained on under a fatal record. Nor does it idle for ten minutes if it came just
  before the verdict on a lost host.
- Under a slow majority, `train.sbatch` asks for its checkpoint at the time limit, and `run --config` starts its ranks. They
  wait with `status --patience SECONDS`, or `?wait_s=` in the API.
- `train.sbatch` records a cancellation after its first node was lost, and no longer cancels a job whose hold has ended.
- An agent no longer takes `gpu10` for a rotated file of `gpu1`. After a reboot it reads AMD GPUs' records and those of a site's
  own patterns, takes a log's zone from its last line, and forgets the gauges that a reboot resets.
- `analyze` leaves out an earlier job's logs, and an earlier run's folder under one `--log-dir`, by an empty
  `job-LEDGER-gG.began` that agents leave among them. After a restart that moved the ranks, it lists a host that vanished as a
  candidate.

## What the fixes cost

- A coordinator that no majority answers gives no orders, so an agent that has missed some waits for one.
- The first start reads the ledger's volumes once more, at 12 µs a record. A kept post takes about 70 bytes more of a gateway's
  memory.
- An undated fatal line that is posted again after a release costs a swap, if its host trains.
- A host that a plan takes from a long diagnosis runs its health check before its ranks start.
- If the host of a replica that is saving dies, the full restart waits for that host's verdict.
- Two unrelated outages that begin within 5 s, or a minute in a job with no sit-outs, count against neither host.
- One more checkpoint and two digests of the state in each phase. A stream hashes each item's indices or labels, sends up to 20
  kB more to its twins in each step, and turns `in_order` on. A loader whose state does not hold is read again from the start of
  its pass, and so is an iterable one whose workers change its tokens at random, unless it has `checked=False`. A script that
  changes gradients before `reduce()` has up to 16 of them read twice more.
- The step after each checkpoint takes two more passes, as does each step of a replica that has lost a test, and each batch of
  over 8 times the usual norm. A disputed batch takes up to ten more, and a copy of the weights in host memory.
- Buffers with `persistent=False` have a copy in host memory. A flat gradient that is not zero between steps is copied at each.
- A replica's swap ends a process whose exit handlers still run 4 s after its exception.
- A replica whose host is suspended whole, with its kernel answering, sits out after about 4 s in place of 2.
- A host that died in an outage of most of the job is swapped up to 50 s later.
- A costly plan for a stall beside a noted record waits for the time-out.
- `analyze` is now ambiguous for a dead host of two that only RAS names, and for a host whose name was never found.
- Each alarm, and each hook that is tried again, adds a record to the ledger.
- A restart for `below_min_replicas` waits for a save. If that fails, it waits as long as the steps at stake took, up to the
  time-out. An `evict` that needs such a restart is answered before its plan is made.
- With only spares idle, a host that fails only its exchanges stays fenced, and is not drained.
- Heartbeats carry the checkpoint folder's path, and agents list that folder while a writer is silent.
- A coordinator that wakes drafts up to 0.8 s later, or 2 s if it has yet to hear a host that may be up.
- A job of one replica runs each loop's first batch twice, if a generator or an object reads its stream. A job's first five
  steps search the heap. A writer takes two more digests in each phase, and each rank two as a job starts. With
  `keep_checkpoints=1`, two are kept between loops. A source that carries a place across passes is read from its first pass by a
  new process.
- A replica's gradient counts one step later after it has sat out.
- Each checkpoint takes one more hash of the state. A step with an absent twin or a full comparison reads the weights twice
  more.
- Checkpoints grow by any `reduce(buffers=...)` that are not zero, and at a loop's end by gradients that are still set.
- A host that alone cannot reach a server is no longer named for that wait, and its replica restarts at the time-out.
- With a time-out under 5 s, a hang on a blind host is named up to 3 s later. A new agent can put off a verdict by up to 5 s.
- A damaged coordinator's repair begins about a second later, and its damaged store acknowledges nothing until then.
- A retried post may be kept for further retention times, one for each stamp that its copies got.
- `analyze` is ambiguous between several dead hosts if peers failed to reach only some.
- If only some hosts of a new elastic job exit 0 before `join`, the others wait for the stall limit.
- An elastic job's full restart follows its verdict by up to two heartbeats, or about 3 s if a writer has just fallen silent.
  The verdict is first recorded as held. An eviction that waits for a joiner can wait twice as long.
- The checkpoint at an automatic loop's end holds its gradients. It, and one with a flat sum that is not zero, is read twice at
  a resume.
- A test of `job.step` costs the writer two more digests in each phase. Each read of a stream's loader by the script starts
  workers of its own.
- An undated fatal record from before a repair and a reboot convicts, if no agent had read it.
- `run` gives up 5 s later after an origin, if restarts are left.
- `join` makes and drops one more Gloo group.
- While no host is heard, an elastic job's `restart --full` fails and says why, as does an `evict` that needs one. Otherwise
  they take up to a heartbeat longer, or about 3 s beside a silent writer.
- Evicting the last trainer when it hangs takes effect after the stall limit. A full restart beside a survivor that has just
  died comes up to 5 s later, and one with no root up to 2 s later.
- A held verdict's plan comes 1 to 3 s after coordinators hear its job again. A job that stays stuck with no root once its held
  host is back is restarted three time-outs after that return, or after up to 120 s if that is longer.
- At each checkpoint its writer and two twins hash the weights and optimizers once more, into up to two small files for each
  shard. If two replicas differ there and the job dies, that checkpoint is passed over even if it was the right one.
- If a job has changed any `requires_grad`, what a resumed phase's opening lines do to those flags is undone, also in an edited
  script. An automatic loop's end takes one digest of the gradients.
- At a `stop`, the survivor of a rank that hangs on a dead GPU saves up to 50 s later. The `no_plan` webhook waits for the first
  tests of the hosts that a restart lacks.
