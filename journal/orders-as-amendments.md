# Orders as amendments

Orders carried the whole view. Its `moved` table gains 16 places with each swap and never shrinks, so
after 100 swaps one record's orders were about 20 kB for each of 3,072 hosts: 61 MB from each of five
coordinators, three times an incident, on the path of the survivors' regroup.

| Option | Size after 100 swaps | |
|---|---|---|
| The whole view | About 20 kB | As it was |
| `moved` as runs of hostlists | About 2 kB, by estimate | Still grows, and spares are seldom neighbours after a while. Not built |
| Only what changed in the last three records | Under 400 bytes, measured | Chosen |

An amendment to the last record alone would send an agent that missed one message back for the whole view.
Three records cover one incident's plan, admission and rejoin.

The trap is a place that goes from A to B and back to A within those records. Compared with the oldest view
nothing has changed, and an agent that holds the middle one would keep B. So an amendment has every key that
differs from *any* of the kept views. `tests/coordinator/test_orders.py` draws such returns on purpose.

The hosts that a plan starts or stops are sent it first. That gain was not measured by itself.
