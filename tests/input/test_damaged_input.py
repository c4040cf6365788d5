"""Whatever a file or a request holds, the answer is a result or an error in words."""

import json
import pickle
import tomllib
from contextlib import suppress
from pathlib import Path

import httpx
import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from firstfault.attribution import bundle
from firstfault.config.cluster import Config
from firstfault.config.loading import ConfigError, validate
from firstfault.config.writing import dump_toml
from firstfault.evidence.batch import pack
from firstfault.job import hostlist
from firstfault.sim.scenario import Scenario
from firstfault.store.segments import Segments
from tests.analyze.incidents import Incident
from tests.analyze.traces import Run, Shape
from tests.attribution.scene import Scene
from tests.input.damage import NUMBERS, WORDS, damaged, searching
from tests.operator.staged import Ledger, run, serving
from tests.store.batches import batch

SCENARIOS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))
JOB = {"tp": 2, "dp": 2, "ranks_per_host": 2, "hosts": "h[0-1]", "spares": ["s1"], "groups": [[0]]}
CLUSTER = {
    "credentials": "credentials",
    "coordinator": [{"name": "c0", "host": "mgmt0", "port": 7400, "bulk_ports": [7402]}],
    "job": JOB,
    "timing": {"step_s": 2.0, "collective_timeout_s": 30},
    "network": {"host_address": "{host}-ib", "addresses": {"h0": "10.0.0.7:7600"}},
    "agent": {"command": ["python"], "logs": ["dcgm.log"]},
    "hooks": {"webhook": "https://hooks.example/x", "drain": ["drain.sh"]},
}


def answers_in_words(*arguments):
    result = run(*arguments)  # raises whatever the command does
    assert result.exit_code == 0 or result.stderr.startswith("Error: ")


@searching
@given(st.text("h01-,[]# \n.é", max_size=30))
def test_hostlists(text):
    with suppress(hostlist.HostlistError):
        hosts = hostlist.expand(text)
        assert hostlist.expand(hostlist.compress(hosts)) == hosts


@searching
@given(damaged(CLUSTER))
def test_a_clusters_file(data):
    with suppress(ConfigError):
        config = validate(data, Config)
        assert validate(tomllib.loads(dump_toml(data)), Config) == config
        assert config.job is None or config.job_spec().ranks == config.job.ranks


@searching
@given(st.sampled_from(SCENARIOS).flatmap(lambda path: damaged(tomllib.loads(path.read_text()))))
def test_scenarios(data):
    with suppress(ConfigError):
        scenario = validate(data, Scenario)
        assert len(scenario.spec().hosts) == scenario.job.places + scenario.job.standby_hosts


def _bundles():
    hang, death, silence = Scene(), Scene(), Scene()
    hang.report(2, enqueued=2)
    death.fault(2, "device")
    silence.silence(2)
    for scene in (hang, death, silence):
        scene.others_wait_on_rank_2(probes={"h2": ("silent", 6.0)} if scene is silence else None)
        for final in (False, True):
            yield msgspec.msgpack.decode(msgspec.msgpack.encode(scene.bundle(final=final)))


@searching
@given(data=st.sampled_from(list(_bundles())).flatmap(damaged))
def test_bundles(tmp_path, data):
    (tmp_path / bundle.FILE_NAME).write_bytes(pack(msgspec.msgpack.encode(data)))
    answers_in_words("replay", tmp_path)


_RUN = Run(Shape(2, 2, 2), hung={3: 9})
_DUMPS = json.loads(json.dumps([_RUN.dump(rank, 2, 4, True) for rank in range(8)]))


@searching
@given(dumps=damaged(_DUMPS))
def test_dumps(tmp_path, dumps):
    for rank, dump in enumerate(dumps):
        (tmp_path / f"trace_{rank}").write_bytes(pickle.dumps(dump))
    answers_in_words("analyze", tmp_path, "--json")


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    incident = Incident(0, ("hang",), shape=Shape(2, 2, 2))
    folder = incident.write(tmp_path_factory.mktemp("logs"))
    return folder, json.loads((folder / "job.json").read_text())


@searching
@given(data=st.data())
def test_job_files(logs, data):
    folder, job = logs
    (folder / "job.json").write_text(json.dumps(data.draw(damaged(job))))
    answers_in_words("analyze", folder)


@pytest.fixture(scope="module")
def http(tmp_path_factory):
    folder, ledger = tmp_path_factory.mktemp("api"), Ledger()
    ledger.break_h2()
    Segments(folder / "data/c0/bulk-0", 1 << 20, 1 << 30, 60).append([batch(1, 5)])
    with serving(folder, ledger) as url, httpx.Client(base_url=url, trust_env=False) as client:
        yield client


def _is_answered(answer):
    assert answer.is_success or (answer.is_client_error and answer.json()["detail"])


_VALUES = st.sampled_from([*NUMBERS, *WORDS, "9" * 5000, "nan", "end", "bulk-0.0.60.7.99"])
_KEYS = st.sampled_from(["hosts", "last", "since", "epoch", "lane", "text", "cursor", "limit"])
_ROUTES = ("events", "hosts", "history", "incidents", "ledger", "incidents/{}/ordering")


@searching
@given(route=st.sampled_from(_ROUTES), number=st.integers(), query=st.dictionaries(_KEYS, _VALUES))
def test_queries(http, route, number, query):
    _is_answered(http.get(f"/v1/{route.format(number)}", params=query))


_POSTS = {
    "actions/start": {"request_id": "", "job": JOB | {"timing": {"step_s": 1.0}, "policy": {}}},
    "actions/pause": {"actor": "me", "reason": "why"},
    "actions/spares": {"hosts": ["s[1-2]"]},
    "events": {"id": "1", "host": "h1", "lines": ["Mar  4 02:17:45 Xid (PCI:0:0): 79, lost"]},
}


@searching
@given(route=st.sampled_from(list(_POSTS)), data=st.data())
def test_bodies(http, route, data):
    body, headers = (
        json.dumps(data.draw(damaged(_POSTS[route]))),
        {"Content-Type": "application/json"},
    )
    _is_answered(http.post(f"/v1/{route}", content=body, headers=headers))


def test_an_older_bundle_that_gives_no_verdict_promises_none(tmp_path):
    empty = msgspec.structs.replace(
        bundle.decode(pack(msgspec.msgpack.encode(next(_bundles())))), events=()
    )
    empty = msgspec.structs.replace(empty, rules_version=bundle.RULES_VERSION - 1)
    (tmp_path / bundle.FILE_NAME).write_bytes(bundle.encode(empty))
    assert run("replay", tmp_path).stderr.startswith("Error: the evidence in")
