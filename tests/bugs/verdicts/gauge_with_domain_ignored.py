"""V7: a monitor's fatal record is ignored if it spells this host's name with its domain.

dcgm-exporter gives the machine's full name, and an agent drops the domain from it by default.
With --control the line gives the short name.
"""

from rig import CONTROL, Rig, main

NAME = "h1" if CONTROL else "h1.cluster.example"


def story(rig):
    rig.start()
    rig.log(
        "h1",
        f'DCGM_FI_DEV_XID_ERRORS{{gpu="0",pci_bus_id="00000000:3b:00.0",Hostname="{NAME}"}} 79',
        "dcgm",
    )
    named = rig.until("a verdict", rig.incidents, 65, False)
    row = rig.host("h1")
    return (
        not named,
        f"Xid 79 on the rank's own GPU gets a verdict: {bool(named)}; h1 is {row['standing']}, against it: {len(row['against'])}",
    )


main(Rig(22900, dp=2, agent={"logs": ["@HOST.dcgm"]}), story)
