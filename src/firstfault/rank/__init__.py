"""What every rank runs, simulated or real: the step protocol and its fences.

protocol, agreement      the phases of a step, and what its two reductions mean
routes                   who sends what to whom
fence                    what is refused
checkpoints, directory   the checkpoint store's rules, and its files
"""
