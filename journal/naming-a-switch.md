# Naming a switch

## The problem

A rack was named if `hosts_per_rack` was set and all its *places* were away. So a rack of spares that the job had taken was never named, a pod was a list of racks, and Slurm's topology could not be used. Nothing checked the name.

## What was chosen

The job holds its switches, in the ledger and in each bundle, as hostlists. Agents are not sent them. Older bundles keep the old rule, and so their bytes.

| Question | Options | Choice |
|---|---|---|
| What clears a switch | Earlier, unreleased work took only the job's running hosts | Idle spares too. Two hosts that die beside a spare that answers are no switch's doing. Nothing waits for a spare, so witnesses are asked to probe it as soon as two hosts are missed |
| A host that is lost elsewhere meanwhile | One verdict with all the hosts, or two | Two, since every screen says that the switch is above all of its verdict's hosts. We first did that always. The fuzzer then took down four ports at once, two of which filled a rack, and that rack's switch was named. So hosts that leave alike in one second share a verdict, with no switch |
| Which level | The widest set of hosts, and the lowest switch over it | A pod with one rack in the job names the rack |
| A topology file that has gone, or no longer lists a host | Refuse to start | Only at a coordinator's first start. The file is the scheduler's, and all coordinators would otherwise fail at their next restart |
| Choosing spares by nearness | Part of that earlier work | Left out: no measurement shows a gain |

A rack's loss of power looks the same, so the verdict says to check both.

## Measured

On real processes, a pod of two racks was named 3.3 s after it went dark (one run, 12 hosts). The fuzzer's `switch` mode draws racks, pods, returns, a dead host beside them, and a pod less one host. In 160 seeds none failed, and the slowest verdict took 5.0 s.
