import pytest

from firstfault.config.loading import ConfigError, validate
from firstfault.sim import scenario as scenarios
from firstfault.sim import targets
from tests.virtual.scenes import fault, scene


def problems(*faults, **tables):
    with pytest.raises(ConfigError) as caught:
        scene(*faults, **tables)
    return {line.partition(": ")[0]: line for line in caught.value.problems}


def test_a_file_with_a_bom_and_crlf_and_only_a_fault_is_a_whole_scenario(tmp_path):
    path = tmp_path / "short.toml"
    path.write_bytes(
        b'\xef\xbb\xbf[[fault]]\r\nkind = "gpu_hang"\r\ntarget = ["h3"]\r\nat_s = 2\r\n'
    )
    scenario = scenarios.load(path)
    assert scenario.fault("gpu_hang").at_s == 2
    assert scenario.spec().hosts == tuple(f"h{n}" for n in range(8))


def test_every_bad_value_is_listed_with_its_key():
    found = problems(
        fault("gpu_fatal", "h1", code="xid1"),
        fault("meteor", "h1"),
        {"kind": "nic_down", "target": ["h1"]},
        {"target": ["h1"], "at_s": 1},
        job={"tp": 2, "hosts": 5},
        storm={"burst_share": 2, "event": 1},
        expect={"plans": [2, 1]},
    )
    assert set(found) == {
        "fault[0].code", "fault[1].kind", "fault[2].at_s", "fault[3].kind", "job.hosts",
        "storm.burst_share", "storm.event", "expect.plans",
    }  # fmt: skip
    assert "gpu_fatal" in found["fault[1].kind"]


def test_every_bad_reference_is_listed_with_its_key():
    found = problems(
        fault("gpu_hang", "h8", id="a", gpu=2),
        fault("coord_crash", "c3", id="b", on="plan", of="nobody"),
        fault("path_blackhole", "h1", id="c", at_s=99),
        fault("nic_down", "leader", id="d", until={"on": "verdict"}),
        clock={"pin": {"h99": 1}},
        expect={"restarts": {"4": [1, 1]}, "incident": [{"faults": ["z"], "accept": ["root:h1"]}]},
    )
    assert set(found) == {
        "fault[0].target", "fault[0].gpu", "fault[1].target", "fault[1].of", "fault[2].target",
        "fault[2].at_s", "fault[3].target", "fault[3].until.of", "clock.pin.h99",
        "expect.restarts.4", "expect.incident[0].faults",
    }  # fmt: skip


def test_spares_have_racks_of_their_own_and_later_ones_take_the_next_numbers():
    arrivals = [{"at_s": 9, "count": 1}, {"at_s": 2, "count": 2}]
    scenario = scene(job={"hosts_per_rack": 3, "spares": 1, "spare_arrivals": arrivals})
    assert scenario.racks["rack2"] == ("h6", "h7")
    assert scenario.racks["rack3"] == ("spare0", "spare1", "spare2")
    assert scenario.arrivals() == [(2, ("spare1", "spare2")), (9, ("spare3",))]
    assert scenario.spec().spares == ("spare0",)


def test_clocks_stay_inside_the_band_unless_pinned():
    offsets = scene(clock={"skew_ms": 50, "pin": {"h7": -900}}).offsets_ms()
    assert offsets.pop("h7") == -900
    assert max(map(abs, offsets.values())) <= 25 < max(offsets.values()) - min(offsets.values())


def test_each_follower_is_another_live_coordinator():
    everyone = ("c0", "c1", "c2", "c3", "c4")
    sides = [["leader", "follower"], ["follower"], ["rest"]]
    resolved = targets.coordinators(sides, everyone, live=everyone[1:], troubled={"c2"})
    assert resolved == (("c1", "c3"), ("c4",), ("c0", "c2"))


@pytest.mark.parametrize("text", ["", "\ufeff\r\n", "# to be written\n"])
def test_an_empty_file_is_refused(tmp_path, text):
    (tmp_path / "empty.toml").write_text(text)
    with pytest.raises(ConfigError, match="it is empty"):
        scenarios.load(tmp_path / "empty.toml")


@pytest.mark.parametrize(
    ("tables", "words"),
    [
        ({"timing": {"pass_s": 1e-9}}, "timing.pass_s: must be at least 5e-05"),
        ({"timing": {"pass_s": 0}}, "timing.pass_s: should be greater than 0"),
        ({"pause": [{"kind": "loader"}]}, r"pause\[0\].for_s: is required"),
        ({"pause": [{"kind": "loader", "for_s": 1, "replica": 4}]}, "has only 4 replicas"),
    ],
)
def test_an_impossible_pace_is_refused(tables, words):
    with pytest.raises(ConfigError, match=words):
        validate(tables, scenarios.Scenario)
