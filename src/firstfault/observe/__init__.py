"""What one coordinator observes: who is heard, what probes show, and whether the job progresses.

It all comes from heartbeats, and none of it is in the ledger. It is pure.

recorded             the little that it needs to know of the ledger
roster, supply       who is heard, and what a plan is told of that
beats, probings      each host's latest heartbeat; the probes that those tell of
stamps               when each was last heard
reach, weak_links    who cannot be reached on the training network
polls, late_agents   which side of a cut is lost; who only seems cut off, for want of CPU
motion, pace         whether the job moves, and when it applied its latest steps
allowances           who has long held still, where that is allowed
speeds, observed     each host's compute time beside its twins', and what operators are shown
"""
