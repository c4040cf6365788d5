import re
import tomllib

import pytest

from firstfault.config.cluster import Config, NetworkTable, load_config
from firstfault.config.job import load_job
from firstfault.config.loading import ConfigError, validate
from firstfault.config.writing import dump_toml
from firstfault.job.spec import NO_TIMER_S, Job, Policy, Timing

TEXT = """\
[[coordinator]]
name = "c0"

[job]
tp = 8
dp = 4
hosts = "gpu[01-04]"
spares = ["s[1-2]", "s9"]

[timing]
step_s = 2
"""
JOB = Job(
    tp=8,
    dp=4,
    hosts=("gpu01", "gpu02", "gpu03", "gpu04"),
    spares=("s1", "s2", "s9"),
    elastic=False,
    timing=Timing(step_s=2.0, collective_timeout_s=NO_TIMER_S, resync_s=120.0),
    policy=Policy(max_full_restarts=0),
)


def problems(data):
    with pytest.raises(ConfigError) as caught:
        validate(data, Config)
    return dict(problem.split(": ", 1) for problem in caught.value.problems)


@pytest.mark.parametrize("data", [TEXT.encode(), TEXT.replace("\n", "\r\n").encode("utf-8-sig")])
def test_a_short_file_gets_the_defaults_however_it_was_saved(tmp_path, data):
    (path := tmp_path / "firstfault.toml").write_bytes(data)
    config = load_config(path)
    assert config.job_spec() == load_job(path) == JOB
    c0 = config.coordinator("c0")
    assert (c0.peer_address, c0.api_port, c0.data) == (
        ("127.0.0.1", 7400),
        7401,
        tmp_path / "data/c0",
    )
    assert {c0.bulk_address(f"h{index}").port for index in range(50)} == {7402, 7403, 7404, 7405}
    assert {c0.urgent_address(f"h{index}").port for index in range(50)} == {7406, 7407, 7408, 7409}


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (None, "cannot be read"),
        (b"", "coordinator: is required"),
        (TEXT.encode("utf-16"), "not UTF-8"),
        (b"[job\n", "line 1"),
        (b"a = " + b"[" * 100_000, "nested too deeply"),
        (b"#" * (17 << 20), "larger than 16 MiB"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_an_unusable_file_names_the_cause(tmp_path, data, cause):
    if data is not None:
        (tmp_path / "a.toml").write_bytes(data)
    with pytest.raises(ConfigError, match=cause):
        load_config(tmp_path / "a.toml")


def test_every_error_is_listed_with_its_key():
    found = problems(
        {
            "coordinator": [{"name": "c 0", "port": "7400", "host": "0.0.0.0", "bulk_ports": [0]}],
            "job": {
                "dp": 4,
                "ep": 3,
                "min_replicas": 5,
                "hosts": "h1,h1",
                "spares": "h1",
                "sapres": 1,
                "groups": [[9]],
            },
            "timing": {"step_s": float("nan"), "resync_s": True},
            "policy": {"swap": "rack"},
            "retention": 3,
            "network": {"addresses": {"h1": "a:b"}},
        }
    )
    assert set(found) == {
        *(f"coordinator[0].{key}" for key in ("name", "port", "host", "bulk_ports[0]")),
        *(f"job.{key}" for key in ("ep", "min_replicas", "hosts", "spares", "sapres", "groups[0]")),
        *("timing.step_s", "timing.resync_s", "policy.swap", "retention", "network.addresses.h1"),
    }
    assert "did you mean spares?" in found["job.sapres"]
    assert found["retention"] == "should be a table"


def test_coordinators_are_checked_against_each_other():
    listed = [
        {"name": "c0"},
        {"name": "c0", "host": "c.invalid"},
        {"name": "h0", "port": 7409},
        {"name": "c3", "port": 9000, "bulk_ports": [9002]},
    ]
    assert set(problems({"coordinator": listed, "job": {"hosts": "h0"}})) == {
        "credentials",
        "coordinator[1].name",
        "coordinator[2].name",
        "coordinator[2].port",
        "coordinator[3].bulk_ports",
    }


def test_hosts_are_addressed_by_a_pattern_with_exceptions():
    network = {"host_address": "{host}-ib", "addresses": {"h1": "10.0.0.1", "h2": "[::1]:9"}}
    config = validate({"coordinator": [{"name": "c0"}], "network": network}, Config)
    found = [config.network.probe_address(host) for host in ("h0", "h1", "h2")]
    assert found == [("h0-ib", 7500), ("10.0.0.1", 7500), ("::1", 9)]


def test_what_is_written_reads_back():
    data = {
        "job": {"groups": [[1, 2]], "elastic": False, "code": 'a"b\\\né\U0001f600'},
        "credentials": "x",
        "coordinator": [{"name": "c0"}, {"name": "c1"}],
        "network": {"addresses": {"h.0": "a:1"}},
    }
    assert tomllib.loads(dump_toml(data)) == data


@pytest.mark.parametrize(("hosts", "periods_s"), [(65_536, (0.5, 2.0)), (131_072, (1.0, 4.0))])
def test_a_very_large_job_sends_fewer_heartbeats_a_host(hosts, periods_s):
    job = {"dp": hosts, "ranks_per_host": 1, "hosts": f"h[1-{hosts}]"}
    timing = validate({"coordinator": [{"name": "c0"}], "job": job}, Config).job_spec().timing
    assert (timing.heartbeat_s, timing.settle_s) == periods_s


@pytest.mark.parametrize(
    ("tables", "restarts", "timeout_s"),
    [
        ("", 0, NO_TIMER_S),
        ("elastic = true", 3, 600),
        ("[policy]\nmax_restarts = 5", 5, NO_TIMER_S),
        ("[policy]\nmax_full_restarts = 2\n[timing]\ncollective_timeout_s = 90", 2, 90),
    ],
)
def test_an_unchanged_script_gets_only_the_restarts_and_the_timer_that_are_asked_for(
    tmp_path, tables, restarts, timeout_s
):
    path = tmp_path / "job.toml"
    path.write_text(f'[job]\nhosts = "h0"\n{tables}')
    job = load_job(path)
    assert (job.policy.max_full_restarts, job.timing.collective_timeout_s) == (restarts, timeout_s)


def test_any_hosts_name_gives_a_dns_label_of_its_own():
    network = NetworkTable(host_address="{label}.hosts")
    hosts = ["gpu-1", "gpu.1", "GPU-1", "10.0.0.1", "a" * 63, "a" * 64, "a" * 65]
    names = [network.probe_address(host).host for host in hosts]
    assert names[0] == "gpu-1.hosts" and len(set(names)) == len(hosts)
    assert all(re.fullmatch(r"[a-z0-9-]{0,62}[a-z0-9]\.hosts", name) for name in names)
