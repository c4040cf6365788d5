"""What every rank runs, simulated or real: the step protocol and its fences.

driver/                  the step protocol, as one pure core
routes                   who sends what to whom
fence                    what is refused
checkpoints, directory   the simulated checkpoint store's rules, and its files
folder, lineages, disk   a real job's checkpoint folder
gpu                      which device a rank computes on
progress, client         what a rank tells its agent, and how
run_folder, board        the files where the two meet
watch/                   the positions of a script's own operations
"""
