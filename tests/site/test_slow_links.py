"""A port that the kernel throttles, under real PyTorch ranks."""

import pytest

pytestmark = pytest.mark.job

MBIT = 200


def test_a_slow_port_is_named_and_swapped_though_congestion_that_all_share_is_not(
    start, monkeypatch
):
    monkeypatch.setenv("SITE_HIDDEN", "16384")
    site = start(cuts=True, dp=3, pp=1, spares=1)
    for host in site.hosts + site.spares:
        site.network.throttle(host, MBIT)
    site.until("status tells of it", lambda: "congestion" in site.ask("/v1/status").text)
    assert site.named() == []

    site.network.throttle("h1", MBIT // 4)
    assert site.until("a verdict", site.named) == [["h1"]]
    print(explained := site.command("explain", 1))
    assert "the port of h1 is" in explained
    site.until("a spare has its place", lambda: site.holder(1) == "s0")
    site.trains()
    assert (site.plans(), site.restarted()) == ([("partial", [1])], [1])
