"""What every rank runs, simulated or real: the step protocol and its fences.

protocol, agreement      the phases of a step, and what its two reductions mean
routes                   who sends what to whom
messages, fence          what is sent, and what is refused
follower, donor          how a replica catches up with its twins
transfer                 what passes between those two
checkpoints, directory   the checkpoint store's rules, and its files
progress, client         what a rank tells its agent, and how
seat, board              the files where the two meet
watch/                   the positions of a script's own operations
folder                   those files over several runs: resuming, taking over and pruning
"""
