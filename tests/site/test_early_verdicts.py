"""An origin is named long before the stall limit, and costs nothing if it resumes."""

import signal

import pytest

pytestmark = pytest.mark.job

WELL_INSIDE_S = 30  # the stall limit is 50 s


def test_a_dead_host_a_dead_port_and_a_hang_are_named_early_and_a_sleeping_host_is_not(start):
    site = start(cuts=True, dp=4, pp=1, spares=1, timing={"collective_timeout_s": 600})

    def is_named_and_resumes(host, mend):
        site.until(f"{host} is named", lambda: [host] in site.named(), within_s=WELL_INSIDE_S)
        mend()
        site.until("it has resumed", lambda: site.incidents()[-1]["closed"] == "resumed")
        site.is_well()

    site.network.cut("mgmt", "h1")
    site.network.cut("train", "h1")
    is_named_and_resumes("h1", site.network.heal)
    site.network.cut("train", "h2")
    is_named_and_resumes("h2", site.network.heal)
    gate = site.folder / "gate"
    site.request("h3", f"while not os.path.exists({str(gate)!r}): time.sleep(0.5)")
    is_named_and_resumes("h3", gate.touch)

    site.signal_host("h0", signal.SIGSTOP)  # its kernel still answers
    site.trains([1, 2, 3], steps=30)
    site.signal_host("h0", signal.SIGCONT)
    site.is_well()
    assert site.named() == [["h1"], ["h2"], ["h3"]]
    assert (site.plans(), site.strikes(), site.aside(), site.restarted()) == ([], {}, {}, [])
