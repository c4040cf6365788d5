# Finding the races in 650 tests of real processes

## The problem

Each full run of CI failed in up to three of these tests, and seldom in the same ones. Twice, code that had just passed on one machine
failed two tests on another. At two failures in 650, most tests would pass hundreds of repeats, so repeating them finds little.

The last two were shipped scenarios, which ended at a fixed time with a replica still on its way back. In `no_quorum`, the restarted
coordinators gave their verdict at 7.9 s of 10, where a quiet run takes 5.2 s. A rejoin takes 2.7 s more.

## Options

| Option | Result |
|---|---|
| Mend each test as it fails | Tried first. Every run then found new ones |
| Retry a test that fails, or take it out of CI | Rejected. Four of the races below were the product's |
| Lengthen every scenario | Rejected. Every run would pay, and nothing would bound a recovery |
| Give a scenario up to 30 s more, but only if it would otherwise fail | Chosen. Its duration now binds in virtual time, where all 35 keep it |
| Read every test, and ask what enforces each order that it assumes | Chosen. It found most of the races |
| Run on fewer cores, with slow `fsync`s, and with random stops of 0.2 to 0.8 s | Chosen, but not for CI. The slow disk alone failed six tests outright |

## What was found

- **Seconds or steps stood for a state**, such as "the checkpoint is recorded" or "the replacement is back". These now wait for the
  state. The price is that they no longer bound how soon it comes, which is left to virtual time and the benchmarks.
- **All lanes were one session.** With autogroups, Linux shares a core among sessions, and each rank has its own. So ranks that
  imported PyTorch starved their agents, the more so the busier the other lanes were. On six cores, a process beside two busy
  sessions got 15% of its core, and 34% with a session of its own. We had thought that pinning made the lanes independent.
- **Four scenarios shared one lane's three cores**, so one's start-up ran during another's recovery. Each now has the lane alone.
- **Process ids wrap**, so children that are sorted by id are not in their order of birth. That never shows in a fresh namespace,
  which is where we had repeated the test.
- **The product had four.** `status` called a stepping job quiet just after a rejoin, in 2 of 12 short audits on two cores. An action
  stopped at a retired coordinator. A paused `run` command gave up on its coordinator. A healed path could be named while its
  target's agent was late. We had blamed that last failure on the test's margin, but its log showed the verdict 6 s after the
  healing. The fix fits the log, though 18 cuts on the old code did not repeat it.
