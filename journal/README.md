# Journal

Each file here records one design decision: the problem, every option that was tried, its numbers and the wrong
guesses. An entry describes the code as it was when the entry was written, so its paths may have moved since.
[bugs/](bugs/README.md) has an entry for each bug that testers found, by area.

## Start here

These twenty decisions shape the product most.

1. [One model of blame](one-model-of-blame.md). One graph of waits explains every verdict.
2. [An origin is not a fault](origin-and-fault.md). Where trouble began is not proof of a broken host.
3. [Provisional verdicts, and one deadline](early-verdicts.md). Name at once, and act only when it has lasted.
4. [Convict by test](convict-by-test.md). A diagnosis decides what a suspect is.
5. [A verdict is not a plan](when-to-plan.md). What is worth a restart.
6. [Sitting out is the default](sitting-out.md). The others train on without a stopped replica.
7. [Making the step protocol survive skipped views and stale ranks](step-protocol.md). How ranks agree on a step with no coordinator.
8. [The same global batch, whoever is away](the-same-global-batch.md). A fault does not change what is trained.
9. [A standby shares or shadows](a-standby-shares-or-shadows.md). Nor how fast.
10. [A fault's time line](a-faults-time-line.md). What survivors still lose, and to what.
11. [A replacement is a resume](a-replacement-is-a-resume.md). The contract with a script.
12. [One seal in place of the detectors of untracked state](one-seal.md). Refusing state that a new process would lack.
13. [Finding wrong numbers by repeating a batch](wrong-numbers.md). Faults that stop nothing.
14. [Fused checks](fused-checks.md). What those checks cost a healthy step.
15. [Who decides which checkpoint is loaded, and which is deleted](checkpoint-authority.md). Why a zombie cannot lose a checkpoint.
16. [A ledger that trusts no disk](ledger-protocol.md). Decisions that survive old and empty disks.
17. [Ingest, and keeping a fault's record ahead of the storm](ingest.md). Evidence in two lanes.
18. [What the deciding process spends](what-the-decider-spends.md). The limit on scale.
19. [Virtual time, the oracle and the fuzzer](virtual-time.md). How all this is tested.
20. [Where the time goes](where-the-time-goes.md). The main job at full size, beside its limits.

## Naming the host

- [One model of blame](one-model-of-blame.md)
- [What the rules are allowed to believe](evidence-for-the-rules.md)
- [Completing a chain](completing-a-chain.md)
- [What may convict a host](what-convicts-a-host.md)
- [An agent is not its host](an-agent-is-not-its-host.md)
- [Late is not stopped](late-is-not-stopped.md)
- [Errors that follow the job](errors-that-follow-the-job.md)
- [Slow and flaky hosts](slow-and-flaky-hosts.md)
- [Blind hosts and false controls](blind-hosts-and-false-controls.md)
- [Noise on sound hosts](noise-on-sound-hosts.md)
- [Faults that overlap](mixed-faults.md)
- [The last wrong verdicts](the-last-wrong-verdicts.md)
- [Making the rules fast](speed-of-the-rules.md)
- [Pulled position reports, or pushed ones](pulled-or-pushed-reports.md)
- [An error on every rank](an-error-on-every-rank.md)
- [An origin is not a fault](origin-and-fault.md)
- [One clock for each stall](one-clock-for-each-stall.md)
- [A starved machine named sound hosts](a-starved-machine.md)
- [Provisional verdicts, and one deadline](early-verdicts.md)
- [How the last rows of wrong answers ended](the-rows-of-wrong-answers.md)
- [Naming a switch](naming-a-switch.md)
- [A waiter's old report beside its peer's new one](reports-of-different-moments.md)

## Plans, sitting out and the pool

- [A verdict is not a plan](when-to-plan.md)
- [Drop on detection, from heartbeats alone](when-to-drop.md)
- [Sitting out is the default](sitting-out.md)
- [A sit-out that never came](a-sit-out-that-never-came.md)
- [A joiner stands by at a regroup](standing-by.md)
- [Swap the whole replica, or only the root](whole-replica-or-root.md)
- [A host's standing](a-hosts-standing.md)
- [A restarted script that does not resume](restarts-are-asked-for.md)
- [Views that no member hears](views-that-no-member-hears.md)
- [Orders as amendments](orders-as-amendments.md)
- [Overlapping faults](overlapping-faults.md)
- [One state for each replica](a-replicas-states.md)
- [Convict by test](convict-by-test.md)
- [Derive what a host is owed](derive-what-a-host-is-owed.md)
- [A flapping switch, and a broken host that nobody set aside](who-went-with-it.md)
- [Evidence that cannot be dated](evidence-with-no-date.md)
- [A second frozen host held the job for 51 s](a-second-frozen-host.md)
- [A standby and a global batch in the simulator](a-standby-in-the-simulator.md)
- [A slow shadow, and two stalls that nobody caused](a-slow-shadow.md)
- [A fault's time line](a-faults-time-line.md)
- [Spare places in a pipeline](spare-places-in-a-pipeline.md)
- [Planned moves: giving up a seat before leaving](planned-moves.md)
- [Resizing a running job](resizing.md)
- [Rolling back, and deleting nothing](rolling-back.md)
- [Marking a rollback in the folder](marking-a-decision-in-the-folder.md)
- [Rolling out new code: built, and not released](rolling-out.md)

## The step and PyTorch

- [Making the step protocol survive skipped views and stale ranks](step-protocol.md)
- [Survivors never redo a step](no-redone-step.md)
- [Where the kept gradient lives](the-kept-gradient.md)
- [A joiner runs the step that it copies](the-joiners-first-step.md)
- [A rejoin that does not hold the others up](a-rejoin-without-a-pause.md)
- [Summing gradients during the backward pass](overlapping-the-reduction.md)
- [The group across replicas](the-group-across-replicas.md)
- [Who decides which checkpoint is loaded, and which is deleted](checkpoint-authority.md)
- [Leaving a Gloo group at once](pytorch.md)
- [Owning less of PyTorch](owning-less-of-pytorch.md)
- [Leaving the loop early](leaving-the-loop.md)
- [Refusing loops that would train wrongly](refusing-wrong-loops.md)
- [A replacement is a resume](a-replacement-is-a-resume.md)
- [Finding wrong numbers by repeating a batch](wrong-numbers.md)
- [A rehearsal](a-rehearsal.md)
- [A count is not a place](a-count-is-not-a-place.md)
- [Telling rounding and a script's own draws from a broken host](rounding-is-not-a-fault.md)
- [The same global batch, whoever is away](the-same-global-batch.md)
- [One seal in place of the detectors of untracked state](one-seal.md)
- [A phase opens as it first did](a-phase-opens-as-it-first-did.md)
- [State is loaded once](state-is-loaded-once.md)
- [A host tests itself, and a comparison convicts nobody](a-host-tests-itself.md)
- [The first run on a GPU](the-first-run-on-a-gpu.md)
- [A standby shares or shadows](a-standby-shares-or-shadows.md)
- [Whether any replica can train any batch](any-replica-any-batch.md)
- [Where a healthy step's time goes](where-a-healthy-step-goes.md)
- [Fused checks](fused-checks.md)
- [The passes of the checks](the-passes-of-the-checks.md)
- [A rank's cost is flat in the replicas](a-flat-sum.md)
- [NCCL proves itself](nccl-proves-itself.md)
- [Hugging Face and Lightning, by one line](frameworks-by-one-line.md)
- [Megatron-Core](megatron.md)
- [Checkpoints in slices](checkpoints-in-slices.md)
- [Deleting a checkpoint that something may still name](deleting-what-may-be-named.md)
- [Lightning's files from lost steps](files-of-lost-steps.md)
- [Finer sums for 16-bit gradients](finer-sums.md)
- [One walk over the model, and less Python for each tensor](one-walk.md)
- [A healthy step with many tensors](many-tensors.md)
- [Megatron-LM's `pretrain`](megatron-lm.md)
- [The best checkpoint after a restart](the-best-checkpoint-after-a-restart.md)

## The host and the launcher

- [Where an unchanged script's positions come from](watching-an-unchanged-script.md)
- [Watching NCCL without harming it](watching-nccl.md)
- [Whose line it is](whose-line-it-is.md)
- [Last words behind a flood](last-words-behind-a-flood.md)
- [What the agent does when it cannot send](agent-back-pressure.md)
- [Knowing how a rank ended, after the agent's restart](exit-status-across-restarts.md)
- [When `run` gives up](when-run-gives-up.md)
- [Addresses are kept, and names are looked up beforehand](addresses-are-kept.md)
- [Asking the kernel, where the agent used to guess](asking-the-kernel.md)
- [What only an earlier process knew](greeting-an-agent.md)
- [An agent above its job](an-agent-above-its-job.md)
- [The kernel confines a rehearsal](the-kernel-confines-a-rehearsal.md)
- [An elastic job whose script never joins](an-elastic-job-with-no-join.md)
- [Kubernetes: identity, certificates, addresses and a pod's end](kubernetes.md)
- [A host's key under the Helm chart](keys-under-the-chart.md)

## The ledger and the evidence store

- [The built-in ledger, or etcd](ledger-or-etcd.md)
- [A ledger that trusts no disk](ledger-protocol.md)
- [A majority that is up should decide](a-majority-that-is-up.md)
- [Changing the coordinators](changing-the-coordinators.md)
- [Trimming the ledger](trimming-the-ledger.md)
- [The bundle travels in the ledger, and agents get orders](bundle-in-the-ledger.md)
- [Evidence to a majority, or through etcd as one log](evidence-through-etcd.md)
- [Ingest, and keeping a fault's record ahead of the storm](ingest.md)
- [How coordinators fill each other's gaps](gap-filling.md)
- [Which TLS transport](transport.md)
- [Front processes, and 16,384 hosts](fronts.md)
- [The keeper: acknowledgements that wait for no decision](the-keeper.md)
- [What a heartbeat costs](cost-of-a-heartbeat.md)
- [A coordinator that is behind](a-coordinator-that-is-behind.md)
- [What the deciding process spends](what-the-decider-spends.md)
- [Opening what earlier releases wrote](opening-older-data.md)
- [Time-outs between coordinators, and evidence for an excusal](time-outs-between-coordinators.md)
- [What a `recover` goes on without](what-a-recover-goes-on-without.md)
- [Changing the credentials under a running job](changing-the-credentials.md)
- [A mark in memory, to show that a disk is not old](a-mark-in-memory.md)
- [Bounding the ledger](bounding-the-ledger.md)
- [Backups of a live cluster](backups-of-a-live-cluster.md)

## Logs, and what operators are shown

- [Reading logs and dumps](reading-logs-and-dumps.md)
- [Keeping operators' reads quick during a storm](operator-reads.md)
- [What `status` knows](what-status-knows.md)
- [What an incident cost](what-an-incident-cost.md)
- [What collected files can show](what-collected-files-can-show.md)
- [Records that never convict](records-that-never-convict.md)
- [Dating errors by a clock that was set](clocks-that-are-set.md)
- [Alarms: telling somebody when no host is to blame](alarms.md)
- [Weak evidence in collected logs gives a lead](leads-from-logs.md)
- [Reading other programs' words from their source](other-programs-words.md)
- [Lost time with no verdict](lost-time-with-no-verdict.md)
- [What operators are told of a standby](counting-a-standby.md)

## Testing

- [The account of open bugs](the-account-of-open-bugs.md)
- [Checks that changed for 0.4.0, and who read them](checks-that-changed-for-0.4.0.md)
- [An outside test of 0.4.0](an-outside-test-of-0.4.0.md)
- [An outside test of standbys and trees](an-outside-test-of-standbys-and-trees.md)
- [Every bug's script, run once](every-script-run-once.md)
- [Virtual time, the oracle and the fuzzer](virtual-time.md)
- [The real-process harness](real-process-harness.md)
- [A simulated world as awkward as real jobs](an-awkward-world.md)
- [The outside check](outside-check.md)
- [An oracle for training loops](generated-loops.md)
- [torchrun as the oracle](torchrun-as-the-oracle.md)
- [Wrong answers that fuzzing found](what-fuzzing-found.md)
- [Searches, batches and finer figures](searches-and-batches.md)
- [Checks that changed with the fixes](checks-that-changed-with-the-fixes.md)
- [Running the tests of real processes side by side](tests-side-by-side.md)
- [Checks that changed for 0.3.0](checks-that-changed-for-0.3.0.md)
- [Making CI steady](steady-ci.md)
- [Wider lanes for tests that fill theirs](lanes-by-headroom.md)
- [Starting the longest tests first](longest-tests-first.md)
- [The transformer tests on crowded cores](transformer-tests-on-crowded-cores.md)
- [Errors that look like sound jobs](errors-that-look-like-sound-jobs.md)
- [Second runs of the checks of numbers](second-runs-of-the-checks-of-numbers.md)
- [Putting the simulator's checks back](strict-checks-again.md)
- [Work that is kept only in history](work-that-is-kept-in-history.md)
- [A second reading of changed checks, ended rows and deletions](a-second-reading.md)
- [A second reading of the changed tests of the operator's tools](second-reading-of-the-operators-tools.md)
- [A second reading of the promises](second-reading-of-the-promises.md)
- [A second reading of the last changes](second-reading-of-the-last-changes.md)
- [A second reading of the tests and checks that changed with the control plane](second-reading-of-the-control-plane.md)
- [A second reading of the adapters' changed tests](second-reading-of-the-adapters-tests.md)
- [A second reading of the tests and checks that changed with the step](second-reading-of-steps.md)
- [A second reading of changed tests: plans, and the checker](second-reading-of-plans-and-the-checker.md)
- [A second reading of the changed tests of folders, meetings and spare places](second-reading-of-folders-meetings-and-spare-places.md)
- [A second reading of the tests that changed with exports and the checkpoint folder](second-reading-of-exports-and-the-folder.md)
- [A second reading of `analyze`'s changed keys and tests](second-reading-of-analyzes-keys.md)
- [A last reading of 0.4.0](a-last-reading-of-0.4.0.md)
- [The last outside test of 0.4.0](the-last-outside-test-of-0.4.0.md)
- [An outside test of slices, planned work and frameworks](an-outside-test-of-slices-and-planned-work.md)

## Runs at full size

- [Where the time goes](where-the-time-goes.md)
- [The work at the limits, timed beside earlier commits](timing-the-work-at-the-limits.md)
- [Where the time goes at the limits](where-the-time-goes-at-the-limits.md)
- [What an edit of a gradient means under a global batch](rounds-of-one-batch.md)
- [One check for every plan, and one queue of planned work](one-check-for-every-plan.md)
- [An error at second hand is a lead](errors-at-second-hand.md)
- [Counting a storm](counting-a-storm.md)
- [A framework's script gets real collectives between steps](collectives-between-steps.md)
- [Checks that can fail](checks-that-can-fail.md)
- [An export carries its phase](an-export-carries-its-phase.md)
- [The largest job once more](the-largest-job-once-more.md)
- [Timing 0.4.0 beside earlier commits](timing-0.4.0-beside-earlier-commits.md)
- [Why the first commit's scenario is slower now](why-the-first-scenario-is-slower.md)
- [The simulator's CPU](the-simulators-cpu.md)
- [What a simulated rank pays, and goodput](what-a-simulated-rank-pays.md)
- [The baseline](first-working.md)
- [Speed of the first release](speed-of-the-first-release.md)
- [A coordinator that falls behind must be asked for less](overload-at-full-size.md)
- [Real PyTorch on small real machines](sixteen-machines.md)
- [Measuring lost time and harm](lost-time-and-harm.md)
- [Where a dead GPU's time goes on real machines](lost-time-on-real-machines.md)
- [The main job, the audit and the fuzzer on the fixed code](fresh-runs-at-full-size-and-by-fuzz.md)
- [A pack's turns](a-packs-turns.md)
- [Goodput at five faults an hour](goodput-at-five-faults-an-hour.md)
- [Judging a large run](judging-a-large-run.md)
