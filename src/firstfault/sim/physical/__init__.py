"""What a scenario's faults do to the world. It is pure, and both ways of running obey it.

injector   when each fault begins and ends, and whom it hits
physics    what each kind does: one-off acts, and standing conditions
ailments   those acts, as calls on a simulated rank
storm      the noise that hosts print
stale      what replaced ranks tell the coordinators
"""
