# An outside test of 0.4.0

Someone who wrote none of this release listed what its pages promise, and tested that on real
processes, on four shared cores, while fixes were landing. Each run recorded what the ranks and
clients did, and a separate script judged the record. Nothing ran on a GPU.

## Promises and runs

| Promise | Runs | Result |
|---|---|---|
| A [global batch](../docs/global-batches.md) trains each batch once, within 1e-12 of plain PyTorch | 3 jobs of 3 replicas, one with 2 stages. `N` was 1 to 12 and changed in each phase. 48 rounds of faults: kills in a pass, an update, a save, an export, and at a phase's opening and end; freezes, cuts, full restarts, and stops with a rerun | 576 steps, 2,482 batches and 53 exports. Each batch counted once, and the worst gap was 2.2e-16 |
| A script trains as plain loops do, or is refused with a remedy | 41 scripts, through a kill, a full restart or a rerun, or with no fault. Five that were refused also ran on 0.3.0 | Finds 1 to 5 |
| No step that a live replica holds is lost | 9 stops and 10 saves before a restart, whose writer or its twins were killed, frozen or switched off, once with a coordinator; 3 last saves | Find 6. No stop or last save lost a step |
| A dead host or port is named in about 6 s, and a hang in 15 s. A flap costs nothing | 19 cuts, dead ports and pauses of 16 to 24 s, with three coordinators | Hosts and ports took 3.4 to 4.3 s, and once 7.7 s. A suspended rank took 10.1 and 10.3 s. There was no plan, strike or `Lasted`, and no sound host was named. Find 7 |
| The [five promises](../docs/promises.md) | The audit, on fresh seeds: `plain` with 165 failures (90417), and `long-time-out` with 111 (55231) | 2 violations of one cause in the first, which is find 8. None in the second, nor in the first seed's 169 failures on the last code, once the audit dated its lines |
| A rehearsal changes no real file | 13 kinds of write, among them SQLite, a memory map, a child's and one through a link; as root | No file changed |
| `analyze` reads files as people save them | 5 failures of real torchrun on three nodes, each saved in 9 forms | All 45 verdicts were true. A dead or hung host is `ambiguous` from a file of its own, which may have been cut, and `attributed` from a shared one |

## Finds

| | What happened | Outcome |
|---|---|---|
| 1 | A phase's opening lines copied the weights for use after the loop. A new process copied later ones, and the job exited 0, 8e-3 from plain PyTorch | A tensor is now refused. **Open** for a plain number, such as a score |
| 2 | A list was shuffled in place in each phase. The first replacement failed as a witness, but the second joined as a loop began, and made it unverified. The job exited 0, 3e-2 off | Now refused |
| 3 | With a global batch, the seal's refusal came out as "global_batches differs between replicas" | Fixed |
| 4 | Scripts that 0.3.0 trains through a fault now fail at it: a variable that each evaluation binds again, a cache that grows, a validation loader's generator, and a copy of the weights that is only printed | **Open**. The log prints the `ignore=` to paste |
| 5 | `self.end = job.step + 10; job.steps(self.end)` was refused as a carried total, and so was an unrelated number that equalled a total | It still is, and `ignore=` is now a remedy |
| 6 | The replica that was asked to save before a restart was frozen, or lost power. A third held the same step, and was never asked. 45 and 42 steps were lost | Fixed; both then lost none |
| 7 | A dead port had no verdict in 22 s, in 2 of the 4 tries that set it down on its host | Fixed; the same run then took 4.3 s |
| 8 | A monitor posted a second fatal line with no date, after the host's release. The host was only diagnosed, where 0.3.0's manual convicts it | Not fixed. The promise was narrowed, and the audit now dates a host's later faults |

## Wrong guesses

- A penalty's backward pass before `step.work` seemed to train wrongly. The plain loop had divided
  it by `N`. The product adds it once, as it should.
- Find 7 came twice after an agent's pause, which was blamed for it. The cause was a sound host that
  only the cut-off one had probed.
- The first two faults in a save came after under 3 s of training, and the save took 3 s. A restart
  rightly waits no longer than the unsaved work took, so the later runs first trained for 15 s.
- A frozen host whose kernel still answers gets no early verdict. The manual says so.
- A list that the script first binds between two loops starts afresh, with no warning. The manual says
  that the seal does not see such a name.
