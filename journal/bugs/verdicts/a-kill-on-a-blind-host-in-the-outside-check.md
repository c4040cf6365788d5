# The outside check wants only a strike for a kill that nobody saw

**Found by.** The outside check, with seed 640111, in `plain` and `unchanged`. They ran together on four cores, beside other work.

**How it showed.** `aside` failed with "h0 is suspect after only 1 earlier strikes". No sound host was named or fenced.

**Cause.** The check killed an agent with its stand-in, and 1.6 s later that host's rank. The new agent took 6 to 8 s to come
back. By then the rank's peers had lost their connections, and the host had been named as the unseen root. With no record of the
exit, it was fenced until it passed its diagnosis. The check knows that it sent a signal, and expects a strike alone.

**Fix.** None, and the check is unchanged. To leave the host in service would restart its rank where no agent runs. The check could
go by the verdict's rule, and expect a diagnosis after `unseen_root`. That needs a second reader.
