"""The command line. `main` lists the commands, and imports each only when it runs.

init, doctor, coordinator, agent   set a cluster up, and run its processes
run, torchrun, console             launch a PyTorch script
read, screens, operate             ask a cluster, and tell it
replay, analyze                    verdicts with no cluster
sim/                               simulated jobs
bench/                             measurements
options, connect, render           what they share
"""
