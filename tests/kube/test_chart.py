"""The chart agrees with the code, and refuses bad values by name."""

import json
import shutil
import subprocess
import tomllib
from pathlib import Path

import msgspec
import pytest
import yaml

from firstfault.config.agent import AgentTable
from firstfault.config.cluster import LEAST_LEDGER_GIB, Config, RetentionTable
from firstfault.config.hooks import HooksTable
from firstfault.config.job import PolicyTable, RealTimingTable
from firstfault.config.loading import validate
from firstfault.integrations.kubernetes.apart import FOR_RANKS
from firstfault.integrations.kubernetes.settings import Settings
from firstfault.store.segments import HEADROOM
from firstfault.wire.credentials import TOKEN_ROLES
from tests.kube.control_plane import CHART, VALUES

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="needs `make kube-tools`")


def template(*values):
    command = ["helm", "template", "train", CHART, VALUES, *(f"--set={each}" for each in values)]
    return subprocess.run(command, capture_output=True, text=True)


def render(*values):
    done = template(*values)
    assert not done.returncode, done.stderr
    found = filter(None, yaml.safe_load_all(done.stdout))
    return {f"{each['kind']}/{each['metadata']['name']}": each for each in found}


def test_it_is_of_this_release():
    project = tomllib.loads((Path(CHART).parents[2] / "pyproject.toml").read_text())["project"]
    assert project["version"].startswith(
        yaml.safe_load(Path(CHART, "Chart.yaml").read_text())["appVersion"]
    )


def test_a_coordinator_has_every_token_and_room_for_full_lanes_and_a_year_of_the_ledger():
    spec, kept = render()["StatefulSet/train-coordinator"]["spec"], RetentionTable()
    assert all(f'"tokens/{role}.token"' in json.dumps(spec) for role in TOKEN_ROLES)
    size = spec["volumeClaimTemplates"][0]["spec"]["resources"]["requests"]["storage"]
    lanes_gib = (kept.urgent_gib + kept.bulk_gib) * (1 + HEADROOM)
    assert int(size.removesuffix("Gi")) >= lanes_gib + LEAST_LEDGER_GIB + 5


def test_a_webhook_is_only_in_a_secret_and_any_command_stays_as_it_is():
    hook, word = "https://chat.invalid/secret", 'a "b" <é> $(c) #d'
    found = render(f"coordinators.hooks.webhook={hook}", f"job.command={{{word}}}")
    (name,) = [name for name in found if hook in json.dumps(found[name])]
    config = validate(tomllib.loads(found[name]["stringData"]["firstfault.toml"]), Config, name)
    assert name.startswith("Secret/") and (config.hooks.webhook, config.agent.command) == (
        hook,
        (word,),
    )


@pytest.mark.parametrize(
    ("more", "pods"),
    [
        ("job.run=1", 3088),
        ("job.spares=0", 3072),
        ("job.spec.standby=2", 3120),
        ("job.spec.elastic=false", 3072),
        ("job.spec.shard=2", 3104),
    ],
)
def test_the_job_has_a_pod_for_each_host_and_a_gpu_for_each_rank(more, pods):
    shape = (f"job.spec.{each}" for each in ("tp=8", "pp=16", "dp=192", "ranks_per_host=8"))
    spec = render(*shape, more, "job.kernelLog=true,job.hostNetwork=true")["Job/train-1"]["spec"]
    assert spec["parallelism"] == spec["completions"] == pods
    kernel_log, train = spec["template"]["spec"]["initContainers"]
    assert train["resources"] == {"limits": {"nvidia.com/gpu": 8}} and "resources" not in kernel_log
    assert "privileged" not in train["securityContext"]


def users(*values):
    """The ranks' user and group, and the containers that have the host's key."""
    found = render("job.env[0].name=PYTHONPATH,job.env[0].value=/shared", *values)
    text = found["ConfigMap/train-settings"]["data"]["kubernetes.json"]
    pod = found["Job/train-1"]["spec"]["template"]["spec"]
    ranks = msgspec.json.decode(text, type=Settings).ranks_user
    return ranks, *pod["initContainers"], *pod["containers"]


def test_by_default_root_has_the_hosts_key_and_the_ranks_are_the_pods_user():
    ranks, train, membership = users()
    assert ranks == (1000, 1000)
    assert [each["securityContext"]["runAsUser"] for each in (train, membership)] == [0, 0]
    assert membership["securityContext"]["capabilities"] == {"drop": ["ALL"]}
    names = {each["name"] for each in train["env"]}
    assert f"{FOR_RANKS}PYTHONPATH" in names and "PYTHONPATH" not in names


def test_a_users_own_security_context_is_kept():
    own = "job.securityContext.runAsUser=2000000,job.securityContext.capabilities.add={IPC_LOCK}"
    ranks, train, _ = users(own)
    assert ranks == (2000000, 1000)
    assert {"IPC_LOCK", "SETUID"} <= {*train["securityContext"]["capabilities"]["add"]}


def test_with_keys_unprotected_no_container_is_root():
    ranks, train, membership = users("job.protectKeys=false")
    assert ranks is None and {"name": "PYTHONPATH", "value": "/shared"} in train["env"]
    for context in (train["securityContext"], membership["securityContext"]):
        assert "runAsUser" not in context and context["capabilities"] == {"drop": ["ALL"]}


@pytest.mark.parametrize(
    ("value", "named"),
    [
        ("image=", "image is required"),
        ("job.spec.dp=0", "dp"),
        ("job.spars=1", "spars"),
        ("job.timing.step=3", "step"),
        ("job.policy.swap=all", "swap"),
        ("coordinators.count=2", "count"),
        ("job.podSecurityContext.runAsUser=0", "protectKeys needs a runAsUser"),
        ("job.podSecurityContext.runAsGroup=null", "protectKeys needs a runAsGroup"),
        ("job.securityContext.runAsUser=0", "protectKeys needs a runAsUser"),
    ],
)
def test_a_bad_value_is_refused_by_name(value, named):
    done = template(value)
    assert done.returncode and named in done.stderr


TABLES = {
    "job": {"timing": RealTimingTable, "policy": PolicyTable, "agent": AgentTable},
    "coordinators": {"retention": RetentionTable, "hooks": HooksTable},
}


def keys_of(table):
    return {
        name: {word: each for word, each in key.items() if word not in ("title", "default")}
        for name, key in table.model_json_schema()["properties"].items()
    }


def test_the_schema_has_the_configurations_own_keys():
    schema = json.loads(Path(CHART, "values.schema.json").read_text())["properties"]
    for part, tables in TABLES.items():
        for name, table in tables.items():
            assert schema[part]["properties"][name]["properties"] == keys_of(table)
