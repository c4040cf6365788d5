"""P3, V12: two of five replicas die of the same CUDA hardware error, and the whole job is rolled back.

No kernel record comes. The manual calls a death the job's only "with most of their twins".
With --control the two errors are of different kinds.
"""

import time

from rig import CONTROL, Rig, main

ECC = "CUDA error: uncorrectable ECC error encountered"
NVLINK = "CUDA error: uncorrectable NVLink error detected during the execution"


def story(rig):
    rig.start()
    sound = {each[3] for each in rig.begun() if each[2] > 1}
    at = rig.begun()[-1][4] + 5
    for host, error in (("h0", ECC), ("h1", NVLINK if CONTROL else ECC)):
        die = f"import traceback\ntry: raise RuntimeError({error!r})\nexcept Exception: traceback.print_exc(); os._exit(1)"
        rig.ask(f"{host}.always", f"if step == {at}: exec({die!r})")
    rig.until("a verdict", rig.incidents)
    for host in ("h0", "h1"):
        (rig.folder / "ask" / f"{host}.always").unlink()
    rig.trains()
    killed = sound - {each[3] for each in rig.begun(time.time() - 2)}
    found = [(each["outcome"], each["summary"], each["action"]) for each in rig.incidents()]
    return bool(
        killed
    ), f"{len(killed)} of 3 sound replicas restarted; rank 0 is on {rig.holder(0)}; {found}"


main(Rig(22400, dp=5, spares=2), story)
