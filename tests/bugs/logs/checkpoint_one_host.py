"""One host cannot write its checkpoint shard, and the verdict is "No host is at fault".

A real job on three hosts. oak-02's checkpoint folder cannot be made, as with a lost mount.
torch.distributed.checkpoint raises that on every rank, as "CheckpointException ranks:dict_keys([1])".
--live runs it under `firstfault run`. --control has the rank write with torch.save.
"""

import sys
import tempfile

import live
import nodes
from jobs import analyze

FOLDER = "'/proc/lost' if RANK == 1 else '.checkpoint'"
if "--control" in sys.argv:
    save = f"os.makedirs({FOLDER}, exist_ok=True); torch.save(torch.ones(9), ({FOLDER}) + f'/{{RANK}}.pt')"
else:
    save = f"dcp.save({{f'w{{RANK}}': torch.ones(9)}}, checkpoint_id={FOLDER})"
env = {"BEFORE": "import torch.distributed.checkpoint as dcp", "AT_STEP_6": save, "TIMEOUT_S": "20"}
with tempfile.TemporaryDirectory() as folder:
    if "--live" in sys.argv:
        said = next((line for line in live.run(folder, env) if "Verdict" in line), "no verdict")
        right = "attributed node1:" in said
    else:
        verdict = analyze(
            nodes.run(f"{folder}/job", ["oak-01", "oak-02", "oak-03"], per_host=1, env=env)
        )
        said = f"{verdict['outcome']} {verdict['hosts']}: {verdict['summary']}. {verdict['findings'][0].get('check', '')}"
        right = verdict["hosts"] == ["oak-02"] or (verdict["ranks"] == [1] and not verdict["hosts"])
print("ok:" if right else "BUG:", said)
sys.exit(0 if right else 1)
