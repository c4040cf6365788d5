# Bugs

Each entry says how a bug showed, what caused it, and how it was fixed. One that spans several areas is filed under one.
Each release has a list of its fixes: [0.2.0](fixed-in-0.2.0.md), [its later commit](fixed-in-b67a5793.md) and [0.3.0](fixed-in-0.3.0.md).

## Agent

- [A GPU that died at boot was missed if the kernel's log was a file](agent/a-boot-in-a-kernel-log-file.md)
- [A busy front let in one host a turn](agent/a-busy-front-let-in-one-host-a-turn.md)
- [A command could remove its successor's run folder](agent/a-command-removed-its-successors-run-folder.md)
- [A rotation that compressed the log at once lost a fatal record](agent/a-compressed-log-lost-a-record.md)
- [An Xid 94 from before a reboot convicted a sound host](agent/a-contained-error-outlasted-a-reboot.md)
- [On a nearly full disk, a cursor passed lines that were not spooled](agent/a-cursor-passed-lines-that-were-not-spooled.md)
- [A dead GPU was only noted if the rank had a MIG slice of it](agent/a-dead-gpu-under-a-slice.md)
- [A failed write dropped the kill or the start of a rank](agent/a-failed-write-dropped-an-order.md)
- [A time-out that two threads saw lost its operation, and no verdict came](agent/a-failure-that-was-seen-twice.md)
- [A fault during a restore was forgotten](agent/a-fault-during-a-restore-was-forgotten.md)
- [A disk that had been full made an old Xid convict again](agent/a-full-disk-lost-a-bookmark.md)
- [A gauge was remembered through a reboot](agent/a-gauge-was-remembered-through-a-reboot.md)
- [A GPU that died between a reboot and the agent's start was not seen](agent/a-gpu-that-died-at-boot.md)
- [A hang beside a busy thread](agent/a-hang-beside-a-busy-thread.md)
- [A healed path could be named while its target's agent was late](agent/a-healed-path-and-a-late-agent.md)
- [A restored ledger outgrew its agents, and nobody noticed](agent/a-ledger-outgrew-its-agents.md)
- [A log line on a full disk ended the process](agent/a-log-line-ended-the-process.md)
- [A log that was rotated into a subfolder, or packed by xz or bzip2, was not read](agent/a-log-rotated-into-a-subfolder.md)
- [A log that was rotated out of its folder is not read](agent/a-log-rotated-out-of-its-folder.md)
- [A monitor's zone made a new record look old](agent/a-monitors-zone-aged-its-record.md)
- [A sound replica sits out under a new agent](agent/a-new-agent-in-a-shared-pause.md)
- [A new ledger gave a broken host a place](agent/a-new-ledger-forgot-a-broken-host.md)
- [A loading rank's dead GPU stayed only noted](agent/a-noted-record-was-not-weighed-again.md)
- [An agent that was paused before a rename could replace its successor's file](agent/a-pause-before-the-spools-rename.md)
- [An agent that woke late could rewrite its successor's spool](agent/a-paused-agent-rewrote-its-successors-spool.md)
- [A paused rotation took another log](agent/a-paused-rotation-took-another-log.md)
- [After a power loss the job went back to an old checkpoint, and later ones were deleted](agent/a-power-loss-forgot-the-checkpoints.md)
- [A reboot voided the records that no agent had read](agent/a-reboot-voided-unread-records.md)
- [A rebooted host started its rank before its health check](agent/a-rebooted-host-skipped-its-check.md)
- [A power loss could take the only record that a host was broken](agent/a-record-lost-with-the-power.md)
- [A release after a restore did not count](agent/a-release-after-a-restore.md)
- [A spare was named because its folder of logs had been removed](agent/a-removed-folder-of-logs.md)
- [The ledger said that a clock was set, which nobody did](agent/a-repeated-record-set-the-clock.md)
- [A full restart leaves out a replica whose agent is dead](agent/a-replica-parked-for-a-dead-agent.md)
- [A replica stayed out for as long as one of its agents was dead](agent/a-replica-stayed-out-for-a-dead-agent.md)
- [An unchanged script's restart waited for the name servers](agent/a-restart-waited-for-the-name-servers.md)
- [After a restore, a noted fatal record was not told again](agent/a-restore-hid-a-noted-record.md)
- [A log that was rotated while nobody read it lost a fatal record](agent/a-rotated-log-lost-a-record.md)
- [A printed line was taken for a dead GPU](agent/a-sample-that-read-as-a-dead-gpu.md)
- [A second user's job idled in its allocation](agent/a-second-users-job-idled.md)
- [A GPU's second fault on an Xid gauge was ignored](agent/a-second-xid-on-a-gauge.md)
- [A spool outlived its ledger](agent/a-spool-that-outlived-its-ledger.md)
- [A stalled agent was named beside another host's fault](agent/a-stalled-agent-beside-a-fault.md)
- [A stand-in could write back an old pid](agent/a-stand-in-wrote-back-an-old-pid.md)
- [A starved agent made its host look slow](agent/a-starved-agent-made-its-host-look-slow.md)
- [The Kubernetes volume was smaller than its lanes](agent/a-volume-smaller-than-its-lanes.md)
- [Restarted or late agents hid a restore](agent/agents-hid-a-restore.md)
- [A host's address was kept for ever](agent/an-address-was-kept-for-ever.md)
- [An agent that had adopted its ranks could not see their waits for files](agent/an-adopted-ranks-wait.md)
- [An elastic script that exited 0 before it joined was run four times](agent/an-elastic-script-that-exits-before-it-joins.md)
- [A first agent on an empty log read all of the rotated one](agent/an-empty-log-replayed-the-rotated-one.md)
- [An exit that nobody saw counted as a kill](agent/an-exit-that-nobody-saw.md)
- [An idle host skipped its log's backlog](agent/an-idle-host-skipped-its-backlog.md)
- [An observed job outlived `recover`, and no later job could start](agent/an-observed-job-outlived-recover.md)
- [An agent's old pause was blamed for a later failure](agent/an-old-pause-under-an-unchanged-script.md)
- [An old waiter could write a new rank's status](agent/an-old-waiter-could-write-a-new-ranks-status.md)
- [An old log that somebody unpacked quarantined a sound host](agent/an-unpacked-log-was-read-as-new.md)
- [A second fatal Xid was ignored if an unproven one lay between](agent/an-unproven-xid-hid-a-second-fault.md)
- [An unsynced memory replaced a synced one](agent/an-unsynced-memory-replaced-a-synced-one.md)
- [A second fatal Xid was ignored if another hardware Xid lay between](agent/an-xid-gauge-that-came-back.md)
- [A second fatal Xid was ignored if a harmless one lay between](agent/an-xid-gauge-that-moved-on.md)
- [Another host's log passed for a rotated file](agent/another-hosts-log-passed-for-a-rotated-one.md)
- [Another spelling of a path lost the ranks](agent/another-spelling-lost-the-ranks.md)
- [Another thread's wait was taken for the rank's](agent/another-threads-wait-was-the-ranks.md)
- [dcgm-exporter's gauges missed new faults and repeated old ones](agent/gauges-that-show-a-fault-for-ever.md)
- [An agent's restart forgot a dying rank's last words](agent/last-words-across-a-restart.md)
- [A long section of over six hours failed its peers' calls](agent/long-section-over-six-hours.md)
- [The library's own metric line killed a rank when the agent's disk was full](agent/metric-line-kills-rank.md)
- [A released host was convicted again by a MIG instance's old gauge](agent/mig-instances-shared-a-gauge.md)
- [Ranks of 0.3.0 were not told from this release's](agent/old-ranks-were-not-told-apart.md)
- [Only NVIDIA's records outlasted a reboot](agent/only-nvidias-records-outlasted-a-reboot.md)
- [A host's own name meant loopback](agent/own-name-on-loopback.md)
- [`stop` left an observe-only job training](agent/stopping-an-observed-job.md)
- [The code file was read once](agent/the-code-file-was-read-once.md)
- [One error stopped the health check for good, and its last pass stood](agent/the-health-check-stopped-for-good.md)
- [The Kubernetes files could not work](agent/the-kubernetes-files.md)
- [The next job's ranks started with no health check](agent/the-next-job-skipped-the-health-check.md)
- [A script joined the watcher's thread](agent/the-watchers-thread-was-joined.md)

## Analyze

- [One host's failed checkpoint gave "No host is at fault"](analyze/a-checkpoint-that-fails-on-one-host.md)
- [A host's clock settled a dead path](analyze/a-clock-settled-a-dead-path.md)
- [A host whose clock was behind was convicted](analyze/a-clock-that-is-behind.md)
- [Gloo's dumps convicted a waiter](analyze/a-collective-that-gloo-gave-up.md)
- [A collector's stamps lost the culprit](analyze/a-collectors-stamps.md)
- [A crash read as a wrong order](analyze/a-crash-read-as-a-wrong-order.md)
- [A culprit that left no line in the last start was no candidate](analyze/a-culprit-that-left-no-line-in-the-last-start.md)
- [A host that raised was left out, since another claimed its ranks](analyze/a-culprit-whose-ranks-were-contested.md)
- [A cut log looks like a dead host's](analyze/a-cut-log-looks-like-a-dead-hosts.md)
- [A dead peer's victim was convicted](analyze/a-dead-peers-victim-was-convicted.md)
- [A doubt left one candidate](analyze/a-doubt-left-one-candidate.md)
- [A dump that was not collected convicted its rank](analyze/a-dump-that-was-not-collected-convicted-its-rank.md)
- [A failure to reach an address convicted its host](analyze/a-failure-to-reach-an-address.md)
- [The rank that gathered a damaged object was named](analyze/a-gathered-object-that-was-damaged.md)
- [A gauge's label was read as the kernel's line](analyze/a-gauges-label-quotes-the-driver.md)
- [A host that was said to be gone was only a lead](analyze/a-host-that-was-said-to-be-gone.md)
- [A journal with full dates lost its hosts' names](analyze/a-journal-with-full-dates.md)
- [A kernel log's zone cannot be seen](analyze/a-kernel-logs-zone-cannot-be-seen.md)
- [A kernel that gave up a wait convicted its host](analyze/a-kernel-that-gave-up-a-wait.md)
- [A late kill got its victim convicted](analyze/a-kill-that-was-reported-late.md)
- [A later start hid the failure before it](analyze/a-later-start-hid-the-failure.md)
- [A log folder that two jobs used](analyze/a-log-dir-that-two-jobs-used.md)
- [A log that is full of NUL bytes was read as noise](analyze/a-log-full-of-nuls.md)
- [A log that could not be read convicted its host](analyze/a-log-that-shows-nothing.md)
- [With a log missing, the host that hung was cleared](analyze/a-missing-log-cleared-the-hung-host.md)
- [A NaN named the last stage](analyze/a-nan-named-the-last-stage.md)
- [A survivor that caught its peer's error was convicted](analyze/a-peers-error-with-no-rank.md)
- [A rank that exited 0 early gave "out of order" on every host](analyze/a-rank-that-finished-early.md)
- [An earlier, larger job's rank was mixed into the last](analyze/a-rank-that-the-last-job-lacks.md)
- [A record from boot convicted a host](analyze/a-record-from-boot.md)
- [A record under the key `content` was taken for training data](analyze/a-record-under-the-key-content.md)
- [A rejected proof lost its lead](analyze/a-rejected-proof-lost-its-lead.md)
- [Drivers from 610 on asked for a reset in words that convicted nobody](analyze/a-reset-in-the-new-drivers-words.md)
- [A reversed journal was read backwards under its heading](analyze/a-reversed-journal-under-its-heading.md)
- [A row's date was dropped, so an old Xid convicted](analyze/a-rows-date-was-dropped.md)
- [A run's name was taken for a host's](analyze/a-runs-name-was-taken-for-a-hosts.md)
- [A second culprit that only waited](analyze/a-second-culprit-that-only-waited.md)
- [A sound host was called broken for another host's Xid](analyze/a-shippers-name-on-every-row.md)
- [A size that another rank sent named the host that ran out of memory](analyze/a-size-that-another-rank-sent.md)
- [A node with a slow clock lost its logs in a shared folder](analyze/a-slow-clock-in-a-shared-folder.md)
- [A sweep of one-host tasks is taken for one job (open)](analyze/a-sweep-of-one-host-tasks-was-merged.md)
- [A syntax error looked like a log that `tail` had cut](analyze/a-syntax-error-looked-like-a-tail.md)
- [A waiter is known by its times](analyze/a-waiter-is-known-by-its-times.md)
- [A host that had yet to time out was named beside a dead one](analyze/a-waiter-that-had-yet-to-speak.md)
- [A waiter was convicted by its wording](analyze/a-waiter-was-convicted-by-its-wording.md)
- [A waiter's own timer got it convicted](analyze/a-waiters-own-timer-got-it-convicted.md)
- [Ray named a dead node, and nobody was named](analyze/an-actors-node-died.md)
- [A job array's runs were judged as one](analyze/an-arrays-runs-were-merged.md)
- [An earlier attempt's ECC error was this failure's fault](analyze/an-earlier-attempts-hardware-error.md)
- [An earlier container's error was judged](analyze/an-earlier-containers-error.md)
- [An earlier run with no second failure](analyze/an-earlier-run-with-no-second-failure.md)
- [Rules disagreed on which lines were of an earlier start](analyze/an-earlier-starts-order-to-stop.md)
- [A caught error named a rank that then waited like the rest](analyze/an-error-that-a-rank-survived.md)
- [An event of an earlier pod of the same name was judged](analyze/an-event-of-an-earlier-pod.md)
- [An exit without a word was taken for a fault](analyze/an-exit-without-a-word-was-taken-for-a-fault.md)
- [An export with its latest row first named nobody](analyze/an-export-with-its-latest-row-first.md)
- ["Recover IMEX Domain" got sound hosts drained](analyze/an-imex-domains-recovery.md)
- [An export's old rows were sorted last](analyze/an-old-run-was-sorted-last.md)
- [One file server's return hid another's loss](analyze/another-file-servers-return.md)
- [Another job's pod or node was blamed](analyze/another-jobs-pod-or-node.md)
- [Another program's OOM kill convicted its host](analyze/another-programs-oom-kill.md)
- [Wrong answers that the files cannot settle](analyze/answers-that-the-files-cannot-settle.md)
- [Culprits that the files name were left out](analyze/culprits-that-were-left-out.md)
- [Data that quotes an error was a hardware record](analyze/data-that-quotes-an-error.md)
- [DDP's check of shapes named the host that checked](analyze/ddps-check-named-the-checker.md)
- [Dumps cannot tell the ends of a send apart](analyze/dumps-cannot-tell-the-ends-of-a-send-apart.md)
- [One job-wide error convicted hosts when ranks printed it at once](analyze/errors-mixed-within-a-line.md)
- [Waiters and bystanders were convicted of their own errors](analyze/errors-that-came-of-another-host.md)
- [HCCL's time-out convicted the waiter](analyze/hccls-time-out.md)
- [Logs that were joined by `cat` made the sound hosts the candidates](analyze/joined-logs-cleared-the-hung-host.md)
- [More ways for a log not to be whole](analyze/logs-that-are-not-whole.md)
- [Nodes count their attempts apart](analyze/nodes-count-their-attempts-apart.md)
- [Nodes that share a log folder were dropped](analyze/nodes-that-share-a-log-dir-were-dropped.md)
- [A host with no alibi was said not to be to blame](analyze/not-to-blame-with-no-alibi.md)
- [One job's nodes were taken for an array's runs](analyze/one-jobs-nodes-were-taken-for-an-array.md)
- [A script's own wait was named, beside a hung rank](analyze/one-rank-spoke-for-a-late-host.md)
- [One report of another NCCL version named nobody](analyze/one-report-of-another-version.md)
- [Ranks that moved between starts](analyze/ranks-that-moved-between-starts.md)
- [RAS on the cut-off host blamed all the others](analyze/ras-asked-on-the-cut-off-host.md)
- [Ray's folded repeats turned a shared error into convictions](analyze/rays-folded-lines.md)
- [Rows in a third zone outweighed the program's own stamps](analyze/rows-in-a-third-zone.md)
- [Rows of JSON were taken for a dump](analyze/rows-of-json-taken-for-a-dump.md)
- [An export with its latest row first was read backwards](analyze/rows-whose-times-were-not-read.md)
- [A silent culprit was no candidate in a shared file, or after a restart](analyze/silent-culprits-among-the-candidates.md)
- [Logs that were cut by `tail` convicted a victim](analyze/tail-cut-off-a-time-out.md)
- [The caller of a dead host was named](analyze/the-caller-of-a-dead-host.md)
- [The host whose rank came in time was named](analyze/the-only-rank-that-came-in-time.md)
- [The victim of a vanished host](analyze/the-victim-of-a-vanished-host.md)
- [A colour's reset changed a verdict](analyze/tputs-colour-reset.md)
- [Of two jobs' folders, the earlier job's error was judged](analyze/two-jobs-folders-with-one-progress-bar.md)
- [A word in a host's name changed the answer](analyze/words-in-a-hosts-name.md)

## Checkpoints

- [A restart that nobody could inform passed over saved checkpoints](checkpoints/a-blind-restart-passed-over-checkpoints.md)
- [A checkpoint held what the lines after its loop did](checkpoints/a-checkpoint-held-later-lines.md)
- [A save whose writer died was not repeated](checkpoints/a-dead-writers-save-was-not-repeated.md)
- [An optimizer got back a group that its script had dropped](checkpoints/a-dropped-group-came-back.md)
- [`start --fresh` resumed an unchanged script](checkpoints/a-fresh-start-resumed-an-unchanged-script.md)
- [A job whose only loop was guarded exported its first weights](checkpoints/a-guarded-loop-exported-its-first-weights.md)
- [A job with a higher total than its export's trained nothing](checkpoints/a-higher-total-after-an-export-trained-nothing.md)
- [A rank that woke could void a lineage that had trained](checkpoints/a-late-void-lost-a-lineage.md)
- [A lead that had sat out still led](checkpoints/a-lead-that-sat-out-still-led.md)
- [A look that failed reported an empty folder](checkpoints/a-look-that-failed-found-nothing.md)
- [A mended count lagged by a batch](checkpoints/a-mended-count-lagged.md)
- [A run with no loop exported untrained weights](checkpoints/a-misfit-exported-untrained-weights.md)
- [`start_from` with a new, unseeded head failed the job](checkpoints/a-new-head-left-twins-apart.md)
- [A new run went by a listing that lagged](checkpoints/a-new-run-went-by-a-listing-that-lagged.md)
- [A new writer listed no checkpoints](checkpoints/a-new-writer-listed-no-checkpoints.md)
- [A paused rehearsal lost or moved a real run's newer file](checkpoints/a-paused-rehearsal-lost-a-newer-file.md)
- [A plan named a checkpoint that its ranks passed over](checkpoints/a-plan-named-a-checkpoint-at-a-break.md)
- [A plan named a checkpoint that its writer then deleted](checkpoints/a-plan-named-what-was-then-deleted.md)
- [A power loss took a file that `job.write` had written](checkpoints/a-power-loss-took-a-written-file.md)
- [A refused run deleted the last copy of a checkpoint](checkpoints/a-refused-run-deleted-the-last-copy.md)
- [A rehearsal lost a file that was saved before `join`](checkpoints/a-rehearsal-missed-a-save-before-join.md)
- [A rehearsal overwrote a real export](checkpoints/a-rehearsal-overwrote-an-export.md)
- [A rehearsal put two files back into one](checkpoints/a-rehearsal-put-two-files-into-one.md)
- [A rehearsal put back a file that it had unpacked itself](checkpoints/a-rehearsal-reverted-an-unpacked-file.md)
- [A rehearsal left its weights under a real file's second name](checkpoints/a-rehearsal-skipped-a-second-name.md)
- [A rehearsal took a newer real file for its own](checkpoints/a-rehearsal-took-a-newer-file-for-its-own.md)
- [A rehearsal's command replaced a real file](checkpoints/a-rehearsals-command-replaced-a-file.md)
- [A rerun failed at an epoch's mean loss if a scheduler stepped after it](checkpoints/a-rerun-failed-at-an-epochs-mean.md)
- [A rerun on a full disk held no copy of its checkpoint](checkpoints/a-rerun-on-a-full-disk-held-no-copy.md)
- [A full restart loaded a later export than the job had begun from](checkpoints/a-restart-loaded-a-later-export.md)
- [After a restore, a job with an unmounted folder trained from step 0](checkpoints/a-restore-forgot-the-checkpoint.md)
- [A rollback opened a phase that had ended](checkpoints/a-rollback-reopened-an-ended-phase.md)
- [A rollback took a folder of late files for its checkpoint](checkpoints/a-rollback-took-late-files-for-a-checkpoint.md)
- [A rollback's test raced the pruning](checkpoints/a-rollbacks-test-raced-the-pruning.md)
- [`job.sampler` resumed with another batch size](checkpoints/a-sampler-resumed-with-another-size.md)
- [A job with a sharded optimizer was refused its own export](checkpoints/a-sharded-optimizer-was-refused-its-own-export.md)
- [On slow storage the sound writer sat out](checkpoints/a-slow-folder-dropped-the-writer.md)
- [A step that was no number crashed `start_from`](checkpoints/a-step-that-was-no-number-crashed-start-from.md)
- [A stop exported weights that were not finite](checkpoints/a-stop-exported-weights-that-were-not-finite.md)
- [A `stop` that SIGTERM cut short reported success](checkpoints/a-terminated-stop-reported-success.md)
- [A test read a plan's checkpoint before the plan was made](checkpoints/a-test-read-a-plan-before-it-was-made.md)
- [A replacement's write returned too soon](checkpoints/a-write-returned-too-soon.md)
- [A write that closed its file failed](checkpoints/a-write-that-closed-its-file-failed.md)
- [A write was dropped in silence](checkpoints/a-write-was-dropped-in-silence.md)
- [A run that trained nothing claimed the folder](checkpoints/an-empty-loop-claimed-the-folder.md)
- [A job that started from an export with another batch size skipped or repeated samples](checkpoints/an-export-forgot-its-batch-size.md)
- [An export lacked what a checkpoint restores](checkpoints/an-export-lacked-what-a-checkpoint-restores.md)
- [A job that started from an export skipped a batch](checkpoints/an-export-skipped-a-batch.md)
- [An older ledger's default went on restarting a script](checkpoints/an-older-ledgers-restarts.md)
- [The first resume after an upgrade overwrote an export](checkpoints/an-upgrade-overwrote-an-export.md)
- [A mended loader resumed in its first epoch's order](checkpoints/an-upgrade-resumed-in-the-first-order.md)
- [After an upgrade, the phase in which the job had stopped ended early](checkpoints/an-upgrade-shortened-a-phase.md)
- [A mended loop over epochs skipped them](checkpoints/an-upgrade-skipped-its-epochs.md)
- [A network blip as a job started deadlocked a replica](checkpoints/blip-at-start-strands-replica.md)
- [A complete checkpoint was ignored because its writer died](checkpoints/checkpoint-unknown-to-the-ledger.md)
- [Checkpoints pile up while no coordinator is reached](checkpoints/checkpoints-pile-up-without-a-coordinator.md)
- [Deleting an earlier run's checkpoints restarted training at step 0](checkpoints/deleted-checkpoints-restart-at-0.md)
- [A run began at step 0 though its checkpoint was in the folder](checkpoints/deleted-then-cancelled-starts-at-0.md)
- [A rehearsal waited for news that only a few hosts get](checkpoints/few-hosts-hear-of-a-checkpoint.md)
- [No last checkpoint once the batch script's node was lost](checkpoints/no-checkpoint-after-the-batch-node-was-lost.md)
- [No twin made an export that the lead could not](checkpoints/no-twin-made-the-export.md)
- [With one checkpoint kept, a restart could not go back](checkpoints/one-kept-checkpoint-left-no-way-back.md)
- [A released checkpoint's best weights were loaded into the live model](checkpoints/released-best-replaces-weights.md)
- [A rerun failed if a live run pruned its checkpoint as it began](checkpoints/rerun-whose-checkpoint-is-pruned.md)
- [`start_from` dropped entries of tracked state](checkpoints/start-from-dropped-entries.md)
- [`start_from` filled a new model with another's weights](checkpoints/start-from-filled-a-new-model.md)
- [`start_from` trained the epochs that had ended again](checkpoints/start-from-trained-ended-epochs-again.md)
- [`start_from` undid lines that had never run before](checkpoints/start-from-undid-the-first-lines.md)
- [The best file held other weights, or was gone](checkpoints/the-best-file-held-other-weights.md)
- [The next run undid a rollback](checkpoints/the-next-run-undid-a-rollback.md)
- [Vanished checkpoints went unnoticed after another job](checkpoints/vanished-checkpoints-went-unnoticed-after-another-job.md)

## Launcher

- [A backlog with no disk had no bound](launcher/a-backlog-with-no-disk-had-no-bound.md)
- [Under Slurm, a crashed job read as stopped, and a long one as failed](launcher/a-crashed-job-read-as-stopped.md)
- [The coordinator ran a file of the launch folder](launcher/a-file-of-the-launch-folder-was-run.md)
- [A limit on file size ended the job](launcher/a-file-size-limit-ended-the-job.md)
- [A signal to a node that had finished killed rank 0 as it saved](launcher/a-finished-node-ended-the-export.md)
- [A job that was preempted with a grace time was not requeued](launcher/a-grace-time-failed-the-job.md)
- [A hang before the first group](launcher/a-hang-before-the-first-group.md)
- [A hang in another world named nobody](launcher/a-hang-in-another-world.md)
- [A job can read its hosts' keys](launcher/a-job-can-read-its-hosts-keys.md)
- [A killed node's peers waited five minutes](launcher/a-killed-node-was-awaited.md)
- [A last burst of output was lost](launcher/a-last-burst-of-output-was-lost.md)
- [A node exited 1 for a job that had finished](launcher/a-late-node-exited-1.md)
- [A job that was given up after a reboot read as stopped](launcher/a-lost-node-read-as-a-stop.md)
- [A nested torchrun failed](launcher/a-nested-torchrun-failed.md)
- [A node took the last job's end for its own](launcher/a-node-took-the-last-jobs-end.md)
- [A paused `run` command took its coordinator for lost](launcher/a-paused-command-gave-up.md)
- [A preempted elastic job was COMPLETED, and not requeued](launcher/a-preempted-job-completed.md)
- [A preemption ran an unchanged script again, over its checkpoint](launcher/a-preemption-ran-the-script-again.md)
- [A rank of several workers](launcher/a-rank-of-several-workers.md)
- [Under Slurm, a reboot ran a script again over its checkpoint](launcher/a-reboot-ran-the-script-again.md)
- [A receive from anyone was not counted](launcher/a-receive-from-anyone-was-not-counted.md)
- [The watcher kept every functional reduce-scatter](launcher/a-reduce-scatter-never-ended.md)
- [A rehearsal's full restart sometimes took two plans](launcher/a-rehearsal-restarted-twice.md)
- [`run` killed a healthy job when its folder was removed](launcher/a-removed-folder-killed-the-job.md)
- [`run` hung if only its ledger was removed](launcher/a-removed-ledger-hung-the-run.md)
- [A replaced command left its rank running](launcher/a-replaced-command-left-its-rank.md)
- [A script could not sync its output](launcher/a-script-could-not-sync-its-output.md)
- [A second job on the same port killed the first](launcher/a-second-job-killed-the-first.md)
- [Ctrl-C on one node restarted the other's ranks, and its command hung](launcher/a-signal-to-one-node.md)
- [Ctrl-C on one node of an elastic job got it named, and the other hung](launcher/a-signalled-elastic-node-was-named.md)
- [`FIRSTFAULT_TOKEN` made `run` kill its own job](launcher/a-sites-token-ended-a-private-run.md)
- [A stalled reader of standard error froze `run`](launcher/a-stalled-reader-froze-the-agents.md)
- [An adopted rank's output stopped after two rotations](launcher/an-adopted-ranks-output-stopped-after-two-rotations.md)
- [`run --config` exited 0 without running its script](launcher/an-old-job-taken-for-its-own.md)
- [An old node held up a new job](launcher/an-old-node-held-up-a-new-job.md)
- [Control characters passed through a pipe](launcher/control-characters-passed-through-a-pipe.md)
- [Opening /dev/stderr wiped a rank's log](launcher/dev-stderr-wiped-a-log.md)
- [Output and arguments differed from torchrun's](launcher/output-and-arguments-were-changed.md)
- [`--role` did not number ranks as torchrun does](launcher/roles-were-not-counted.md)
- [`run --config` exited with another job's status](launcher/run-exited-with-an-earlier-jobs-status.md)
- [`run --config` outlived its coordinators](launcher/run-outlived-its-coordinators.md)
- [Two tests drew the same ports](launcher/tests-that-drew-the-same-ports.md)
- [The batch script asked only once for its checkpoint](launcher/the-batch-script-asked-once-for-its-checkpoint.md)
- [The batch script believed a stale status](launcher/the-batch-script-believed-a-stale-status.md)
- [The batch script stopped another user's job](launcher/the-batch-script-stopped-anothers-job.md)
- [The console depended on the log](launcher/the-console-depended-on-the-log.md)
- [The first waiter to give up was convicted](launcher/the-first-waiter-to-give-up.md)
- [The store ended with its agent](launcher/the-store-ended-with-its-agent.md)
- [The watcher crashed a child that outlived the job](launcher/the-watcher-crashed-a-child.md)
- [torchrun's restarts convicted the host that logged the steps](launcher/torchruns-restarts-convicted-the-logger.md)
- [Two jobs with different ids trained as one](launcher/two-rendezvous-ids-trained-as-one.md)

## Ledger

- [A gateway that was cut off said that it missed nothing](ledger/a-cut-off-gateway-missed-nothing.md)
- [A sound majority waited for a slow coordinator that had died](ledger/a-dead-slow-peer-was-waited-for.md)
- [A disk was called whole before it had its events back](ledger/a-disk-called-whole-too-soon.md)
- [`recover` trusted a disk that had lost a file, or was a copy](ledger/a-disk-that-did-not-know-what-it-had-lost.md)
- [A coordinator went on after its folder was removed](ledger/a-folder-taken-from-a-running-coordinator.md)
- [A forgotten `recover` gave one slot two values](ledger/a-forgotten-recover-forked-the-ledger.md)
- [A former disk looked whole](ledger/a-former-disk-looked-whole.md)
- [One full disk kept the others from catching up](ledger/a-full-disk-blocked-catching-up.md)
- [A cluster that grew from one began a second ledger](ledger/a-grown-cluster-began-a-second-ledger.md)
- [A returning holder blocked both deciding and `recover`](ledger/a-holder-blocked-recover.md)
- [A lagging coordinator took agents back to the lost ledger](ledger/a-lagging-coordinator-took-agents-back.md)
- [A holder never rejoined if its ledger had had a `recover`](ledger/a-later-recover-had-the-lower-number.md)
- [A list that was cut at the upgrade forked the ledger](ledger/a-list-cut-at-the-upgrade.md)
- [A lone coordinator does not start over a hole in its ledger](ledger/a-lone-coordinator-with-a-hole.md)
- [Decisions wait after a majority has restarted](ledger/a-majority-that-restarted-waits.md)
- [A peer's message ended a coordinator](ledger/a-peers-message-ended-a-coordinator.md)
- [A plain `recover` gave up acknowledged events](ledger/a-plain-recover-gave-up-bulk-events.md)
- [Bundles were deleted before a raised `keep_hours`](ledger/a-raised-keep-hours-was-ignored.md)
- [A fatal record that bore a lost slot came too late](ledger/a-record-that-bore-a-lost-slot.md)
- [A request was refused, and then took effect](ledger/a-refused-request-took-effect.md)
- [A coordinator restarted itself over damage, and so ended the quorum](ledger/a-repair-ended-the-quorum.md)
- [A repair that could not end, and the waits that stay](ledger/a-repair-that-could-not-end.md)
- [A repeated post convicted its host again](ledger/a-repeated-post-convicted-again.md)
- [A repost convicted while nobody could look for its first copy](ledger/a-repost-that-nobody-could-look-for.md)
- [A restore forgot an NVLink error](ledger/a-restore-forgot-a-links-error.md)
- [A restore reused epochs, and mixed two runs](ledger/a-restore-reused-epochs.md)
- [A restore that lost only a pause went unnoticed](ledger/a-restore-that-lost-only-a-pause.md)
- [A retired coordinator kept its retirement to itself](ledger/a-retired-coordinator-kept-the-news.md)
- [A retried stop ended the next job](ledger/a-retried-stop-ended-the-next-job.md)
- [After a restore, a returning coordinator convicted a repaired host](ledger/a-returning-coordinator-convicted-a-repaired-host.md)
- [A second recover was ignored](ledger/a-second-recover-was-ignored.md)
- [A second restore of one backup reused epochs](ledger/a-second-restore-reused-epochs.md)
- [A shorter list over an empty disk forked the ledger](ledger/a-shorter-list-over-an-empty-disk.md)
- [A look-up that got no thread ended its link for good](ledger/a-task-died-unseen.md)
- [A value of a given-up history could follow the `recover`](ledger/a-value-beyond-a-gap-followed-a-recover.md)
- [After an edit of the file, agents took a minority for a majority](ledger/agents-counted-a-minority.md)
- [Agents kept a list of coordinators that was lost](ledger/agents-kept-a-lost-list.md)
- [Agents lost the coordinators that had moved](ledger/agents-lost-the-coordinators-that-had-moved.md)
- [Agents obeyed a record that a `recover` had given up](ledger/agents-obeyed-an-orphan.md)
- [After a reboot, a bare majority never excused](ledger/an-echo-from-before-a-reboot.md)
- [An excusal outlived its member, and the ledger forked](ledger/an-excusal-outlived-its-member.md)
- [An excusal had no timer](ledger/an-excusal-with-no-timer.md)
- [An old post convicted a sound host in a new ledger](ledger/an-old-post-convicted-in-a-new-ledger.md)
- [Bundles were deleted while the disk had room](ledger/bundles-went-while-the-disk-had-room.md)
- [Epochs were used again after a restored ledger had grown](ledger/epochs-after-a-partly-regrown-ledger.md)
- [A host could not be evicted again after a restore](ledger/no-eviction-after-a-restore.md)
- [No warning in a replacement's first moments](ledger/no-warning-for-a-new-life.md)
- [One upgraded coordinator stopped the other two](ledger/one-upgraded-coordinator-stopped-the-rest.md)
- [Recover asked only the first coordinator](ledger/recover-asked-only-the-first.md)
- [`recover` on empty disks started the job again](ledger/recover-on-empty-disks-restarted-the-job.md)
- [`recover` over an empty or damaged disk lost a record](ledger/recover-over-an-empty-disk.md)
- [`recover` was taken over damaged evidence](ledger/recover-over-damaged-evidence.md)
- [`recover` began a second ledger while a cluster grew](ledger/recover-while-growing.md)
- [Reposts outran their search, and convicted a released host](ledger/reposts-outran-their-search.md)
- [Starved coordinators outbid each other for minutes](ledger/starved-proposers-outbid-each-other.md)
- [The audit took a coordinator that had just restarted for one long in a quorum](ledger/the-audit-missed-a-quick-restart.md)
- [What a year of the main job adds, and why nothing is trimmed](ledger/what-a-year-adds.md)

## Operator

- [`backup` exited 0, and its copy lacked acknowledged events](operator/a-backup-lacked-events.md)
- [A broken node's pod held the job for good](operator/a-broken-nodes-pod-held-the-job.md)
- [A burn-in of a new host exited 1, though it ran](operator/a-burn-in-of-a-new-host-exited-1.md)
- [A job that was cancelled after it lost Slurm's first node never ended](operator/a-cancelled-job-with-no-first-node.md)
- [After the ranks' command was changed, `status` only asked for spares](operator/a-changed-command-went-unmentioned.md)
- [After a change of credentials, `run --config` never ended](operator/a-client-kept-the-old-authority.md)
- [A clock that jumped changed a cost](operator/a-clock-that-jumped-changed-a-cost.md)
- [A node's condition at the install blocked the start](operator/a-condition-at-install-blocked-the-start.md)
- [A coordinator that heard no host placed replicas](operator/a-coordinator-that-heard-no-host.md)
- [A quarantined node's cordon kept its first reason](operator/a-cordon-kept-its-first-reason.md)
- [A damaged ledger was read as a short one](operator/a-damaged-ledger-read-as-a-short-one.md)
- [A dead job had full goodput](operator/a-dead-job-had-full-goodput.md)
- [A dead node kept the Job from completing](operator/a-dead-node-kept-the-job-open.md)
- [A coordinator that heard no host called a standing alarm over](operator/a-deaf-coordinator-ended-an-alarm.md)
- [A death that its agent saw late explained none of its symptoms](operator/a-death-that-was-seen-late.md)
- [A deleted pod got its sound node named](operator/a-deleted-pod-got-its-node-named.md)
- [A drain in a closed partition was ignored](operator/a-drain-in-a-closed-partition.md)
- [`--rotate drop` by itself reported success](operator/a-drop-that-dropped-nothing.md)
- [A dropped certificate still wrote events](operator/a-dropped-certificate-wrote-events.md)
- [A signal to a finished node 0 made the others exit 1](operator/a-finished-node-0-failed-the-rest.md)
- [`start --fresh` gave up checkpoints without asking](operator/a-fresh-start-asked-nothing.md)
- [A frozen coordinator exported a quorum](operator/a-frozen-coordinator-exported-a-quorum.md)
- [A frozen coordinator said that the job trains](operator/a-frozen-coordinator-said-training.md)
- [A hold that had ended could get the job cancelled](operator/a-hold-that-had-ended-got-the-job-cancelled.md)
- [A host's clock moved its errors to another incident](operator/a-hosts-clock-moved-its-errors.md)
- [A host's clock that was set](operator/a-hosts-clock-that-was-set.md)
- [A huge pool ended every agent](operator/a-huge-pool-ended-every-agent.md)
- [A job of over 131,072 hosts was refused](operator/a-job-of-over-131072-hosts.md)
- [A job's end charged its last steps](operator/a-jobs-end-charged-its-last-steps.md)
- [A late agent made a fault's symptoms unexplained](operator/a-late-agent-made-symptoms-unexplained.md)
- [A lone coordinator refused a ledger that had been moved aside](operator/a-lone-ledger-moved-aside.md)
- [A lone coordinator began a new ledger over a damaged one](operator/a-lone-ledger-with-no-start.md)
- [A long hostlist did not fit a URL](operator/a-long-hostlist-did-not-fit-a-url.md)
- [The webhook never heard that an incident of over a day was over](operator/a-long-incident-was-never-over.md)
- [Every plain full restart called for attention](operator/a-needless-call-for-attention.md)
- [The backup of a coordinator that had just caught up was called damaged](operator/a-new-disks-backup-was-called-damaged.md)
- [After a new install, `release` left a node cordoned](operator/a-new-install-kept-an-old-cordon.md)
- [A newcomer refused a member that its file lacked](operator/a-newcomer-refused-a-member.md)
- [The page looped without drawing](operator/a-page-that-looped.md)
- [A posted fatal record bore an old slot, and convicted nobody](operator/a-post-bore-an-old-slot.md)
- [A proxy variable ended the API](operator/a-proxy-variable-ended-the-api.md)
- [A fatal record of a host that the job did not list was dropped](operator/a-record-outside-the-job.md)
- [A coordinator that was behind refused for good](operator/a-refusal-from-behind.md)
- [`stop` was refused on a state that no majority had confirmed](operator/a-refusal-on-an-old-state.md)
- [A request that was refused was carried out later](operator/a-refused-request-was-carried-out-later.md)
- [A released host was drained](operator/a-released-host-was-drained.md)
- [A replica that was parked from the start cost nothing](operator/a-replica-parked-from-the-start-cost-nothing.md)
- [A batch script that outlived its requeue could stop the new run](operator/a-requeued-batch-script-stopped-its-successor.md)
- [A node that Slurm had resumed stayed evicted](operator/a-resumed-node-stayed-evicted.md)
- [`why` called a quarantined host's old record unexplained](operator/a-retold-record-was-unexplained.md)
- [A pod's short grace stopped the whole job](operator/a-short-grace-stopped-the-whole-job.md)
- [A slow host that kept its place was charged too little](operator/a-slow-host-that-stayed-cost-too-little.md)
- [A slow host was charged for whole steps](operator/a-slow-host-was-charged-whole-steps.md)
- [Under a slow majority, train.sbatch asked for no checkpoint and `run` never began](operator/a-slow-majority-confirmed-no-status.md)
- [A sound backup read as damaged](operator/a-sound-backup-read-as-damaged.md)
- [A spare's fault explained other hosts' errors](operator/a-spare-explained-others-errors.md)
- [A spare behind a dead path gave no reason for not being ready](operator/a-spare-that-was-not-ready-gave-no-reason.md)
- [A coordinator with another history was believed](operator/a-stranger-was-believed.md)
- [A job that had been suspended whole had a goodput of 100%](operator/a-suspended-job-lost-nothing.md)
- [A test took an unconfirmed read for a wrong one](operator/a-test-took-an-unconfirmed-read-for-a-wrong-one.md)
- [A ticket dated a second fault from before the repair](operator/a-ticket-misdated-a-second-fault.md)
- [Pods were deleted for a taint that they tolerated](operator/a-tolerated-taint-deleted-pods.md)
- [A warm-up acted on the metrics of untrained weights](operator/a-warm-up-tripped-a-guard.md)
- [A pod that was deleted as it started kept its GPUs](operator/a-young-pod-missed-its-deletion.md)
- [No alarm came when added spares ran out](operator/added-spares-raised-no-alarm.md)
- [The advice left out a verdict's fourth broken host](operator/advice-stopped-at-three-hosts.md)
- [An action went only to a coordinator that was cut off or retired](operator/an-action-went-to-the-minority.md)
- [An alarm that ended during its webhook got no end, and the next had its id](operator/an-alarms-id-was-used-again.md)
- [`--data-dir` gave a ledger that had lost its end as whole](operator/an-archive-that-had-lost-its-end.md)
- [train.sbatch stopped the last task of a job array](operator/an-arrays-last-task-was-stopped.md)
- [An early fault was priced by a guess](operator/an-early-fault-was-priced-by-a-guess.md)
- [An empty `--eviction` lifted a quarantine](operator/an-empty-reason-lifted-a-quarantine.md)
- [Ending an evicted node's `run` ended the whole elastic job](operator/an-evicted-node-ended-the-job.md)
- [An expired watch ended the controller](operator/an-expired-watch-ended-the-controller.md)
- [Between jobs, `spares remove` asked for an eviction that did not help](operator/an-idle-host-could-not-be-removed-between-jobs.md)
- [An observed fault blocked the next run](operator/an-observed-fault-blocked-the-next-run.md)
- [A period inside an outage showed 100% goodput](operator/an-outage-before-the-period.md)
- [An outage cost nothing if a coordinator restarted in it](operator/an-outage-that-cost-nothing.md)
- [A verdict's stages counted a wait for a quorum twice](operator/an-outage-was-counted-twice.md)
- [An upgrade sent alarms that were long over](operator/an-upgrade-sent-old-alarms.md)
- [Another coordinator's clock changed a cost](operator/another-coordinators-clock-changed-a-cost.md)
- [A slow host with no verdict costs nothing](operator/costs-that-the-ledger-cannot-see.md)
- [`doctor` checked nothing of a coordinator that was given by address](operator/doctor-did-not-know-its-machine.md)
- [Doctor passed a coordinator that could not write](operator/doctor-passed-a-full-disk.md)
- [`doctor` passed a host that every coordinator refused](operator/doctor-passed-a-refused-host.md)
- [Empty disks began the job unasked](operator/empty-disks-began-the-job.md)
- [A fault was given the errors that came before it](operator/errors-from-before-a-fault.md)
- [`events --follow` went silent](operator/following-a-cut-off-coordinator.md)
- [No hook ran while the first coordinator was slow, or partly cut off](operator/hooks-waited-for-one-coordinator.md)
- [`init` dropped `--observe-only` in silence](operator/init-dropped-a-jobs-options.md)
- [The API held any number of large bodies](operator/many-large-bodies.md)
- [A job in a new folder was credited with the last job's checkpoint](operator/new-folder-old-checkpoint.md)
- [Odd jobs got the wrong error](operator/odd-jobs-got-the-wrong-error.md)
- [Posted lines of another host, or of last year, convicted](operator/posted-lines-of-other-hosts-and-years.md)
- [Checkpoints that a restart had gone back past were pruned at once](operator/pruned-before-it-was-redone.md)
- [`status` called a stepping job quiet just after a rejoin](operator/quiet-just-after-a-rejoin.md)
- [Retry-After was ignored](operator/retry-after-as-a-date.md)
- [`run` gave up while the host that it needed was being tested](operator/run-gave-up-during-a-diagnosis.md)
- [Two of Slurm's topologies were refused](operator/slurms-topologies-were-refused.md)
- [Small untruths on the page and the cards](operator/small-untruths-on-the-cards.md)
- [The page disagreed with itself](operator/small-untruths-on-the-page.md)
- [Status missed that its peers were full](operator/status-missed-full-peers.md)
- [`status` promised a drain that never comes](operator/status-promised-a-drain.md)
- [A stopped job whose total was raised cut its rate twice](operator/stop-and-extend-decays-twice.md)
- [The batch script died of an early warning](operator/the-batch-script-died-of-an-early-warning.md)
- [The batch script started its job too soon](operator/the-batch-script-started-too-soon.md)
- [The controller cordoned hosts that the breaker held](operator/the-controller-cordoned-held-hosts.md)
- [The Kubernetes controller would have filled the ledger with refusals](operator/the-controller-filled-the-ledger-with-refusals.md)
- [The controller undid `spares remove`](operator/the-controller-undid-a-removal.md)
- [The first 401 ended a command](operator/the-first-401-ended-a-command.md)
- [Setting Slurm's first node down ends the whole job](operator/the-first-node-set-down.md)
- [Unheard time was charged as lost](operator/unheard-time-was-charged-as-lost.md)
- [A coordinator that was behind gave unmarked answers](operator/unmarked-answers-from-behind.md)
- [`up` printed an address that was still refused](operator/up-gave-an-address-too-early.md)
- [`why` denied a host that `status` named](operator/why-denied-a-quarantined-host.md)

## Recovery

- [A site that only observes drained a host before its first job](recovery/a-burn-in-drained-a-host-of-an-observed-site.md)
- [An ambiguous verdict drained a sound suspect, though the other proved broken](recovery/a-bystander-was-drained-untested.md)
- [A sound host stayed drained after a hang that was the job's](recovery/a-cleared-host-stayed-drained.md)
- [A coordinator that heard nobody restarted a healthy job](recovery/a-coordinator-that-heard-nobody.md)
- [A coordinator that was behind placed a dead spare](recovery/a-coordinator-that-was-behind-placed-a-dead-spare.md)
- [A copied default went on restarting a script](recovery/a-copied-limit-of-restarts.md)
- [A replica that was still cut off was admitted, and the job rolled back](recovery/a-cut-off-replica-was-admitted.md)
- [A new coordinator could close a lasting cut as resumed](recovery/a-cut-that-closed-as-resumed.md)
- [A dead host was never named if another's plan replaced it first](recovery/a-dead-host-that-was-never-named.md)
- [A dead path rolled the job back under a short time-out](recovery/a-dead-path-at-the-time-out.md)
- [A coordinator that heard no host rolled the job back while a replica was saving it](recovery/a-deaf-coordinator-cut-a-save-short.md)
- [A coordinator that heard no host placed a spare that the job could not reach](recovery/a-deaf-coordinator-placed-a-stranded-spare.md)
- [A holder in doubt held the job for good at the next fault](recovery/a-doubt-held-the-job.md)
- [A host with a fatal line that may be new trained on untested](recovery/a-doubted-holder-trained-on-untested.md)
- [A drain of every replica rolled the job back, with no save](recovery/a-drain-rolled-the-job-back.md)
- [A reset connection ended a job with no incident](recovery/a-failed-job-with-no-incident.md)
- [A spare that had failed its test got a place, and the failure was forgotten](recovery/a-failed-spare-got-a-place.md)
- [A GPU that died after a release was forgotten](recovery/a-fault-after-a-release-was-forgotten.md)
- [`fenced_acts_total` counted an ordinary fault](recovery/a-fault-counted-as-a-fenced-act.md)
- [A finished host that was switched off fails the job](recovery/a-finished-host-that-was-switched-off.md)
- [A replica that had finished counted as lost](recovery/a-finished-replica-counted-as-lost.md)
- [Nobody looked in the folder of a job whose first step was missed](recovery/a-folder-that-the-ledger-never-learned.md)
- [A frequent pause read as training](recovery/a-frequent-pause-read-as-training.md)
- [A host with an empty disk started a generation again](recovery/a-generation-that-started-twice.md)
- [A host that a shrink left half used was not swapped](recovery/a-half-used-host-was-not-swapped.md)
- [A replica that had healed with no quorum did not count as a holder](recovery/a-healed-replica-was-not-counted.md)
- [A held verdict on a link hid its host's fatal record](recovery/a-held-verdict-hid-a-fatal-record.md)
- [A cut-off host returned to the pool on its rack's word](recovery/a-host-returned-on-its-racks-word.md)
- [A host that hung with no agent got one more place](recovery/a-hung-host-passed-for-a-rebooted-one.md)
- [A host that hung while it was cut off returned to the pool](recovery/a-hung-host-that-was-cut-off.md)
- [An unchanged script that was started on a dead host was held, beside a ready spare](recovery/a-job-begun-on-a-dead-host-was-held.md)
- [A job finished while a joiner's script still ran](recovery/a-job-finished-under-a-joiner.md)
- [A job finished without its lead's export](recovery/a-job-finished-without-its-lead.md)
- [A survivor whose agent had just fallen silent was not asked to save](recovery/a-late-agent-skipped-the-rescue.md)
- [A coordinator that was behind took its spares for lost](recovery/a-late-coordinator-lost-its-spares.md)
- [A link that lost half of its packets was never named](recovery/a-link-that-lost-half-its-packets.md)
- [An old gauge quarantined a released host again](recovery/a-lost-disk-forgot-a-released-gauge.md)
- [A host that always mismatches held the job](recovery/a-mismatch-with-no-spare.md)
- [A planned move restarted a replica on its dead or hung host](recovery/a-move-restarted-a-replica-on-a-dead-host.md)
- [A hang that had been named got no plan](recovery/a-named-hang-got-no-plan.md)
- [A new job placed both ends of a dead path](recovery/a-new-job-placed-both-ends-of-a-dead-path.md)
- [An echo of another host's dead GPU quarantined a sound host](recovery/a-noted-echo-quarantined.md)
- [Unrelated failures were put down to the job while a replica was parked](recovery/a-parked-replica-and-a-false-repeat.md)
- [A replica that only lacked a host was stopped with another](recovery/a-parked-replica-was-stopped-with-another.md)
- [A suspect in a parked replica was never tested](recovery/a-parked-suspect-was-never-tested.md)
- [A partner's health check was off for as long as another host's test ran](recovery/a-partners-health-check-was-off.md)
- [A sound replica sat out for a path that had died elsewhere](recovery/a-paused-agent-beside-a-dead-path.md)
- [One paused agent got its sound host convicted](recovery/a-paused-agent-beside-other-trouble.md)
- [After an early release, no slow host in that place was named again](recovery/a-place-muted-by-an-early-release.md)
- [An early plan started ranks on a host whose check had not passed](recovery/a-plan-skipped-a-health-check.md)
- [One posted NVLink error convicted twice](recovery/a-posted-link-error-convicted-twice.md)
- [A replica that a posted record had replaced trained on](recovery/a-posted-record-replaced-a-live-replica.md)
- [A suspect that was removed and added again was never tested](recovery/a-readded-suspect-was-never-tested.md)
- [A ready spare was passed over](recovery/a-ready-spare-was-passed-over.md)
- [A reboot made a host forget that it had failed its test](recovery/a-reboot-forgot-a-failed-test.md)
- [A restart passed over checkpoints whose writer was back](recovery/a-reboot-that-had-a-partial-plan.md)
- [A release covered a newer fatal line, and its host was not tested](recovery/a-release-covered-a-new-line-untested.md)
- [An automatic release voided a host's own fatal record](recovery/a-release-that-nobody-made.md)
- [`start` placed a host that had been removed](recovery/a-removed-host-with-a-place.md)
- [A replica was restarted in place on a host whose launcher was ending](recovery/a-replica-restarted-on-a-leaving-host.md)
- [An echo that was posted again named its sound host](recovery/a-reposted-echo-convicted.md)
- [A fatal line that was read twice restarted a sound replica](recovery/a-reread-line-cost-a-swap.md)
- [A resize moved the place of a replica that it did not restart](recovery/a-resize-moved-a-live-replica.md)
- [A restart loaded what replaced ranks saved after its plan](recovery/a-restart-loaded-a-zombies-checkpoint.md)
- [A full restart parks a replica whose agent is down (open)](recovery/a-restart-parks-a-replica-with-no-agent.md)
- [A full restart that was planned with no host heard passed over saved checkpoints](recovery/a-restart-that-heard-no-host.md)
- [A pod that had returned sat out again and again](recovery/a-returned-pod-sat-out-again-and-again.md)
- [The job rolled back 27 ms after a plan that had mended nothing](recovery/a-rollback-after-a-plan-for-an-idle-replica.md)
- [A rolling eviction restarted the whole job](recovery/a-rolling-eviction-restarted-the-job.md)
- [A save that was called off left the job stuck](recovery/a-save-that-was-called-off.md)
- [A second eviction left the first undone](recovery/a-second-eviction-undid-the-first.md)
- [A second fault that a monitor posted was taken for the first](recovery/a-second-posted-fault-was-taken-for-the-first.md)
- [A shadow that hung in its update held the job up](recovery/a-shadow-hung-in-its-update.md)
- [A widely sharded job froze the coordinators](recovery/a-sharded-job-froze-the-coordinators.md)
- [An outage that hosts shared counted as each one's own](recovery/a-shared-outage-counted-against-each-host.md)
- [That an outage was shared was forgotten before its plan](recovery/a-shared-outage-was-forgotten.md)
- [Sitting out a short freeze can drop more training than waiting](recovery/a-short-freeze-in-a-small-job.md)
- [A short outage was said to have lasted](recovery/a-short-outage-was-said-to-have-lasted.md)
- [A shrink never came if a step took over 3 s](recovery/a-shrink-never-came.md)
- [A shrink waited for ever for a parked replica](recovery/a-shrink-waited-for-a-parked-replica.md)
- [An outage of the whole site drained the first host to boot](recovery/a-site-wide-outage-drained-the-first-to-boot.md)
- [A slow health check restarted the whole job](recovery/a-slow-health-check-restarted-the-job.md)
- [A host was drained for slow work, and then released as sound](recovery/a-slow-host-drained-and-then-released.md)
- [A joiner that was slow to load the state never joined](recovery/a-slow-joiner-never-joined.md)
- [One slow step ended an eviction's wait](recovery/a-slow-step-ended-an-evictions-wait.md)
- [A coordinator that started from a snapshot differed from one that replayed](recovery/a-snapshot-forgot-the-wait-for-a-writer.md)
- [A snapshot lacked the last sit-out](recovery/a-snapshot-lacked-the-last-sit-out.md)
- [A spare that is cut off at its plan costs a second restart (open)](recovery/a-spare-cut-off-at-its-plan.md)
- [A plan picks a spare on the cut-off side](recovery/a-spare-on-the-cut-off-side.md)
- [A spare ran the last job's command in the new job](recovery/a-spare-ran-the-last-jobs-command.md)
- [A spare that had only reconnected was passed over](recovery/a-spare-that-only-reconnected.md)
- [A stall with no root rolled back past a replica that sat out](recovery/a-stall-with-no-root-was-not-rescued.md)
- [A start was refused for want of spares while one was ready](recovery/a-start-left-out-added-spares.md)
- [`stop` asked a replica to save, and no rank ran its last lines](recovery/a-stop-asked-for-a-needless-save.md)
- [`stop` did not end a held job whose rank hung on a dead GPU](recovery/a-stop-beside-a-rank-on-a-dead-gpu.md)
- [`stop` killed ranks that trained on under an old record](recovery/a-stop-killed-ranks-under-an-old-record.md)
- [`stop` never ended an elastic job that was held](recovery/a-stop-never-ended-a-held-job.md)
- [`stop` ended a job that no host had heard it for](recovery/a-stop-that-no-host-heard.md)
- [A stop ended a job whose ranks were only unheard](recovery/a-stop-took-unheard-ranks-for-stuck.md)
- [`stop` under a pause threw away the survivors' steps](recovery/a-stop-under-a-pause-saved-nothing.md)
- [The main job took a swapped host's return for a failure](recovery/a-swapped-host-served-as-a-spare.md)
- [A replica sat out while it waited for a twin that had not come](recovery/a-waiting-replica-was-left-behind.md)
- [A pause that withdrew a save was told to only three agents](recovery/a-withdrawn-save-reached-three-agents.md)
- [A coordinator that woke turned a waiting eviction into a rollback](recovery/a-woken-coordinator-ended-an-evictions-wait.md)
- [A coordinator that woke placed a spare that had gone meanwhile](recovery/a-woken-coordinator-placed-a-lost-spare.md)
- [A checkpoint was passed over because its writer had only just fallen silent](recovery/a-writer-that-fell-silent-as-it-saved.md)
- [A checkpoint was passed over because its writer never returned](recovery/a-writer-that-never-returned.md)
- [The wait for a checkpoint's writer ended after 65 s](recovery/a-writers-wait-was-cut-short.md)
- [A spare that was switched off was named once all coordinators had restarted](recovery/all-coordinators-forgot-a-spare.md)
- [When every host was absent, none returned](recovery/all-hosts-stayed-absent.md)
- [Restarting an agent killed the replica that was saving the job](recovery/an-agents-restart-cut-a-save-short.md)
- [A rank that died of an NVLink echo was restarted only after a minute](recovery/an-echos-victim-waited-a-minute.md)
- [An evicted host could not be removed](recovery/an-evicted-host-could-not-be-removed.md)
- [A job restarted on the host that was being evicted](recovery/an-evicted-host-that-was-spared.md)
- [A replica that waited for its turn was not asked to save](recovery/an-evicted-survivor-did-not-save.md)
- [Evicting the failed host killed the replica that was saving the job](recovery/an-eviction-cut-a-save-short.md)
- [`evict` was refused, with advice that did nothing](recovery/an-eviction-that-resume-did-not-allow.md)
- [An eviction carried out a plan that was paused](recovery/an-eviction-under-a-pause.md)
- [A fault that was only observed was forgotten, and its host trained in the next job](recovery/an-observed-fault-was-forgotten.md)
- [An observe-only job's fatal record got a verdict in every later job](recovery/an-observed-record-in-every-job.md)
- [An observe-only site drained a host before its first job began](recovery/an-observing-site-drained-before-its-job.md)
- [An old failed health check gave one fault 14 plans](recovery/an-old-health-check-restarted-a-replica.md)
- [A heartbeat from before the request cut a save short](recovery/an-old-heartbeat-cut-a-save-short.md)
- [East of UTC, a line from before a release convicted its host again](recovery/an-old-line-was-dated-a-zone-late.md)
- [With no spare, an origin was never tested, and the job was held for good](recovery/an-origin-with-no-spare-was-never-tested.md)
- [A host that had no orders failed for not ending its ranks](recovery/an-outage-failed-a-sound-host.md)
- [A quorum outage used up the time for a survivor's save](recovery/an-outage-used-up-a-saves-time.md)
- [A quorum outage used up an eviction's wait](recovery/an-outage-used-up-an-evictions-wait.md)
- [The job rolled back past a joiner whose agent had died](recovery/an-unheard-joiner-never-healed.md)
- [A job waited for ever for a replica that sat out](recovery/an-unheard-sitter-was-awaited-for-ever.md)
- [A fenced host that nobody reached was never tested](recovery/an-unreachable-suspect-was-never-tested.md)
- [An upgrade forgot a host's first outage](recovery/an-upgrade-forgot-a-first-outage.md)
- [Restarts that were asked for used up `max_full_restarts`](recovery/asked-restarts-used-up-the-limit.md)
- [A sound host failed because both its partners were behind one bad switch](recovery/both-partners-behind-one-bad-switch.md)
- [Checkpoints that no agent saw were skipped, and then deleted](recovery/checkpoints-that-no-agent-saw.md)
- [A host that kept losing the training network was never named as flaky](recovery/cuts-that-never-counted.md)
- [Each repeat of an old undated line restarted a replica](recovery/each-repost-restarted-a-replica.md)
- [A struck host whose exchanges all failed stayed a ready spare](recovery/failed-exchanges-left-a-spare-ready.md)
- [The job rolled back past a joiner that had trained for under four steps](recovery/four-steps-to-prove-a-joiner.md)
- [Frames had changed under one version](recovery/frames-changed-under-one-version.md)
- [Idle spares outvoted most of a job](recovery/idle-spares-outvoted-the-job.md)
- [Nobody looked for the checkpoint of a replica that was asked to save](recovery/nobody-looked-for-a-rescuers-checkpoint.md)
- [The same four sit-outs convicted a host twice](recovery/old-sit-outs-convicted-twice.md)
- [A coordinator planned from its own hearing, against the majority's](recovery/one-deaf-ear.md)
- [One host in doubt made a rolling eviction go all at once](recovery/one-doubt-ended-the-turns.md)
- [One rank with more work got its host and every spare quarantined](recovery/one-heavy-rank-used-up-the-spares.md)
- [One dead link turned a waiting eviction into a rollback](recovery/one-link-ended-a-waiting-eviction.md)
- [One dead link refused a diagnosis](recovery/one-link-refused-a-diagnosis.md)
- [One dead link had a healing replica restarted](recovery/one-link-restarted-a-healing-replica.md)
- [One outage gave a host two strikes](recovery/one-outage-gave-two-strikes.md)
- [A host's only outage quarantined it](recovery/one-outage-made-two-origins.md)
- [SIGTERM to one rank ended the job, with nothing saved](recovery/one-signal-ended-the-job.md)
- [One stillness opened 30 incidents](recovery/one-stillness-opened-thirty-incidents.md)
- [Partial restarts had no cap](recovery/partial-restarts-had-no-cap.md)
- [Hosts were swapped just before they returned from an outage of the whole network](recovery/ports-that-return-one-by-one.md)
- [Ports that went down together counted against the last one back](recovery/ports-that-went-down-together.md)
- [Failures with no verdict restarted a job for ever](recovery/restarts-with-no-verdict.md)
- [A replica that healed each time was stopped for failing to heal](recovery/retries-of-a-replica-that-healed.md)
- [The job rolled back past a replica that sat out](recovery/rollbacks-past-a-replica-that-sits-out.md)
- [SIGTERM to replicas that sat out ended the job](recovery/signals-to-those-out-ended-the-job.md)
- [A pause and one kill rolled a job of two replicas back](recovery/sitter-passed-over-after-a-pause-and-a-kill.md)
- [A sound host failed its diagnosis since Python was slow to start on its partners](recovery/slow-partners-failed-a-sound-host.md)
- [Old faults could keep a host's new one out](recovery/spent-faults-that-filled-a-hosts-room.md)
- [`status` went back to `unheard` for a moment](recovery/status-went-back-to-unheard.md)
- [Survivors that were too few to train on lost their steps](recovery/survivors-could-not-save.md)
- [Survivors held steps, and the job went back past them](recovery/survivors-that-were-not-asked-or-could-not-answer.md)
- [The job waited for a rank that was suspended between loops](recovery/suspended-between-loops.md)
- [The audit expected to hear of a rank that a plan had ended](recovery/the-audit-heard-a-replaced-rank.md)
- [An unchanged script inherited the last job's checkpoint, and was held for unrelated faults](recovery/the-next-job-inherited-a-checkpoint.md)
- [A restart for too few replicas rolled back past one that sat out](recovery/too-few-replicas-and-no-rescue.md)
- [`status` said that a restarting job was training](recovery/training-at-the-end-of-a-restart.md)
- [Two held verdicts on one host filled the ledger, and nobody was tested](recovery/two-held-verdicts-took-turns.md)
- [Two more stops that did not end](recovery/two-more-stops-that-did-not-end.md)
- [Hosts that failed their health check got places](recovery/unhealthy-hosts-with-places.md)

## Simulator

- [`sim merge` said "ok" with a machine's history missing](simulator/a-merge-passed-with-a-history-missing.md)
- [A simulated job could not be rolled back past a full restart, and the run said "ok"](simulator/a-simulated-rollback-knew-only-its-own-lineage.md)
- [`bench time` had an error on every rank named after 100 s, and mended before it began](simulator/an-error-on-every-rank-was-timed-wrongly.md)
- [One excuse turned off the checks of liveness, in silence](simulator/an-excuse-turned-off-the-checks-of-liveness.md)
- [Real processes were not told which switch a spare is under](simulator/real-processes-knew-no-spares-switch.md)
- [The checker said "ok" to a job that lay dead](simulator/the-checker-passed-a-dead-job.md)

## Store

- [A cursor from another disk skipped events](store/a-cursor-from-another-disk.md)
- [A cursor was accepted on a restored disk, and gave events again](store/a-cursor-outlived-a-repair.md)
- [A failed sync hid a later event](store/a-failed-sync-hid-an-event.md)
- [A write whose undoing failed was stored twice](store/a-failed-write-was-stored-twice.md)
- [A frozen gateway looked sound](store/a-frozen-gateway-looked-sound.md)
- [A full disk said that it missed nothing](store/a-full-disk-missed-nothing.md)
- [A full lane refused fatal records](store/a-full-lane-refused-fatal-records.md)
- [New damage passed for damage that had been repaired](store/a-hole-before-the-last-repair.md)
- [A log that was posted again in other pieces convicted a released host](store/a-log-posted-in-other-pieces.md)
- [A log that was posted newest first hid a fault](store/a-log-posted-newest-first.md)
- [A log that was posted again convicted a repaired host](store/a-log-that-was-posted-again.md)
- [`events` lacked an acknowledged batch, unmarked](store/a-page-lacked-a-fresh-batch.md)
- [A replaced rank that woke could overwrite its replacement's own state](store/a-paused-rank-replaced-a-later-post.md)
- [A post changed its ids after a day](store/a-post-changed-its-ids-after-a-day.md)
- [A post that was stamped in the future kept its repeat out](store/a-post-stamped-in-the-future.md)
- [A posted link error hid a dead GPU](store/a-posted-link-error-hid-a-dead-gpu.md)
- [A quiet lane stayed sick after its disk had room again](store/a-quiet-lane-stayed-sick.md)
- [A replacement never caught up](store/a-replacement-never-caught-up.md)
- [A coordinator never fetched a post whose twin had expired there](store/a-repost-was-never-fetched.md)
- [A repost convicted at a coordinator that lacked the first copy](store/a-repost-where-the-copy-is-missing.md)
- [A post that was retried across the upgrade counted twice](store/a-retry-across-the-upgrade.md)
- [A rewritten log forgot that it had a hole](store/a-rewrite-forgot-a-hole.md)
- [Searches passed over damage, unmarked](store/a-search-passed-over-damage.md)
- [A wrong clock at a start deleted fresh events](store/a-wrong-clock-at-a-start-deleted-events.md)
- [An urgent batch's acknowledgement waited for the rules](store/an-ack-waited-for-the-rules.md)
- [A source that was emptied counted as copied](store/an-emptied-source-counted-as-copied.md)
- [A fatal post was acknowledged and never stored](store/an-expired-post-counted-as-held.md)
- [A post that had expired at a majority was refused](store/an-expired-post-was-refused.md)
- [An extent that was ahead of its log](store/an-extent-ahead-of-its-log.md)
- [One old disk filled every coordinator's lane](store/an-old-disk-filled-every-lane.md)
- [An old fatal line that was retried across the upgrade was stored twice](store/an-old-line-retried-across-the-upgrade.md)
- [A search missed letters that fold to ASCII](store/grep-missed-folded-letters.md)
- [The retry of half a post convicted a released host](store/half-a-post-convicted-again.md)
- [One bad file stopped retention](store/one-bad-file-stopped-retention.md)
- [One host filled a lane for all](store/one-host-filled-a-lane.md)
- [Posts could take all of a gateway's memory](store/posts-had-no-limit.md)
- [Ten names overflowed a message](store/ten-names-overflowed.md)
- [Two disks that are replaced in turn lose log lines](store/two-disks-replaced-in-turn.md)

## Training

- [A tracked schedule hid its trainer from the seal](training/a-back-reference-hid-a-trainer.md)
- [A bad batch visited every replica](training/a-bad-batch-visited-every-replica.md)
- [A barrier before the trainer waited for nobody](training/a-barrier-before-the-trainer-waited-for-nobody.md)
- [A barrier waited for nobody](training/a-barrier-waited-for-nobody.md)
- [`strategy.broadcast` gave the first replica's value](training/a-broadcast-was-not-rank-0s.md)
- [A buffer in no `state_dict` was lost if it changed after `reduce()`](training/a-buffer-changed-after-reduce.md)
- [A buffer in no `state_dict` that was changed through `.data` drifted between twins](training/a-buffer-changed-through-data.md)
- [A buffer that is None between steps turned a kill into the job's end](training/a-buffer-that-is-none-between-steps.md)
- [An `ExportableState` that keeps its state under `args` was not restored](training/a-callbacks-args-were-not-restored.md)
- [A callback's state in Lightning's checkpoint was lost at any fault](training/a-callbacks-checkpoint-hooks-were-ignored.md)
- [An error that the script had caught broke a resume](training/a-caught-error-broke-a-resume.md)
- [An `itertools.chain` kept a part of an item in hand](training/a-chain-kept-a-part-in-hand.md)
- [A changed stride looks like a skipped item](training/a-changed-stride-looks-like-a-skip.md)
- [A flat sum that the script had cleared came back after a resume](training/a-cleared-flat-sum-came-back.md)
- [An average that was made by `p.clone()` hid from the seal](training/a-clone-hid-from-the-seal.md)
- [An optimizer's closure computed only once](training/a-closure-computed-once.md)
- [A compiled step crashed in firstfault's hooks](training/a-compiled-step-traced-our-hooks.md)
- [A counter that only a dead branch used was refused at a restart](training/a-counter-in-a-dead-branch-was-refused.md)
- [A curriculum's setting started a pass again](training/a-curriculum-started-a-pass-again.md)
- [`torch.set_default_device` broke every job](training/a-default-device-broke-the-exchange.md)
- [A division of 64-bit gradients was taken for clipping](training/a-division-in-64-bits-was-taken-for-clipping.md)
- [A failing lead's last save passed for its twin's checkpoint, and the best model was lost](training/a-failed-leads-save-passed-for-its-twins.md)
- [A fault changed the masks of a seeded collator](training/a-fault-changed-a-collators-masks.md)
- [A fault needed a third copy of the gradients](training/a-fault-needed-a-third-gradient.md)
- [An early stop by an attribute, a NumPy flag or an `Enum` was trained past](training/a-flag-of-another-kind-trains-on.md)
- [A scheduler that was frozen, or counted in a tensor, was not restored](training/a-frozen-scheduler-was-not-found.md)
- [A gradient that was set by hand replaced earlier batches](training/a-frozen-weights-gradient-was-not-watched.md)
- [A generated loop lost a rank to a kill that nobody is known to have sent](training/a-generated-loop-lost-a-rank-to-an-unknown-kill.md)
- [A generator that keeps a batch in hand loses it in a fault](training/a-generator-with-a-batch-in-hand.md)
- [An order that was shuffled in place was lost in two more ways](training/a-global-list-was-shuffled-in-place.md)
- [Passes that write gradients by address trained nothing](training/a-graphs-gradients-were-cut-loose.md)
- [A slow name server held every twin as NCCL's group formed](training/a-group-waited-for-name-servers.md)
- [A test of `job.step` skipped a phase's last lines](training/a-guard-skipped-a-phases-last-lines.md)
- [A hang in Megatron's evaluation was named after 651 s](training/a-hang-in-megatrons-evaluation-was-not-named.md)
- [A joiner judged its ranks' seeds otherwise than its twins](training/a-joiner-judged-its-ranks-seeds-otherwise.md)
- [A process that joined at a loop's end read its warm-up's metrics](training/a-joiner-read-its-warm-ups-metrics.md)
- [A kept `job.step` hides a raised total](training/a-kept-step-hides-a-raised-total.md)
- [A rehearsal that ended late could destroy a newer real file](training/a-late-rehearsal-put-back-an-old-file.md)
- [A later loop's hard batch was replaced by its twin's](training/a-later-loop-lost-a-gradient.md)
- [A later pass had another order in a new process](training/a-later-pass-had-another-order.md)
- [A later stage's stream took the wrong seeds](training/a-later-stream-took-other-seeds.md)
- [A lead that was lost with the coordinator left no export](training/a-lead-lost-with-the-coordinator.md)
- [A lent item lost its class](training/a-lent-item-lost-its-class.md)
- [A limit hid that a total was counted from `job.step`](training/a-limit-hid-a-counted-total.md)
- [A loader's load drew a later shuffle](training/a-load-drew-a-later-shuffle.md)
- [`on_load_checkpoint` got three keys, so no new process could start](training/a-load-hook-got-three-keys.md)
- [Loading a loader moved a generator that was tracked beside it](training/a-load-moved-a-tracked-generator.md)
- [A load that nothing read moved the next epoch](training/a-load-moved-the-next-epoch.md)
- [A sampler in `own=` started again after a kill](training/a-load-that-shows-only-later.md)
- [A `StatefulDataLoader` skipped or repeated samples after a pause](training/a-loader-moved-in-a-pause.md)
- [A loader's complaint dropped a rank's output](training/a-loaders-complaint-dropped-a-ranks-output.md)
- [A subclass of DataLoader was bypassed in training](training/a-loaders-own-iter-was-bypassed.md)
- [`self.log(sync_dist=True)` after the optimizer's step was never synced](training/a-log-after-the-step-was-not-synced.md)
- [With a logger that has no run id, a replacement forgot the best checkpoint](training/a-logger-with-no-id-split-the-best.md)
- [A replica with no twin could not divide a conjugate gradient](training/a-lone-replica-could-not-divide-a-conjugate.md)
- [A lone replica divided shared gradients twice](training/a-lone-replica-divided-twice.md)
- [A lone replica got no second try after an epoch's end](training/a-lone-replica-got-no-second-try.md)
- [A look at a stream's loader moved its saved place](training/a-look-at-a-loader-moved-its-state.md)
- [A loop's variable hid an object from the seal](training/a-loops-variable-hid-an-object.md)
- [A replica that had lost a patrol had its errors applied until its swap](training/a-loser-went-untested.md)
- [A full restart lost a patience count in silence](training/a-lost-patience-count-was-silent.md)
- [A step that makes up had a new batch's number](training/a-make-up-read-another-batch.md)
- [A meeting's record could run code](training/a-meetings-record-could-run-code.md)
- [A Megatron rerun built its data index in every replica at once](training/a-megatron-rerun-built-its-index-everywhere.md)
- [A Megatron-Core rerun with another microbatch size lost its place](training/a-megatron-rerun-lost-its-place.md)
- [After a `break`, a Megatron-Core save held weights of two steps](training/a-megatron-save-held-two-steps.md)
- [`R2Score` with several outputs crashed the job](training/a-metric-that-grew-crashed-the-job.md)
- [A process that missed a `break` does not run the lines after the loop](training/a-missed-break-ends-a-process.md)
- [An early stop by a list or a `NamedTuple` was trained past](training/a-missed-break-on-a-list.md)
- [Deleting an export's folder killed the deputy](training/a-moved-export-killed-the-deputy.md)
- [A new lead began its average again](training/a-new-lead-began-its-average-again.md)
- [A new lead broadcast its placeholder](training/a-new-lead-broadcast-its-placeholder.md)
- [A new lead could not pickle its module](training/a-new-lead-could-not-pickle-its-module.md)
- [A new lead emptied the log](training/a-new-lead-emptied-the-log.md)
- [Killing rank 0 crashed each new lead in turn](training/a-new-lead-ran-half-a-callback.md)
- [A later phase's scheduler got the last phase's count](training/a-new-scheduler-got-an-old-count.md)
- [torchdata's `nodes.Loader` started again after a restart](training/a-nodes-loader-started-again.md)
- [Deleting an earlier run's steps lost own state and shared metrics](training/a-parent-lacked-what-came-late.md)
- [A part of an item was kept in hand](training/a-part-of-an-item-was-kept-in-hand.md)
- [A phase that was passed without its loop opened twice](training/a-passed-phase-opened-twice.md)
- [A rank that was paused before its load failed the whole job](training/a-pause-in-a-restart-failed-the-job.md)
- [A phase that opens with `prune.remove` cannot be resumed](training/a-phase-that-opens-with-prune-remove.md)
- [`loss.backward()` under `Trainer` gave a gradient divided by the accumulation](training/a-plain-backward-was-scaled-down.md)
- [A ramp of batch sizes skipped samples](training/a-ramp-of-batch-sizes-skipped-samples.md)
- [A script's own rare draw convicted a sound host](training/a-rare-draw-convicted-a-host.md)
- [A rehearsal did not put back a file that it edited in place](training/a-rehearsal-edited-a-real-file.md)
- [A replaced replica's gradient counts in the step in flight](training/a-replaced-gradient-counts-in-flight.md)
- [A replacement never cleared gradients that were views of a flat buffer](training/a-replacement-lost-its-flat-gradients.md)
- [A replica's ranks all drew the same noise](training/a-replicas-ranks-drew-alike.md)
- [A stream that read up to its place was named as hung](training/a-rereading-stream-was-named.md)
- [A rerun counted its total again](training/a-rerun-counted-its-total-again.md)
- [A resumed Lightning experiment overwrote or deleted another's checkpoint](training/a-rerun-overwrote-anothers-checkpoint.md)
- [A resize skipped samples of a script with its own data](training/a-resize-skipped-samples.md)
- [A checkpoint's table replaced one of another size](training/a-resized-table-was-made-to-fit.md)
- [A restart was given no phase, and lost the last one's lines](training/a-restart-was-given-no-phase.md)
- [A restart without the checkpoint's writer was not checked](training/a-restart-without-the-writer.md)
- [A restart's update was unchecked](training/a-restarts-update-was-unchecked.md)
- [A resumed epoch went on in the order of epoch 0](training/a-resumed-epoch-had-the-first-order.md)
- [A rewind across `set_epoch` read the old pass in the new order](training/a-rewind-across-set-epoch.md)
- [A rewind undid what a phase had set on the model](training/a-rewind-undid-a-phases-setting.md)
- [A ring rounded 16-bit gradients away](training/a-ring-rounded-gradients-away.md)
- [A second pass over a round was empty](training/a-rounds-second-pass-was-empty.md)
- [A running buffer in no `state_dict` got sound gradients called wrong](training/a-running-buffer-tainted-a-repeat.md)
- [A running total was trusted too far](training/a-running-total-was-trusted-too-far.md)
- [A sampler that was read by the step's number was not refused](training/a-sampler-read-by-the-steps-number.md)
- [A pause restarted a replica whose sampler drew from a tracked generator](training/a-sampler-taken-for-the-scripts-generator.md)
- [Hand-written schedulers lost their numbers](training/a-schedulers-numbers-were-lost.md)
- [A restart was refused for a score that is always set before it is used](training/a-score-that-is-set-before-it-is-used-was-refused.md)
- [A script that only prepared data failed](training/a-script-that-only-prepared-data-failed.md)
- [A model with a TorchScript part could not train](training/a-scripted-module-could-not-train.md)
- [A search of the heap broke a data set's thread](training/a-search-of-the-heap-broke-a-thread.md)
- [A second loop of `job.begin` trained nothing](training/a-second-begin-trained-nothing.md)
- [A second scheduler went unstepped](training/a-second-scheduler-went-unstepped.md)
- [A seed or a tally hid that replicas read the same data](training/a-seed-hid-the-same-data.md)
- [Validation that divided its data by rank reported one shard](training/a-shard-passed-for-the-validation.md)
- [A script that chose its data by `step.batch` was refused for a stream that all read](training/a-shared-stream-beside-the-batch.md)
- [A shuffle buffer was drawn anew](training/a-shuffle-buffer-was-drawn-anew.md)
- [A slow average of the weights was not refused](training/a-slow-average-was-not-refused.md)
- [A slow Megatron save killed the replicas that waited for it](training/a-slow-megatron-save-killed-the-waiters.md)
- [A slow self-test of NCCL named sound hosts](training/a-slow-self-test-named-sound-hosts.md)
- [A source that carried a place from pass to pass began again](training/a-source-carried-a-place-across-passes.md)
- [A spike came back through own state](training/a-spike-came-back-through-own-state.md)
- [A replacement that asked a stale twin used a batch twice](training/a-stale-twin-and-an-iterator.md)
- [A standby trained another replica's samples again](training/a-standby-repeated-samples.md)
- [A step after an automatic loop applied the last gradient again](training/a-step-after-a-loop-applied-a-gradient-twice.md)
- [A tensor that lay still was taken for an average's past](training/a-still-tensor-was-taken-for-an-averages-past.md)
- [A stop never ended a script that loops until a step](training/a-stop-never-ended-a-while.md)
- [A stop was lost in a repeat](training/a-stop-was-lost-in-a-repeat.md)
- [A stop was lost in a restart](training/a-stop-was-lost-in-a-restart.md)
- [A stream copied a whole shard for each batch](training/a-stream-copied-a-whole-shard.md)
- [`eval_loss` on an IterableDataset was too high](training/a-stream-inflated-the-eval-loss.md)
- [A stream overrode the script's seeds](training/a-stream-overrode-the-scripts-seeds.md)
- [A stream's epoch was not recorded](training/a-streams-epoch-was-not-recorded.md)
- [A sum that was carried in `buffers` shrank](training/a-sum-carried-in-buffers-shrank.md)
- [A survivor died of an item that it read ahead](training/a-survivor-died-reading-ahead.md)
- [A momentum teacher moved again in each extra pass](training/a-teacher-moved-in-extra-passes.md)
- [A test counted the job's scores as a replacement's own](training/a-test-counted-the-jobs-scores.md)
- [A total that was added up from `job.step` grew](training/a-total-added-up-from-the-step-grew.md)
- [A rerun repeated epochs whose totals came from `job.step`](training/a-total-counted-through-a-tuple.md)
- [A tracked generator drew an item twice](training/a-tracked-generator-drew-an-item-twice.md)
- [After a `fast_dev_run`, the real run skipped its first epoch](training/a-trial-run-ate-an-epoch.md)
- [A validation set's sampler was refused](training/a-validation-sampler-was-refused.md)
- [A wait in an old view made a sound replica sit out](training/a-wait-in-an-old-view-dropped-a-replica.md)
- [A replacement kept what its warm-up had put in own state](training/a-warm-up-left-own-state.md)
- [A warm-up left a script's generator out of place](training/a-warm-up-moved-a-generator.md)
- [A slow warm-up, or a slow start, was named as a hang](training/a-warm-up-named-as-hung.md)
- [A warm-up's item was trained on under a later step's settings](training/a-warm-ups-item-missed-a-curriculum.md)
- [A warm-up's item was trained on in the next phase](training/a-warm-ups-item-was-stale.md)
- [A witness had no place among the members](training/a-witness-had-no-place-among-the-members.md)
- [A wrapped loader began its pass again in a rerun](training/a-wrapped-loader-began-its-pass-again.md)
- [A wrapped loader cannot spawn its workers](training/a-wrapped-loader-cannot-spawn.md)
- [A wrapped loader went on with the last epoch's pass](training/a-wrapped-loader-kept-an-old-pass.md)
- [A wrapped loader resumed in the first epoch's order](training/a-wrapped-loader-lost-its-epoch.md)
- [A pause skipped a batch of a loader within another object](training/a-wrapped-loader-was-not-rewound.md)
- [An overflow named a sound host if the scaler was wrapped](training/a-wrapped-scaler-was-missed.md)
- [A load cut a wrapping optimizer off from the one inside it](training/a-wrapper-lost-its-schedule.md)
- [An object that also held the model's buffers was refused](training/a-wrapper-of-batchnorm-was-refused.md)
- [A stand-in for a random sampler lost writes, and missed a lazy `BatchSampler`](training/a-wrapper-took-a-samplers-place.md)
- [A writer's error got a sound script refused after a restart](training/a-wrong-record-ended-the-job.md)
- [A sum that was known to be wrong was applied](training/a-wrong-sum-was-applied.md)
- [A zombie removed a later lineage's meetings](training/a-zombie-removed-a-later-lineages-meetings.md)
- [A zombie can remove a later lineage's records of collectives, and those records are pickles](training/a-zombie-removes-a-later-lineages-meetings.md)
- [Totals that were added up fell short](training/added-totals-fell-short.md)
- [`on_after_backward` saw one replica's gradient](training/after-backward-saw-one-gradient.md)
- [A variable that was set in every step was refused after a restart](training/alternating-heads-refused.md)
- [A batch whose keys are attributes crashed its stream](training/an-attribute-dict-could-not-be-copied.md)
- [An early barrier ended a rank's start-up](training/an-early-barrier-ended-a-ranks-start-up.md)
- [An early barrier's release was lost](training/an-early-barriers-release-was-lost.md)
- [An edit reached a share's earlier batches](training/an-edit-reached-earlier-batches.md)
- [An empty share crashed a `GradScaler`](training/an-empty-share-crashed-a-scaler.md)
- [A pass that had ended was read again under the next epoch's weights](training/an-ended-pass-was-read-again.md)
- [An epoch's end forgot that replicas had matched](training/an-epoch-forgot-that-replicas-matched.md)
- [An epoch's mean loss ended the job](training/an-epochs-mean-ended-the-job.md)
- [An error after a loop restarted the job for ever](training/an-error-after-the-loop-restarted-for-ever.md)
- [An evaluation on the training loader reset its stream](training/an-evaluation-reset-a-stream.md)
- [An exit on purpose before the loop was refused](training/an-exit-before-the-loop-was-refused.md)
- [A new experiment continued the old one, whatever checkpoint it named](training/an-explicit-resume-was-ignored.md)
- [A job could not load its checkpoint after it had changed a group](training/an-extended-group-did-not-fit.md)
- [An optimizer that nothing stepped was not refused](training/an-idle-optimizer-was-not-refused.md)
- [An optimizer with nothing to step on had a replica left out](training/an-idle-step-left-a-replica-out.md)
- [A warm-up acted on a metric that had been shared long before](training/an-old-metric-acted-again.md)
- [A stream that the script opens and reads ahead started again in a new process](training/an-opened-stream-gave-its-first-item-again.md)
- [An untracked average of the weights began again](training/an-untracked-average-began-again.md)
- [An untracked counter starts again in a new process](training/an-untracked-counter-starts-again.md)
- [An untracked head with its own optimizer was not refused](training/an-untracked-head-was-not-refused.md)
- [A replica that came back had zeros where its twins had no gradient](training/an-unused-gradient-came-back-as-zeros.md)
- [Augmentation hid divided data from a standby's check](training/augmentation-hid-divided-data.md)
- [Rounding under autocast convicted a sound host](training/autocast-had-the-exact-floor.md)
- [A batch that was fetched ahead was used twice](training/batch-fetched-ahead-used-twice.md)
- [Clipping before `reduce()` was not refused in bfloat16](training/bfloat16-clipping-not-refused.md)
- [The generated loops' bound on repeats could not fail where every step saves](training/bound-on-repeats-could-not-fail.md)
- [`break` saved nothing if the iterator had a name](training/break-from-a-named-iterator.md)
- [A `break` in the script's own generator did not end its loop](training/break-in-the-scripts-own-generator.md)
- [A twin's buffers were copied by their place in a list](training/buffers-copied-by-position.md)
- [An average in buffers missed updates while rank 0 was away](training/buffers-missed-updates-while-rank-0-was-away.md)
- [Accumulated gradients were lost by a `zero_grad()` before the loop](training/carried-gradient-lost.md)
- [Clearing gradients at a round's top was undone](training/clearing-at-a-rounds-top-was-undone.md)
- [Clipping that bit few elements was missed](training/clipping-of-few-elements-was-missed.md)
- [Clipping is missed if the script sets its gradients itself](training/clipping-of-set-gradients-is-missed.md)
- [Copying an export between loops failed the job after a swap](training/copy-of-an-export-fails-the-job.md)
- [A counter that fell behind while its replica sat out was not checked](training/counter-fell-behind-while-sitting-out.md)
- [A load cut the contents of a `Counts` loose from the script](training/counts-cut-loose.md)
- [A stream that the block sets up skipped a batch after a pause](training/curriculum-skips-a-batch.md)
- [A stream that the block sets up began its pass again after a pause](training/curriculum-starts-its-pass-again.md)
- [`itertools.cycle` over an own loader repeated only the tail of a pass](training/cycle-keeps-only-the-tail.md)
- [DDP forgets a head that only steps before a restart used](training/ddp-forgot-an-unsynced-head.md)
- [A deputy overwrote what its lead had confirmed](training/deputy-overwrites-confirmed-export.md)
- [A load cut a `deque` in a `Counts` loose from the script](training/deque-cut-loose.md)
- [Dropout hid that all replicas read the same data](training/dropout-hid-the-same-data.md)
- [Dropped optimizers were kept](training/dropped-optimizers-were-kept.md)
- [A loop that the job had left by `return` ran out in another process](training/early-stop-falls-through.md)
- [Early stopping between epochs lost patience in a new process](training/early-stopping-between-epochs-refused.md)
- [Early sums over NCCL deadlocked twins](training/early-sums-deadlocked-a-device.md)
- [One added line let a rerun overwrite the export before the first step](training/edited-script-overwrites-first-export.md)
- [A new process overwrote earlier epochs' exports with untrained weights](training/ended-loops-export-again.md)
- [A scheduler by epochs in an automatic loop was not refused](training/epoch-scheduler-not-refused.md)
- [A restart after `sys.exit(0)` ran the lines for a finished training](training/exit-then-restart-falls-through.md)
- [An export was never written when the lead's host had two replicas](training/export-lost-with-leads-host.md)
- [With a read-only checkpoint folder, a paused lead overwrote a later export](training/export-order-without-the-folder.md)
- [An export whose lead died at the last step was missing after the loop](training/export-stale-after-the-loop.md)
- [False alarms raised the screen's limit past a spike](training/false-alarms-blinded-the-screen.md)
- [An export before the first loop was written again with trained weights](training/first-export-overwritten.md)
- [A healthy job hung when its first rank exited at once](training/first-to-leave-exits.md)
- [The update in place of a first NaN was not clipped](training/first-update-after-a-nan-was-not-clipped.md)
- [A sound loop that skipped its first updates was refused](training/first-updates-skipped.md)
- [A resume cut gradients loose from the script's flat buffer](training/flat-gradients-cut-loose.md)
- [A checkpoint lacked the sum that `reduce(buffers=...)` carried](training/flat-sum-lost-at-a-checkpoint.md)
- [One flipped weight ended a job of two replicas, and blamed the script](training/flipped-weight-ended-two-replicas.md)
- [Under FSDP2, skipping a bad batch failed the job](training/fsdp-skipped-batch-refused.md)
- [FSDP2's unsynced gradients were lost](training/fsdp2-lost-unsynced-gradients.md)
- [With a full checkpoint disk, `job.write` destroyed its own file](training/full-folder-loses-export.md)
- [A gradient of another type than its parameter was averaged as zeros](training/gradient-of-another-type-zeroed.md)
- [The line after an automatic loop found no gradients](training/gradients-gone-after-a-loop.md)
- [Gradients that a loop kept past their step were lost](training/gradients-kept-past-their-step.md)
- [Groups and frozen flags were restored too late](training/groups-came-too-late.md)
- [Gradual unfreezing trained the wrong layers after a restart](training/groups-mixed-up-at-resume.md)
- [A model that had yet to grow hid the count that says how far](training/grown-model-hid-its-count.md)
- [Half a draft replaced a whole export](training/half-a-draft-replaces-export.md)
- [A hang between two loops stopped the job, and was not named](training/hang-between-loops.md)
- [A hang in a checkpoint was named only after 10 minutes](training/hang-in-a-checkpoint-named-late.md)
- [A load replaced the optimizer's groups that the script held](training/held-group-goes-stale.md)
- [Three holes in the steps that make up](training/holes-in-the-steps-that-make-up.md)
- [A hook's random draws differed between replicas, and a sound host was named](training/hooks-drew-other-numbers.md)
- [`ignore_data_skip=True` was ignored](training/ignore-data-skip-was-ignored.md)
- [An early stop that returns a score with a first value trained on after a restart](training/initialised-score-trains-on.md)
- [Items that were read ahead shared one buffer](training/items-read-ahead-shared-a-buffer.md)
- [An iterator with a place of its own skipped a batch at a sit-out](training/iterator-skips-a-batch.md)
- [A rank's network thread drew from the script's `random`](training/jitter-from-the-scripts-random.md)
- [`job.step` spoiled an export](training/job-step-spoiled-an-export.md)
- [A second replacement skipped whole epochs](training/joiner-skips-epochs.md)
- [A final export was taken for the one before the first step](training/last-export-taken-for-the-first.md)
- [The lines after a loop found no gradients after a restart](training/last-gradient-lost-after-a-loop.md)
- [A metric shared after a run's last step was not averaged in the rerun](training/last-metric-not-averaged.md)
- [A weight that the passes began to change was sent to a joiner half changed](training/late-change-through-data-sent-to-a-joiner.md)
- [A score from a replica that sat out counted as a further evaluation](training/late-share-counts-again.md)
- [An export is lost if its lead and its deputy both die](training/lead-and-deputy-both-died.md)
- [A rerun after a `break` applied the last gradient again](training/left-over-gradient-applied-twice.md)
- [A load in place overwrote the script's constants](training/load-overwrites-constants.md)
- [A rerun with a higher total started its own state again](training/longer-rerun-resets-own-state.md)
- [With master weights, a withheld NaN lost the update](training/master-weights-lost-an-update.md)
- [megatron-core 0.21 was admitted, and crashed](training/megatron-0.21-was-admitted.md)
- [Megatron's check of weight hashes killed every new process](training/megatrons-check-of-hashes-killed-new-processes.md)
- [Megatron's default batch shrank by the number of replicas](training/megatrons-default-batch-shrank.md)
- [Megatron's `--finetune` and `--ckpt-step` were refused](training/megatrons-finetune-was-refused.md)
- [Phases with names were skipped twice](training/named-phases-were-skipped-twice.md)
- [Two untracked schedulers of one class started again](training/namesake-schedulers-start-again.md)
- [NaN buffers were saved, and sound checkpoints pruned](training/nan-buffers-were-saved.md)
- [An optimizer's lists of tensors were rounded by a load](training/nested-optimizer-state-rounded.md)
- [`on_load` was not called at step 0](training/no-on-load-at-step-0.md)
- [DDP's `no_sync` lost its average](training/no-sync-lost-its-average.md)
- [A loop that was left while a replica healed saved nothing](training/nothing-saved-on-sigterm-in-a-swap.md)
- [`on_load` is called in only one stage](training/on-load-was-called-in-one-stage.md)
- [One call of `steps` that served several phases failed after a swap](training/one-call-of-steps-in-many-phases.md)
- [One early barrier after another could hang](training/one-early-barrier-after-another-could-hang.md)
- [A phase that opened again unfroze one more layer](training/one-more-layer-was-unfrozen.md)
- [A replacement read on in a file that its replica had left](training/one-replica-moves-its-loader.md)
- [One pipeline stage turned the checks off for another's spike](training/one-stage-turned-the-checks-off.md)
- [A new process with other kernels ended the job](training/other-kernels-ended-the-job.md)
- [A rerun with other replicas was not refused](training/other-replicas-were-not-refused.md)
- [A weight with other strides ended the job at one kill](training/other-strides-ended-the-job.md)
- [A replica that looped over its own file names failed after a swap](training/own-file-names-refused.md)
- [A fault in an epoch's first step put a loader back into the last epoch](training/own-loader-at-epoch-start.md)
- [An `own=` loader repeated samples with another number of replicas](training/own-loader-other-replicas.md)
- [A change to own state after the block was undone](training/own-state-changed-after-the-block.md)
- [A lead that was only paused overwrote newer exports](training/paused-lead-overwrites-export.md)
- [A look at a stream before the loop made a replacement skip a batch](training/peek-skips-a-batch.md)
- [A replacement set its phase up from counts that it had just built](training/phase-set-up-from-fresh-state.md)
- [Phases were counted through a progress bar](training/phases-were-counted-through-a-progress-bar.md)
- [Printing `job.step` let a restart write an earlier export again](training/printed-step-overwrites-export.md)
- [A progress bar in the lead alone made a restart fail](training/progress-bar-in-the-lead-refused.md)
- [Pruning between loops failed the next recovery](training/pruning-failed-a-recovery.md)
- [`raise SystemExit(0)` between steps saved no checkpoint](training/raised-exit-saves-nothing.md)
- [Random constants differed between replicas after a restart](training/random-constants-differed-after-a-restart.md)
- [A load cut a learning rate that is a tensor loose from the script](training/rate-tensor-cut-loose.md)
- [A source that is set back and read ahead by its own method gives one wrong batch](training/read-ahead-by-its-own-method.md)
- [Reading ahead made dropout depend on the shares](training/reading-ahead-made-dropout-depend-on-shares.md)
- [A rerun trained an epoch of `steps(job.step + n)` again](training/relative-total-in-a-rerun.md)
- [Repeats piled up in `reduce(buffers=...)`](training/repeats-piled-up-in-flat-gradients.md)
- [Repeats stayed in a buffer that grows](training/repeats-stayed-in-a-growing-buffer.md)
- [Repeats stepped a hand-written scheduler](training/repeats-stepped-a-scheduler.md)
- [A replaced writer renamed its draft over a newer export](training/replaced-writer-renames-late.md)
- [A replacement in a rerun trained an ended task](training/replacement-after-a-rerun-trains-the-wrong-task.md)
- [Replicas that broke from one iterator at different steps were refused](training/replicas-that-break-at-different-steps.md)
- [A rerun trained a phase again that early stopping had ended](training/rerun-reopens-ended-phase.md)
- [A script that stops by `job.step` between epochs is refused in a new process](training/rerun-stops-by-its-step-too-soon.md)
- [A rerun trained nothing, and exited 0](training/rerun-trains-nothing.md)
- [A rescue checkpoint held an open attempt's change to the weights](training/rescue-applies-forward-twice.md)
- [Resetting a hidden state every ten steps made a rerun fail](training/reset-attribute-refuses-rerun.md)
- [A restart whose first step had fewer members was refused](training/restart-with-fewer-members-refused.md)
- [A `return` of several lines killed every replacement](training/return-cannot-be-retraced.md)
- [A retraced `return` gave every replica the writer's shard](training/return-gives-twins-shard.md)
- [A retraced `return` cut a tracked list loose](training/returned-list-cut-loose.md)
- [An early stop that returned its loss trained on after a restart](training/returned-loss-trains-on.md)
- [An early stop that returned its score was not retraced](training/returned-score-falls-through.md)
- [A replica that was back from a pause failed for a setting that one step would renew](training/returning-replica-failed-for-a-stale-setting.md)
- [A replica that rejoined at an epoch's end read on in the old epoch](training/rewind-undoes-the-next-epochs-start.md)
- [Rounding failed a sound job at a full restart](training/rounding-failed-a-full-restart.md)
- [A running buffer in no `state_dict` was lost in a full restart](training/running-buffers-lost-in-a-restart.md)
- [Scaling some rows of a gradient was refused as clipping](training/scaled-rows-taken-for-clipping.md)
- [A new schedule for each phase was refused](training/schedule-for-each-phase-refused.md)
- [A replacement set its twin's hand-written schedule back](training/schedule-reset-by-replacement.md)
- [A twin that took the lead overwrote a confirmed export](training/second-lead-overwrites-export.md)
- [A second call of `track` dropped the first's objects](training/second-track-drops-the-first.md)
- [`Seq2SeqTrainer` counted a sample twice](training/seq2seq-counted-a-sample-twice.md)
- [Under sequence parallelism, skipping a bad batch gave a wrong gradient](training/sequence-parallel-skipped-batch.md)
- [A data set's `set_epoch` was called before every batch](training/set-epoch-came-before-every-batch.md)
- [A plain variable that is set at one step is lost in a restart](training/setting-at-one-step-lost.md)
- [A phase began with the setting of the phase before](training/setting-of-the-phase-before.md)
- [A metric shared after a checkpoint's step was lost by a restart](training/shared-metric-lost-at-checkpoint.md)
- [A list of tasks that a count had cut short trained the wrong task](training/shortened-task-list-trains-the-wrong-task.md)
- [Columns that were shuffled in a dict resumed in another order](training/shuffled-columns-resumed-wrongly.md)
- [A skipped update's flat gradient was added after a resume](training/skipped-flat-gradient-added-on-resume.md)
- [A slow export between loops had its writers replaced](training/slow-export-between-loops.md)
- [Gradients that were too small got the sound twin swapped](training/small-gradients-convicted-the-twin.md)
- [A sound spare was named after the last loop](training/spare-blamed-after-last-loop.md)
- [A deputy's old draft overwrote newer exports](training/stale-draft-overwrites-export.md)
- [State that only a hook held hid from the seal](training/state-in-a-hook-hid-from-the-seal.md)
- [Survivors stand still while a joiner copies](training/survivors-wait-for-a-joiners-copy.md)
- [Tasks that were taken by turns were refused](training/tasks-by-turns-were-refused.md)
- [LightningCLI crashed the lead at each full restart and rerun](training/the-cli-crashed-after-a-restart.md)
- [An automatic block left its gradients](training/the-last-gradients-stayed.md)
- [Four holes in fresh fixes to loaders and early stops](training/the-last-retest-of-loaders-and-flags.md)
- [The next phase's opening lines were undone](training/the-next-phases-opening-was-undone.md)
- [The same data is not refused beside a generator in `own=`](training/the-same-data-beside-a-generator.md)
- [The narrower seal refused state that a load does renew](training/the-seal-refused-what-a-load-renews.md)
- [Three ways to call a collective were not refused, and reached nobody](training/three-collectives-reached-nobody.md)
- [A streamed data set started again under `examples/titan.py`](training/titans-stream-started-again.md)
- [On GPUs, `Trainer` crashed before a language model's first step](training/tokens-were-gathered-from-the-cpu.md)
- [Some torchmetrics were wrong in training](training/torchmetrics-were-wrong-in-training.md)
- [torchtitan's expert bias followed one replica's tokens](training/torchtitans-expert-bias-followed-one-replica.md)
- [A total worked out from `job.step` grew at each restart](training/total-from-job-step.md)
- [A tracked early stop within a long section was refused after a restart](training/tracked-stop-in-a-section-refused.md)
- [A paused replica took its twin's value of a setting](training/twins-shard-after-a-pause.md)
- [Two replacements outvoted the survivor](training/two-joiners-outvoted-the-survivor.md)
- [Two loops with the same total were taken for one](training/two-loops-with-one-total.md)
- [Two hosts that gave NaN agreed with each other](training/two-nan-hosts-agreed.md)
- [Two streams shuffled alike](training/two-streams-shuffled-alike.md)
- [Two transforms with generators of their own drew the same numbers](training/two-transforms-drew-the-same-numbers.md)
- [A `_` that two loops shared led a new process to a later task](training/underscore-in-two-loops.md)
- [A layer stayed frozen after a resume](training/unfreeze-lost-at-restart.md)
- [Sums in no fixed order convicted sound hosts](training/unordered-sums-convicted-hosts.md)
- [A buffer in no `state_dict` drifted apart between replicas](training/unsaved-buffer-drifts.md)
- [`unscale_` before `reduce()` turned every replica to NaN](training/unscale-before-reduce.md)
- [An untracked loader started again in a new process](training/untracked-loader-starts-again.md)
- [An untracked scheduler started again after a rerun](training/untracked-scheduler-starts-again.md)
- [A `return` whose value the caller ignored was refused after a restart](training/unused-return-refused.md)
- [Want of host memory in a load would have failed the whole job](training/want-of-memory-taken-for-a-misfit.md)
- [A warm-up's metric was averaged into `step.shared`](training/warm-up-metric-shared.md)
- [Loader workers never saw what a hook did to the data set](training/workers-missed-an-epochs-change.md)
- [Workers that ran out of order lost samples](training/workers-out-of-order-lost-samples.md)
- [A load left a loader's workers watched under the wrong iterator](training/workers-watched-under-another-id.md)
- [After a `break` out of `job.phases`, a new process trained in the wrong loop](training/wrong-loop-after-break.md)
- [A writer's wrong update stayed in its checkpoint](training/wrong-update-stayed-in-the-checkpoint.md)
- [A new process took the first round of a `zip` over the only own loader](training/zip-over-the-only-own-loader.md)

## Verdicts

- [A blind host that was only slow was named](verdicts/a-blind-host-in-long-steps.md)
- [A blind stage was convicted for its neighbour's dead GPU](verdicts/a-blind-stage-beside-a-dead-gpu.md)
- [With over 32 hosts unheard, faults were named late or never](verdicts/a-count-of-unheard-hosts-decided.md)
- [A CUDA error on every rank named sound hosts](verdicts/a-cuda-error-on-every-rank-named-sound-hosts.md)
- [A rack's lost uplink was blamed on the hosts outside it](verdicts/a-cut-judged-as-a-whole.md)
- [A host that was cut off returned to the pool at once](verdicts/a-cut-off-host-that-came-back-at-once.md)
- [A dark pod's witnesses buried the coordinator](verdicts/a-dark-pod-buried-its-coordinator.md)
- [A dead port was taken for a hang](verdicts/a-dead-port-is-taken-for-a-hang.md)
- [A replacement's dead port was not named](verdicts/a-dead-port-under-a-replacement.md)
- [A coordinator that heard no agent overturned a slow host's verdict, in a loop](verdicts/a-deaf-coordinator-and-a-slow-host.md)
- [In an even split, a coordinator that heard one side blamed the other](verdicts/a-deaf-coordinator-blamed-a-side.md)
- [One coordinator that heard no trainer called the job stuck, and restarted it](verdicts/a-deaf-coordinator-called-the-job-stuck.md)
- [A rack's flapping uplink had a host outside it named as flaky](verdicts/a-flapping-rack-and-a-bystander.md)
- [A frozen donor was never named while a joiner waited](verdicts/a-frozen-donor-beside-a-joiner.md)
- [A frozen host that broke the job was not named if no coordinator was up](verdicts/a-frozen-host-that-nobody-probed.md)
- [A GPU that dies as it waits for a hung rank is named late](verdicts/a-gpu-that-dies-as-it-waits.md)
- [A hang is not named while every other host is blind](verdicts/a-hang-among-blind-hosts.md)
- [A hang was named late if its agent stalled meanwhile](verdicts/a-hang-and-a-stalled-agent.md)
- [A hung host that then went dark was named late](verdicts/a-hang-and-then-darkness.md)
- [A hang beside a busy thread was named only at its peers' time-out](verdicts/a-hang-beside-a-busy-thread-named-late.md)
- [A frozen host is not named while another host's rank hangs](verdicts/a-hang-hides-a-frozen-host.md)
- [A hang in very long passes is named after over 60 s](verdicts/a-hang-in-very-long-passes.md)
- [A hung host was cleared, as if its hang had followed the job](verdicts/a-hang-that-repeated-itself.md)
- [One host with no agent idled the whole job](verdicts/a-host-that-starts-no-rank.md)
- [The last host to be woken was named as hung](verdicts/a-job-that-woke-host-by-host.md)
- [A joiner was dropped as its frozen donor woke](verdicts/a-joiner-dropped-as-its-donor-woke.md)
- [A dead host got no plan if its kernel came back with no agent](verdicts/a-kernel-came-back-with-no-agent.md)
- [A host that fell silent later hid a rank that was stuck in an operation](verdicts/a-later-silence-hid-a-stuck-rank.md)
- [A dead host that had lost its place was never named if coordinators restarted](verdicts/a-leaver-and-new-coordinators.md)
- [A sound host was convicted of a link's error because its clock was wrong](verdicts/a-link-error-and-a-wrong-clock.md)
- [A rank that died of a dead GPU's link was named, if it died after that GPU's plan](verdicts/a-link-victim-after-the-plan.md)
- [The only replica's first stage was named while it waited for data](verdicts/a-loader-in-the-only-replica.md)
- [A lone pipeline's first stage is named once its wait for data times out](verdicts/a-loader-past-the-time-out.md)
- [A loader's worker never gave its first batch](verdicts/a-loaders-worker-that-gave-no-batch.md)
- [A hang in the first stage of the only pipeline was named only at the time-out](verdicts/a-lone-first-stage.md)
- [A link that loses packets gets no verdict under an unchanged script](verdicts/a-lossy-link-under-an-unchanged-script.md)
- [A mismatch that followed its rank convicted one spare after another](verdicts/a-mismatch-that-followed-its-rank.md)
- [A named host woke, and its failure got a second verdict that named nobody](verdicts/a-named-host-woke-to-a-second-verdict.md)
- [A host was named for a rank that polled for its neighbour's file](verdicts/a-neighbour-that-polls.md)
- [A hung rank was not named if its neighbour waited for its lock](verdicts/a-neighbours-wait-hid-a-hang.md)
- [A noted record turned a wait for a file into a fault](verdicts/a-note-and-a-wait-for-a-file.md)
- [A path that drops only the job's traffic names its receiver](verdicts/a-path-that-drops-only-some-flows.md)
- [A pause just after a cut was timed from the cut](verdicts/a-pause-just-after-a-cut.md)
- [After a spell of heavy work, no host in that place was named as slow](verdicts/a-place-that-heavy-work-made-immune.md)
- [Past the stall limit, a plan was said to wait for it](verdicts/a-plan-was-said-to-wait-for-the-limit.md)
- [A port that died during a load was named only when the load ended](verdicts/a-port-that-died-during-a-load.md)
- [A profiler's brief stop ended an allowance, and restarted a wait](verdicts/a-profilers-stop.md)
- [A provisional root was quarantined and drained](verdicts/a-provisional-root-was-quarantined.md)
- [A provisional verdict was paged when another record overtook it](verdicts/a-provisional-verdict-was-paged.md)
- [A rank that was suspended as it loaded was not named](verdicts/a-rank-suspended-as-it-loaded.md)
- [A rank that was slow to exit was named without its error](verdicts/a-rank-that-was-slow-to-exit.md)
- [A rank that waited for a file was named when its agent was restarted](verdicts/a-reader-whose-agent-was-restarted.md)
- [A ready rank was named as hung while a cut-off twin owed it the word to begin](verdicts/a-ready-rank-that-was-owed-the-word.md)
- [A held verdict hid a later fatal record](verdicts/a-record-behind-a-held-verdict.md)
- [A hang that its Xid explained cleared the next hung host](verdicts/a-refined-hang-was-a-precedent.md)
- [Releasing the host of a long-held job rolled it back, with a verdict that named nobody](verdicts/a-released-host-left-no-root.md)
- [A restart failed on a taken port](verdicts/a-restart-failed-on-a-taken-port.md)
- [A dead path was not named after another host had rebooted](verdicts/a-return-that-stayed-new.md)
- [The checker called a rollback needless that was not](verdicts/a-rollback-that-the-checker-called-needless.md)
- [A long-held job was rolled back as its silent host came back](verdicts/a-root-that-came-back.md)
- [`path_blackhole` failed once under load](verdicts/a-scenario-that-failed-once-under-load.md)
- [A script outran the eight ports of a store](verdicts/a-script-that-outran-its-ports.md)
- [A healthy script with no process group got a verdict](verdicts/a-script-with-no-group.md)
- [A dead port that carried one group's traffic was dismissed as unused](verdicts/a-second-port-was-dismissed.md)
- [A second slow host in one place was not named, and freed the first](verdicts/a-second-slow-host-in-one-place.md)
- [A dead path got a second verdict, which named nobody](verdicts/a-second-verdict-for-a-dead-path.md)
- [The replica with the least work was named slow](verdicts/a-short-share-was-named-slow.md)
- [A shrink made a slow host an ordinary spare](verdicts/a-shrink-forgave-a-slow-host.md)
- [A SIGTERM to one rank gave its host a strike](verdicts/a-sigterm-struck-its-host.md)
- [A slow host's verdict closed wrongly, or never](verdicts/a-slow-hosts-verdict-that-closed-wrongly.md)
- [A joiner that was slow to load the state was named as hung](verdicts/a-slow-load-was-named-as-hung.md)
- [A restarted coordinator named a spare that had been switched off](verdicts/a-spare-that-was-switched-off.md)
- [A split in half got no verdict while one side trained](verdicts/a-split-was-only-a-lead.md)
- [A split between two replicas got no verdict, and then a false one as it healed](verdicts/a-split-with-no-verdict.md)
- [A stalled agent convicted its host during a shared pause](verdicts/a-stalled-agent-in-a-shared-pause.md)
- [A stalled agent was named if its replica sat out meanwhile](verdicts/a-stalled-agent-of-a-replica-that-sits-out.md)
- [A rank that waited for a server was named as hung](verdicts/a-stalled-download.md)
- [A stalled reader got a host named](verdicts/a-stalled-reader-got-a-host-named.md)
- [A node whose `run` command stalled was named as silent](verdicts/a-stalled-run-had-no-stand-in.md)
- [A sound job was restarted as its replicas formed](verdicts/a-start-up-was-held-to-the-time-out.md)
- [A suspended rank was not named if no twin got further](verdicts/a-suspended-rank-with-no-twin.md)
- [A taken port used up the restarts and blamed a host](verdicts/a-taken-port-blamed-a-host.md)
- [A site's test hung as it cleaned up](verdicts/a-test-that-missed-a-reused-pid.md)
- [Coordinators that heard no host restarted a job that had recovered](verdicts/a-time-out-that-nobody-heard.md)
- [An exception named nobody, since its twin had enqueued less](verdicts/a-twin-that-had-enqueued-less.md)
- [A port that really stopped its host was excused](verdicts/a-used-port-that-was-excused.md)
- [A dead host was named after 106 s, of which the machine stood still for 52](verdicts/a-verdict-after-the-machine-stood-still.md)
- [A verdict was once given during a shutdown](verdicts/a-verdict-during-a-shutdown.md)
- [The deadline ran for an error that never came](verdicts/a-verdict-owed-for-an-error-that-never-came.md)
- [A victim that exited with status 0 was named, and the killed host cleared](verdicts/a-victim-that-exits-with-0.md)
- [A rank that waits on a file is named as hung](verdicts/a-wait-on-a-file.md)
- [A witness and its twin were both named for one bad batch](verdicts/a-witness-and-a-bad-batch.md)
- [A sound waiter was fenced if the coordinators restarted after a host went silent](verdicts/ambiguous-after-the-coordinators-restarted.md)
- [A switch was blamed, though a spare under it answered](verdicts/an-added-spare-did-not-clear-its-switch.md)
- [Sound hosts were named for agents that had slept past the time-out](verdicts/an-agent-that-slept-past-the-time-out.md)
- [A killed rank's host went unnamed if its agent woke after five seconds](verdicts/an-agent-that-spoke-before-it-looked.md)
- [An early verdict on a host with a note never closed](verdicts/an-early-verdict-with-a-note.md)
- [An error on every rank stopped the coordinator for minutes](verdicts/an-error-on-every-rank-stopped-the-coordinator.md)
- [An exception with no control rolled back replicas that were sound](verdicts/an-error-with-no-root.md)
- [An evaluation that a joiner skipped convicted two sound hosts](verdicts/an-evaluation-that-a-joiner-skipped.md)
- [An exception names nobody if its only twin is blind](verdicts/an-exception-beside-a-blind-twin.md)
- [An exception counted only once its process had ended](verdicts/an-exception-with-a-slow-exit.md)
- [An old handshake cleared a dead switch](verdicts/an-old-handshake-cleared-a-switch.md)
- [An earlier job's mismatch hid a faulty host](verdicts/an-old-jobs-mismatch-hid-a-host.md)
- [An outage of the whole training network was attributed to hosts](verdicts/an-outage-of-the-whole-network.md)
- [A long outage of the whole network was still blamed on hosts](verdicts/an-outage-that-outlasted-its-probes.md)
- [An unlike death among shared errors was lost, or held the restart up](verdicts/an-unlike-death-among-shared-errors.md)
- [An unused port made a short flap look long](verdicts/an-unused-port-aged-a-flap.md)
- [An unused port convicted a host when a peer's report was late](verdicts/an-unused-port-and-a-late-report.md)
- [An unused port convicted a host that trained at full pace](verdicts/an-unused-port-and-long-steps.md)
- [An unused port makes a sound replica sit out](verdicts/an-unused-port-dropped-a-replica.md)
- [An unused port convicted a host that only waited for a hung one](verdicts/an-unused-port-during-a-hang.md)
- [An unused port convicted a host in a slow start](verdicts/an-unused-port-in-a-slow-start.md)
- [An unused port convicted a host that nobody had probed yet](verdicts/an-unused-port-that-nobody-had-probed.md)
- [An upload in a thread or a child was taken for a hang](verdicts/an-upload-was-dormant.md)
- [Checks that had been eased](verdicts/checks-that-had-been-eased.md)
- [Verdicts that said more, or less, than the evidence](verdicts/claims-beyond-the-evidence.md)
- [One adapter that dropped the job's traffic restarted sound replicas](verdicts/dead-paths-that-meet.md)
- [When every host had a port down, all were named for one dead link](verdicts/every-host-has-a-port-down.md)
- [Every replica stood still for one adapter that dropped the job's traffic](verdicts/every-replica-waited-for-one-adapter.md)
- [After a quiet day and a restart of the coordinators, a hung host was never named](verdicts/expired-reports-blinded-a-coordinator.md)
- [Only part of a rack that was cut off was named](verdicts/half-a-rack-was-named.md)
- [Hangs that came together counted as repeats of each other](verdicts/hangs-that-came-together-counted-as-repeats.md)
- [A hang got no verdict until an allowance that no script had declared ran out](verdicts/hangs-within-an-allowance.md)
- [Late and wrong answers about hosts that could not be seen](verdicts/hosts-out-of-sight.md)
- [Two hosts' ECC errors rolled back the whole job](verdicts/like-errors-on-a-few-hosts.md)
- [A dead GPU's NVLink peers were convicted with it](verdicts/links-to-a-dead-gpu.md)
- [One error in a third of the job named every one of its hosts](verdicts/one-error-in-a-third-of-the-job-named-every-host.md)
- [One fault got two verdicts, with nothing to link them](verdicts/one-fault-with-two-unlinked-verdicts.md)
- [A hang first got a verdict that named nobody, by bad luck](verdicts/one-look-at-the-deadline.md)
- [One unused port made its host flaky](verdicts/one-port-made-its-host-flaky.md)
- [One open fatal record hid every later death by a GPU's error](verdicts/one-record-hid-every-death.md)
- [Over 32 hangs at once had no early verdict](verdicts/over-32-hangs-had-no-early-verdict.md)
- [An incident was over while one of its hosts was dead](verdicts/over-while-a-host-was-dead.md)
- [A silent host was offered for a symptom from before its fault](verdicts/probes-dated-a-silence-too-early.md)
- [A run on real processes passed with a late verdict](verdicts/real-runs-had-no-deadline.md)
- [A one-host replacement that hangs as it starts is named late](verdicts/replacement-that-hangs-as-it-starts.md)
- [`replay` announced a verdict that it did not have](verdicts/replay-announced-a-verdict-that-it-lacked.md)
- [`replay` gave another answer as an older verdict's](verdicts/replay-of-an-older-verdict.md)
- [Restarts in turn put a stopped host's verdict off](verdicts/restarts-in-turn.md)
- [Roots that a plan left for later were named again](verdicts/roots-that-a-plan-left-were-named-again.md)
- [Stalls of an unchanged script that no rank can show](verdicts/stalls-that-no-rank-can-show.md)
- [Failures of new processes counted as repeats, however much had been trained between](verdicts/start-up-failures-far-apart.md)
- [Tests failed in a background shell, and skipped in silence](verdicts/tests-in-a-background-shell.md)
- [One end of a dead path was named alone, if either end was blind](verdicts/the-blind-end-of-a-dead-path.md)
- [GPUs that failed alike were called the job's error, 3 ms before the cause told](verdicts/the-cause-was-the-last-to-die.md)
- [The first of a run of deaths waited for the last](verdicts/the-first-death-waited-for-the-last.md)
- [A verdict gave a later step than the first wrong one](verdicts/the-first-wrong-step-was-forgotten.md)
- [The larger side of a cut sat out](verdicts/the-larger-side-sat-out.md)
- [The main job's dead host is named late](verdicts/the-main-jobs-dead-host-is-named-late.md)
- [Two alarms of the outside check on crowded cores](verdicts/the-outside-check-on-crowded-cores.md)
- [The outside check took a late record for a lost one](verdicts/the-outside-check-read-a-moving-ledger.md)
- [The sound one of two that disagree stays aside](verdicts/the-sound-one-of-two-that-disagree.md)
- [The third hang on one batch cleared nobody](verdicts/the-third-hang-on-a-batch-cleared-nobody.md)
- [Twins that all hang at one point are not named](verdicts/twins-that-hang-alike.md)
- [Failures on different batches were blamed on the data](verdicts/two-batches-passed-for-one.md)
- [Open verdicts, and whether any rule could do better](verdicts/what-agents-cannot-tell-apart.md)
