"""Which records convict a host, and what a release forgives."""

import pytest

from tests.site.cluster import XID_79

pytestmark = pytest.mark.job

ECC = "CUDA error: uncorrectable ECC error encountered"
QUOTES = [
    "The vendor told us that row remapping failed, so we sent the card back.",
    "sample 7: mlx5_core 0000:0c:00.0: device health compromised - reached miss count",
    f"sample 8: RuntimeError: {ECC}",
    f"RuntimeError: {ECC}",
    XID_79,
]


def test_a_fatal_error_counts_behind_any_amount_of_output(start):
    site = start(pp=1, timing={"collective_timeout_s": 60})
    flood = "print('\\n'.join(f'sample {i:07} ' + 'x' * 96 for i in range(2_000_000)))"
    site.request("h1", f"{flood}; raise RuntimeError({ECC!r})")
    site.until("a plan", site.plans)
    site.is_well()

    # A rank's own words fence its host, and the diagnosis then decides.
    # On a busy machine the flood takes so long that it first gets a provisional verdict.
    *sooner, incident = site.incidents()
    assert [each["hosts"] for each in sooner] in ([], [["h1"]])
    assert not sooner or site.ask("/v1/incidents/1/verdict").json()["provisional"]
    assert (incident["hosts"], incident["claim"]) == (["h1"], "origin")
    assert "fatal hardware error (ecc_uncorrectable)" in incident["summary"]
    site.until("h1 is diagnosed", lambda: "diagnosing h1" in site.command("history"))
    assert "h1 suspect" in site.command("history")
    assert site.holder(1) != "h1"
    assert ECC in site.command("events", "--host", "h1", "--lane", "urgent", "--grep", "ECC")


def test_text_that_ranks_print_convicts_nobody(start):
    site = start()
    for host in site.hosts:
        site.request(host, f"print(*{QUOTES!r}, sep='\\n', flush=True)")
    site.until("it is stored", lambda: "vendor" in site.command("events", "--grep", "vendor"))
    site.trains(steps=20)
    assert (site.named(), site.aside(), site.restarted()) == ([], {}, [])


def test_a_release_forgives_what_was_logged_before_it(start):
    site = start()
    site.log_kernel("h2", XID_79)
    site.until("h2 is quarantined", lambda: site.aside() == {"h2": "quarantined"})
    site.kill_agent("h2")
    site.log_kernel("h2", *(f"usb 1-1: reset number {i}" for i in range(60_000)), XID_79)
    site.command("release", "h2")
    site.start_agent("h2")
    site.until("h2 is a ready spare", lambda: "h2" in site.status()["ready_spares"])
    site.trains(steps=20)
    assert (site.named(), site.aside()) == ([["h2"]], {})

    site.log_kernel("h2", XID_79)
    site.until("a new record counts", lambda: site.aside() == {"h2": "quarantined"})


def test_a_spare_that_is_released_while_its_agent_is_down_becomes_ready(start):
    site = start(dp=2, pp=1)
    site.kill_agent("s0")
    site.log_kernel("s0", XID_79)
    site.ask("/v1/events", {"id": "monitor-1", "host": "s0", "lines": [XID_79]})
    site.until("s0 is quarantined", lambda: site.aside() == {"s0": "quarantined"})
    site.command("release", "s0")
    site.start_agent("s0")
    site.trains(steps=20)
    site.until("s0 is a ready spare", lambda: "s0" in site.status()["ready_spares"])
    assert (site.named(), site.aside(), site.restarted()) == ([["s0"]], {}, [])
