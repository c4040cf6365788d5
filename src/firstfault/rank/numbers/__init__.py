"""What twins make of each other's gradients: pure, under both the PyTorch rank and the simulated.

measures     a gradient's norms, peaks and sketch, and how far apart two gradients are
screen       which gradients stand out
comparing    which of several results for one batch are wrong
summary      what each twin says, and what all remember
review       which repeats to ask for, and what follows from them
losses       what a rank tells its agent of the comparisons that it has lost
"""
