"""The simulator: scenarios, simulated hosts, and the checks on what a run observed.

A scenario goes in, a history of observations comes out, and the checker judges that history.

scenario, faults, targets   the scenario file
physical/, lines            what its faults do, and what hosts print
rank/                       the simulated rank, which stands in for a GPU
virtual/, processes/        the two ways to run: in virtual time, and as real processes
history                     what either way observed
checker/, oracle/, outcome  whether the promises held
fuzz/, benchmark, sample    drawn scenarios, and loads for `firstfault bench`
"""
