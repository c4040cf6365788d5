"""`doctor` is given topologies that Slurm prints or accepts. The files are model-labelled.

By default: `scontrol show topology` for blocks with two BlockSizes, from Slurm 24.05.5 on.
--two-leaves: a storage node, which is no host of the job, is under two leaves.
--control leaves out the rows of aggregated blocks, or the storage node's second leaf.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv
BLOCKS = (
    """BlockName=rack1 BlockIndex=0 Nodes=gpu[01-02] BlockSize=2
BlockName=rack2 BlockIndex=1 Nodes=gpu[03-04] BlockSize=2
"""
    + "AggregatedBlock=rack[1-2] BlockIndex=2 Nodes=gpu[01-04] BlockSize=4\n" * (not CONTROL)
)
TREE = f"""SwitchName=leaf1 Nodes=gpu[01-02],store1
SwitchName=leaf2 Nodes=gpu[03-04]{"" if CONTROL else ",store1"}
SwitchName=spine Switches=leaf[1-2]
"""

with tempfile.TemporaryDirectory() as folder:
    init = ["firstfault", "init", "-o", folder, "--hosts", "gpu[01-04]", "--", "python", "train.py"]
    subprocess.run(init, check=True, capture_output=True)
    config, topology = Path(folder, "firstfault.toml"), Path(folder, "topology.txt")
    topology.write_text(TREE if "--two-leaves" in sys.argv else BLOCKS)
    config.write_text(config.read_text().replace("[job]\n", '[job]\ntopology = "topology.txt"\n'))
    asked = subprocess.run(["firstfault", "doctor", "--offline", "-c", config], text=True,
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT)  # fmt: skip
is_refused = asked.returncode and "topology.txt" in asked.stdout
said = " ".join(asked.stdout.partition("topology.txt")[2].split())[:200]
print(f"the topology is refused: {said}" if is_refused else "the topology is accepted")
sys.exit(int(bool(is_refused)))
