import json
import re
import shutil
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from hashlib import md5
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from firstfault import records
from firstfault.config.cluster import load_config
from firstfault.coordinator.api import posting
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.coordinator.local import NoQuorum, Refused
from firstfault.evidence.batch import unseal
from firstfault.job.spec import CAUTIOUS_TIMING, NO_TIMER_S
from firstfault.ledger.status import Standing
from firstfault.recovery.refusals import refusal_id
from firstfault.report.models import STALE_HEADER, EventQuery, Posted
from firstfault.report.status import unrepaired
from firstfault.store.segments import Segments
from firstfault.store.status import StoreStatus
from tests.attribution.scene import Scene
from tests.operator.staged import Ledger, run, serving, until
from tests.store.batches import batch

DEPLOY = Path(__file__).parents[2] / "deploy"
XID_79 = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."


@pytest.fixture
def http(url):
    with httpx.Client(base_url=url, trust_env=False) as client:
        yield client


def test_an_incident_sets_clock_order_beside_causal_order(http):
    sightings = http.get("/v1/incidents/1/ordering").json()["sightings"]
    assert (sightings[0]["host"], sightings[0]["relation"]) == ("h2", "root")
    assert sightings[0]["clock_order"] == 6
    assert {one["relation"] for one in sightings[1:]} <= {"chain", "waits"}


def test_a_host_with_a_fatal_record_is_listed_though_the_job_does_not_know_it(http, ledger):
    ledger.add(records.SetAside(observed={"earlier": "Xid 79"}))
    until(lambda: "earlier" in [row["host"] for row in http.get("/v1/hosts").json()])


def test_progress_follows_the_ledger(http, ledger):
    def reached():
        milestones = http.get("/v1/incidents/1").json()["milestones"]
        return [one["name"] for one in milestones if one["after_s"] is not None]

    assert reached() == ["verdict", "plan"]
    ledger.add(records.Admit((1,)))
    assert reached() == ["verdict", "plan", "admitted"]
    ledger.add(records.Healed((1,)))
    assert reached() == ["verdict", "plan", "admitted", "recovered"]


@pytest.mark.parametrize(
    ("headers", "code"),
    [
        ({"Content-Type": "text/plain"}, 415),
        ({"Content-Type": "application/json", "Origin": "https://elsewhere.example"}, 403),
        ({"Content-Type": "application/json", "Origin": "null"}, 403),
        ({"Content-Type": "application/json", "Host": "rebound.example"}, 403),
    ],
)
def test_what_another_site_can_send_changes_nothing(http, ledger, headers, code):
    assert http.post("/v1/actions/pause", content="{}", headers=headers).status_code == code
    assert not ledger.records(records.Pause)


def test_each_token_does_only_its_part(tmp_path, ledger):
    with serving(tmp_path, ledger, secure=True) as url:
        trust = ssl.create_default_context(cafile=tmp_path / "credentials/ca.pem")
        trust.load_cert_chain(
            tmp_path / "credentials/host/h0.pem"
        )  # an agent's: worth nothing here
        tokens = read_tokens(tmp_path / "credentials") | {"none": "x"}
        codes = {}
        for role, token in tokens.items():
            headers = {"Authorization": f"Bearer {token}"}
            with httpx.Client(base_url=url, verify=trust, headers=headers, trust_env=False) as http:
                posted = {"id": "1", "host": "h0", "lines": ["hello"]}
                answers = [http.get("/"), http.get("/metrics"), http.post("/v1/events", json=posted),
                           http.post("/v1/actions/pause", json={})]  # fmt: skip
                codes[role] = [answer.status_code for answer in answers]
    assert codes == {
        "none": [200, 401, 401, 401],
        "reader": [200, 200, 403, 403],
        "monitor": [200, 200, 200, 403],
        "job": [200, 200, 403, 403],
        "operator": [200, 200, 200, 200],
    }
    assert len(ledger.records(records.Pause)) == 1


@pytest.mark.parametrize(
    ("path", "body", "code", "cause"),
    [
        ("/v1/actions/evict", {}, 400, "needs hosts"),
        ("/v1/actions/stop", {"hosts": ["h1"]}, 400, "takes no hosts"),
        ("/v1/actions/evict", {"hosts": ["h[1-"]}, 400, "no partner"),
        ("/v1/actions/evict", {"host": "h1"}, 400, "unknown field `host`"),
        ("/v1/actions/restart", {"reason": " "}, 400, "needs a reason"),
        ("/v1/actions/start", {"job": {"hosts": ["a"], "dp": 0}}, 400, "job.dp"),
        ("/v1/actions/start", {"job": {"hosts": ["a"], "shards": 2}}, 400, "did you mean shard"),
        ("/v1/actions/reboot", {}, 400, "verb"),
        ("/v1/events", {"id": "1", "host": "h99", "lines": ["x"]}, 404, "h99"),
        ("/v1/events", {"id": "1", "host": "h1", "lines": ["x"] * 1001}, 400, "1000"),
        ("/v1/events", {"id": "x" * (9 << 20)}, 413, "limit"),
    ],
)
def test_a_bad_request_is_told_why(http, ledger, path, body, code, cause):
    before = len(ledger.values)
    answer = http.post(path, json=body)
    assert (answer.status_code, len(ledger.values), ledger.posted) == (code, before, [])
    assert cause in answer.json()["detail"]


def test_an_old_view_does_not_say_that_the_job_trains(tmp_path, monkeypatch):
    ledger = Ledger()
    ledger.add(records.Begin(Scene().job))
    ledger.add(records.Healed((0, 1, 2)))
    with serving(tmp_path, ledger) as url, httpx.Client(base_url=url, trust_env=False) as http:
        assert http.get("/v1/status").json()["condition"] == "training"
        monkeypatch.setattr("firstfault.coordinator.api.reports.MAX_LIVE_AGE_S", 0.2)
        ledger.frozen = True
        until(lambda: "frozen" in http.get("/v1/status").text)
        assert http.get("/v1/status").json()["condition"] == "unheard"


def test_reads_go_on_while_the_deciding_process_is_frozen(http, ledger):
    assert until(lambda: STALE_HEADER not in http.get("/v1/status").headers)
    ledger.frozen = True
    until(lambda: http.get("/healthz").status_code == 503)
    answer = http.get("/v1/incidents/1")
    assert (answer.json()["incident"]["hosts"], STALE_HEADER in answer.headers) == (["h2"], True)


def test_a_voting_coordinator_is_not_healthy_until_repaired(http, ledger):
    def warnings():
        notes = http.get("/v1/status").json()["notes"]
        return [note for note in notes if note.startswith("Do not take down")]

    ledger.stores = (StoreStatus(folder="bulk-0", unrepaired=("c0",)),)
    assert "c0" in until(warnings)[0]
    assert http.get("/healthz").status_code == 503
    assert http.get("/v1/events?cursor=end").json()["missing"] == 1
    assert "firstfault_events_missing 1.0" in http.get("/metrics").text
    ledger.stores = (StoreStatus(folder="bulk-0"),)
    until(lambda: not warnings())
    assert http.get("/healthz").status_code == 200
    assert http.get("/v1/events?cursor=end").json()["missing"] == 0


def test_past_the_limit_on_posts_only_a_fatal_record_is_taken(http, ledger):
    def post(line):
        return http.post("/v1/events", json={"id": "a", "host": "h1", "lines": [line]})

    ledger.stores = (StoreStatus(folder="bulk-0", streams=1_000_000),)
    until(lambda: http.get("/v1/status") and post("a line").status_code == 429)
    assert "1,000,000 posts" in post("a line").json()["detail"]
    assert post("NVRM: Xid (PCI:0000:3b:00): 79, GPU has fallen off the bus.").status_code == 200


def test_nobody_is_told_to_wait_for_the_repair_of_a_coordinator_that_is_down():
    states = {"c0": "unreachable", "c1": "voting", "c2": "voting", "c3": "catching_up"}
    quorum = SimpleNamespace(members=[Standing(n, state, 0, None) for n, state in states.items()])
    stores = [StoreStatus(folder="bulk-0", unrepaired=("c0", "c1"))]
    assert unrepaired(quorum, stores) == ["c1", "c3"]


def test_a_retried_action_counts_once(http, ledger):
    first, second = (http.post("/v1/actions/pause", json={"request_id": "r"}) for _ in range(2))
    assert first.json() == second.json()
    assert len(ledger.records(records.Pause)) == 1


def test_a_retried_stop_leaves_the_next_job_alone(http, ledger):
    first = http.post("/v1/actions/stop", json={"request_id": "r"}).json()
    ledger.add(records.End("stopped"))
    ledger.add(ledger.records(records.Begin)[0])
    assert http.post("/v1/actions/stop", json={"request_id": "r"}).json() == first
    assert len(ledger.records(records.Stop)) == 1


def test_posted_lines_are_read_as_an_agent_reads_them(http, ledger):
    posted = {"id": "dcgm-1", "host": "h4", "lines": ["all is well", XID_79]}
    ids = [http.post("/v1/events", json=posted).json()["events"] for _ in range(2)]
    assert ids[0] == ids[1]
    (fatal,), (calm,) = map(unseal, ledger.posted[:2])
    assert (fatal.lane, fatal.fault.cause, fatal.epoch) == ("urgent", "device", 1)
    assert (calm.lane, calm.fault) == ("bulk", None)
    reused = http.post("/v1/events", json=posted | {"lines": ["other"]}).json()["events"]
    assert not set(reused) & set(ids[0])


@pytest.mark.parametrize(("named", "convicts"), [("h4", True), ("h1", False)])
def test_a_posted_line_about_another_host_convicts_nobody(http, ledger, named, convicts):
    line = f"error: Nodes {named} not responding, setting DOWN"
    assert http.post("/v1/events", json={"id": "a", "host": "h4", "lines": [line]}).is_success
    (event,) = unseal(ledger.posted[-1])
    assert (event.role, bool(event.fault)) == ("hardware", convicts)


@pytest.mark.parametrize(("age", "convicts"), [({"hours": 13}, True), ({"days": 3}, False)])
def test_a_posted_record_of_days_ago_convicts_nobody(http, ledger, age, convicts):
    line = f"{datetime.now(UTC) - timedelta(**age):%b %d %T} h4 kernel: {XID_79}"
    assert http.post("/v1/events", json={"id": "a", "host": "h4", "lines": [line]}).is_success
    assert bool(unseal(ledger.posted[-1])[0].fault) == convicts


def test_a_job_that_is_posted_has_a_files_cautious_defaults(http, ledger):
    assert http.post("/v1/actions/start", json={"job": {"hosts": "a1"}}).is_success
    job = ledger.records(records.Begin)[-1].job
    assert job.timing == replace(CAUTIOUS_TIMING, collective_timeout_s=NO_TIMER_S)
    assert (job.elastic, job.policy.max_full_restarts) == (False, 0)


def test_openapi_describes_every_type_that_it_names(http):
    text = http.get("/openapi.json").text
    described = json.loads(text)["components"]["schemas"]
    assert (
        {"Status", "Verdict", "Posted"}
        <= set(re.findall(r'schemas/(\w+)"', text))
        <= set(described)
    )


@pytest.mark.parametrize("path", ["/docs", "/redoc"])
def test_no_page_that_loads_scripts_from_elsewhere_is_served(http, path):
    assert http.get(path).status_code == 404


def test_alerts_and_the_dashboard_use_metrics_that_exist(http):
    families = text_string_to_metric_families(http.get("/metrics").text)
    samples = [sample for family in families for sample in family.samples]
    values = {(sample.name, *sample.labels.values()): sample.value for sample in samples}
    assert values["firstfault_verdicts_total", "attributed"] == 1
    assert values["firstfault_replicas", "healing"] == 1
    assert not any("h2" in key for key in values)
    for path in ("prometheus/alerts.yml", "grafana/dashboard.json"):
        used = set(re.findall(r"firstfault_\w+", (DEPLOY / path).read_text()))
        assert used and used <= {sample.name for sample in samples}


def test_an_innocent_hosts_errors_are_laid_at_the_roots_door(tmp_path, ledger):
    symptom = {"host": "h5", "role": "symptom", "kind": "remote_error", "text": "peer closed"}
    stored = [batch(1, 1900, **symptom), batch(1901, 47, **symptom), batch(2000, 5, "h5")]
    stored += [batch(1, 9, **symptom | {"host": "h4"}), batch(3000, 9, epoch=1, **symptom)]
    with serving(tmp_path, ledger) as url:
        data = load_config(tmp_path / "firstfault.toml").coordinator("c0").data
        Segments(data / "bulk-0", 600, 1 << 20, 60).append(stored)
        (logged,) = httpx.get(f"{url}/v1/hosts/h5").json()["logged"]
    assert logged["because"] == "It logged 1,947 errors that came of the fault on h2."
    assert (logged["sample"], logged["roots"]) == ("peer closed 1", ["h2"])
    assert logged["path"]


def test_a_held_job_has_no_replica_training_and_its_root_is_not_in_service(tmp_path):
    ledger, scene = Ledger(), Scene()
    scene.fault(2, "device")
    ledger.add(records.Begin(scene.job))
    ledger.add(records.Healed((0, 1, 2)))
    ledger.add(records.Ruling(scene.verdict(), b"", held="plans are paused"))
    ledger.live = replace(ledger.live, moving=False)
    with serving(tmp_path, ledger) as url:
        assert httpx.get(f"{url}/v1/status").json()["training"] == 0
        assert "still open" in httpx.get(f"{url}/v1/hosts/h2").json()["answer"]
        assert 'firstfault_replicas{state="waiting"} 3.0' in httpx.get(f"{url}/metrics").text


def test_a_coordinator_that_cannot_store_is_not_healthy(http, ledger):
    until(lambda: http.get("/healthz").status_code == 200)
    ledger.stores = (StoreStatus(folder="urgent", trouble="No space left on device"),)
    until(lambda: "No space left" in http.get("/healthz").text)
    assert http.get("/healthz").status_code == 503


@pytest.mark.parametrize(
    "wrong",
    [
        {"groups": [["x"] * 1_500_000]},
        {"groups": [["x"]] * 500_000},
        {"groups": [[-1]] * 500_000},
        {f"k{number}": 1 for number in range(500_000)},
        {"k" * 5_000_000: 1},
    ],
    ids=["items", "groups", "strays", "keys", "long key"],
)
def test_a_huge_bad_job_gets_a_short_refusal(http, wrong):
    answer = http.post("/v1/actions/start", json={"job": {"hosts": "a", **wrong}}, timeout=60)
    assert answer.status_code == 400
    assert len(answer.text) < 10_000


def test_the_alerts_fire_as_their_own_cases_say():
    if not shutil.which("promtool"):
        pytest.skip("this test needs promtool on PATH")
    cases = Path(__file__).parents[2] / "deploy" / "prometheus" / "alerts.test.yml"
    done = subprocess.run(["promtool", "test", "rules", cases], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_confirmed_status_has_the_quorum_as_of_its_own_slot(http, ledger):
    async def barrier(timeout_s):
        """The quorum changes with every record, and one is chosen during every read."""
        ledger.add(records.Resume())
        ledger.proposer = f"c{len(ledger.values)}"
        return len(ledger.values)

    ledger.barrier = barrier
    found = until(lambda: STALE_HEADER not in (reply := http.get("/v1/status")).headers and reply)
    assert found.json()["quorum"]["proposer"] == f"c{found.json()['slot']}"


def test_a_read_that_waits_as_the_api_ends_logs_no_crash(tmp_path, ledger, capfd):
    asked, entries = [], ledger.entries
    ledger.entries = lambda since, wait_s=0.0: asked.append(since) or entries(since, wait_s)
    with ThreadPoolExecutor(1) as pool, serving(tmp_path, ledger) as url:
        pool.submit(httpx.get, f"{url}/v1/ledger?since=99&wait_s=60", trust_env=False)
        until(lambda: 99 in asked)
    assert capfd.readouterr().err == ""


@pytest.mark.parametrize(("then", "code"), [("accepts", 200), ("refuses", 409), ("is alone", 503)])
def test_a_coordinator_that_is_behind_refuses_nothing(http, ledger, then, code):
    accept, caught_up = ledger.request, []

    async def request(*arguments):
        if not caught_up or then == "refuses":
            raise Refused("the job does not know spare0")
        return await accept(*arguments)

    async def barrier(timeout_s):
        if then == "is alone":
            raise NoQuorum("it is catching up")
        caught_up.append(True)
        return len(ledger.values)

    ledger.request, ledger.barrier = request, barrier
    assert http.post("/v1/actions/release", json={"hosts": ["spare0"]}).status_code == code


@pytest.mark.parametrize(("is_overtaken", "code"), [(False, 409), (True, 200)])
def test_a_refusal_is_told_only_once_it_is_recorded_before_any_other_try(
    http, ledger, is_overtaken, code
):
    accept = ledger.request

    async def request(asked, *arguments):
        if not isinstance(asked, records.Note):
            raise Refused("neither set aside nor struck: h0")
        if is_overtaken:
            ledger.add(records.Release(("h0",)), request_id="release/r")
        return await accept(asked, *arguments)

    ledger.request = request
    answer = http.post("/v1/actions/release", json={"hosts": ["h0"], "request_id": "r"})
    assert answer.status_code == code
    assert records.decode(ledger.values[-1]).request_id == refusal_id("release/r")


async def unconfirmed(timeout_s):
    raise NoQuorum("it is cut off")


@pytest.mark.parametrize(
    "path",
    ["status", "hosts", "hosts/h99", "layout", "grid", "events", "incidents/2", "incidents/1/verdict",
     "incidents/1/bundle", "incidents/1/ordering", "incidents/2/bundle", "history", "report"],
)  # fmt: skip
def test_every_answer_that_no_majority_confirms_is_marked(http, ledger, path):
    until(lambda: STALE_HEADER not in http.get(f"/v1/{path}").headers)
    ledger.barrier = unconfirmed  # cut off so lately that it still believes in its quorum
    assert STALE_HEADER in http.get(f"/v1/{path}").headers


def test_a_post_is_stamped_only_with_a_confirmed_slot(http, ledger):
    async def barrier(timeout_s):
        ledger.add(records.Release(("h4",)))  # which the others had, and this one learns only now
        return len(ledger.values)

    posted = {"id": "a", "host": "h4", "lines": [XID_79]}
    ledger.barrier = unconfirmed
    assert (http.post("/v1/events", json=posted).status_code, ledger.posted) == (503, [])
    assert http.post("/v1/events", json=posted | {"host": "h99"}).status_code == 503
    ledger.barrier = barrier
    assert http.post("/v1/events", json=posted).is_success
    assert unseal(ledger.posted[0])[0].slot == len(ledger.values)


def test_a_frozen_coordinator_exports_no_quorum(http, ledger, monkeypatch):
    until(lambda: "firstfault_quorum 1.0" in http.get("/metrics").text)
    monkeypatch.setattr("firstfault.coordinator.api.reports.MAX_LIVE_AGE_S", 0.0)
    ledger.frozen = True
    until(lambda: http.get("/healthz").status_code == 503)
    text = http.get("/metrics").text
    assert "firstfault_quorum 0.0" in text and "firstfault_coordinators_voting 0.0" in text
    assert "is frozen" in http.get("/v1/status").json()["attention"][0]


def test_a_pool_that_agents_could_not_unpack_is_not_started(http, ledger, monkeypatch):
    monkeypatch.setattr("firstfault.wire.messages.MAX_RANKS", 131_072)
    ledger.add(records.AddSpares(tuple(f"x{n}" for n in range(131_072))))
    answer = http.post("/v1/actions/start", json={}, timeout=60)
    assert answer.status_code == 400 and "too many hosts or spares" in answer.text
    assert len(ledger.records(records.Begin)) == 1


def test_a_post_has_the_same_ids_whenever_it_is_sent():
    now = datetime.now(UTC)
    dated = [f"{now - timedelta(hours=age):%b %d %T} h4 kernel: {XID_79}" for age in (50, 23, 22)]
    posted = Posted("a", "h4", (*dated, "calm"))
    first, later = (
        posting.events(posted, 0, 0, int((now.timestamp() + after_s) * 1e9))
        for after_s in (0, 3 * 3600)
    )
    assert [event.id for event in first] == [event.id for event in later]
    assert [[bool(event.fault) for event in made] for made in (first, later)] == [
        [False, True, False, False],
        [False, False, False, False],
    ]
    assert [event.lane for event in first] == ["bulk", "urgent", "bulk", "bulk"]  # as released


def test_a_hostlist_too_long_for_a_url_is_read_all_the_same(tmp_path, url, ledger):
    names = [f"i-{md5(b'%d' % n).hexdigest()}z" for n in range(5000)]
    ledger.add(records.AddSpares(tuple(names)))
    data = load_config(tmp_path / "firstfault.toml").coordinator("c0").data
    Segments(data / "bulk-0", 600, 1 << 20, 60).append([batch(host=h) for h in ("h1", names[9])])
    client, listed = Client([url]), ",".join(names)
    until(lambda: len(client.hosts()) > len(names))
    assert [row.host for row in client.hosts(listed)] == names
    assert [row.host for row in client.events(EventQuery(hosts=listed)).events] == [names[9]]


@pytest.mark.parametrize(
    "keys", [f'"policy": {{"max_restarts": {2**64}}}', '"groups": ' + "[" * 700 + "]" * 700],
    ids=["a huge number", "deep nesting"],
)  # fmt: skip
def test_an_odd_job_is_refused_by_its_key(http, keys):
    body = '{"job": {"hosts": "a", ' + keys + "}}"
    answer = http.post(
        "/v1/actions/start", content=body, headers={"Content-Type": "application/json"}
    )
    assert answer.status_code == 400 and keys.split('"')[1] in answer.text


def test_a_job_file_with_many_restarts_can_be_started(tmp_path, url, ledger):
    (tmp_path / "job.toml").write_text('[job]\nhosts = "a"\n[policy]\nmax_restarts = 5000')
    assert run("start", "job.toml", "--wait", 0).exit_code == 0
    assert ledger.records(records.Begin)[-1].job.policy.max_restarts == 5000


def test_a_job_file_with_a_standby_is_started_with_that_one_standby(tmp_path, url, ledger):
    table = 'dp = 2\nranks_per_host = 1\nhosts = "a,b"\nspares = "c,d"\nelastic = true\nstandby = 1'
    (tmp_path / "job.toml").write_text(f"[job]\n{table}")
    assert run("start", "job.toml", "--wait", 0).exit_code == 0
    job = ledger.records(records.Begin)[-1].job
    assert (job.seats, job.dp, job.hosts, job.spares) == (2, 3, ("a", "b", "c"), ("d",))


def test_a_post_with_a_fresh_record_convicts_though_its_first_has_turned_a_day_old():
    now = datetime.now(UTC)
    dated = [f"{now - timedelta(hours=age):%b %d %T} h4 kernel: {XID_79}" for age in (23, 0)]
    made = posting.events(
        Posted("a", "h4", tuple(dated)), 0, 0, int((now.timestamp() + 7200) * 1e9)
    )
    assert [(event.lane, bool(event.fault)) for event in made] == [
        ("urgent", True),
        ("bulk", False),
    ]
