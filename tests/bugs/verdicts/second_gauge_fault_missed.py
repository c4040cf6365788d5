"""V7, P11: after a repair and `release`, the same GPU's next fault on dcgm-exporter's gauge is ignored.

The gauge goes 0, 1, 0 (the GPU was reset), and then 1 again. With --control the second fault is of
another kind.
"""

from rig import CONTROL, Rig, main

LABELS = '{gpu="0",pci_bus_id="00000000:3b:00.0",Hostname="h1"}'
ECC, REMAP = "DCGM_FI_DEV_ECC_DBE_VOL_TOTAL", "DCGM_FI_DEV_ROW_REMAP_FAILURE"


def story(rig):
    rig.start()
    rig.log("h1", f"{ECC}{LABELS} 0", "dcgm")
    rig.log("h1", f"{ECC}{LABELS} 1", "dcgm")
    rig.until("h1 is quarantined", lambda: rig.host("h1")["standing"] == "quarantined")
    rig.log("h1", f"{ECC}{LABELS} 0", "dcgm")
    assert rig.cli("release", "h1")[0] == 0
    rig.trains(steps=10)
    assert rig.holder(1) == "h1"
    rig.log("h1", f"{ECC}{LABELS} 0", "dcgm")
    rig.log("h1", f"{REMAP if CONTROL else ECC}{LABELS} 1", "dcgm")
    named = rig.until("another verdict", lambda: rig.incidents()[1:], 65, False)
    return (
        not named,
        f"the new fault on the rank's own GPU gets a verdict: {bool(named)}; h1 is {rig.host('h1')['standing']}",
    )


main(Rig(22100, dp=2, spares=0, agent={"logs": ["@HOST.dcgm"]}), story)
