# Drivers from 610 on asked for a reset in words that convicted nobody

**Found by.** An independent model tester (reports-11, on 0.4.0).

**How it showed.** Xid 154 "to 0x1 (PF FLR)" named nobody in `analyze`, and gave only `origin` live.

**Cause.** The pattern matched the action's name.

**Fix.** It matches NVML's numbers for a reset, a reboot and a drain of peer-to-peer work too.

**Test.** Three rows in `tests/logs/lines.tsv`.
