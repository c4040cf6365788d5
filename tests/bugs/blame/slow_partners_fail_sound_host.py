"""Python takes 22 s to start on the two spares that help with a diagnosis, as from a slow mount. The
sound host that is tested fails its exchanges, and is quarantined and drained. It takes 4 minutes.

--control: Python takes 10 s to start there.
"""

import shutil

from kit import DRAIN, drained, main, outcomes, state, until


def scenario(site, control):
    python = site.root / "python"
    python.write_text(
        f"#!/bin/sh\ncase $LAB_HOST in s1|s2) sleep {10 if control else 22};; esac\n"
        f'exec {shutil.which("python")} "$@"\n'
    )
    python.chmod(0o755)
    site.build(n=1, dp=2, pp=1, spares=3, agent=f'diagnosis_python = "{python}"', extra=DRAIN).up()
    site.need(site.cli("diagnose", "s0", "--wait", 0)[0] == 0, "diagnose was refused")
    site.need(until(lambda: outcomes(site, "s0"), 280), "the diagnosis did not end")
    until(lambda: drained(site), 5)
    reason = site.records("Diagnosed")[0]["conclusions"]["s0"]["reason"]
    return "failed" in outcomes(
        site, "s0"
    ), f"s0: {outcomes(site, 's0')} ({reason}); it is {state(site, 's0')}; drained={drained(site)}"


main(scenario)
