"""The step driver: one pure core under both the simulated rank and the PyTorch one.

core         the model, its invariants, and every input
effects      what it asks of its shell
script       where the training thread waits, and what it is answered
stepping     a member's part in its view: copies, the reduction, and votes
state        what one rank's state is as of: decided, applied and prepared
vote         what rides on a vote, and how twins' digests are judged
doubt        why a step is held, and which batches are repeated
regroup      what a new view's claims add up to
redeal       taking a part of a lost share, before the new group has formed
room         spare places in a round, which that part fills if the news comes in time
group        the group across replicas: forming it, copying state, and reducing
absence      what a rank that is out of the view checks before it asks to come back
saves        which checkpoints this rank has written, and which are complete
tree         one reduction of small values, up a tree and down again
messages     what drivers say to each other
"""
