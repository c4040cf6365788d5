"""How a real rank saves and loads checkpoints, which `torch.distributed.checkpoint` (DCP) opens.

saving         when a rank saves and prunes, and what becomes of a failure
contents       what a shard holds, and its index
names          what DCP calls each part of the state
chunks         a tensor's bytes in a file
slices         how twins write one shard between them
metadata       the file by which DCP finds those bytes
origin         what a lineage starts from
gathering      how twins read one shard between them
by_name        loads what was sharded otherwise, or was saved by another program
first_format   reads the oldest state
"""
