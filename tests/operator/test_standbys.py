"""What operators are shown of a job's standbys."""

import httpx
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from firstfault import records
from firstfault.config.cluster import load_config
from tests.attribution.scene import Scene
from tests.operator.staged import Ledger, run


@pytest.fixture
def ledger():
    ledger = Ledger()
    ledger.add(records.Begin(replace(Scene().job, standby=1)))
    ledger.add(records.Healed((0, 1, 2)))
    ledger.live = replace(ledger.live, pace=records.Pace(0, 8, 0, 1.0, standing_by=(2,)))
    return ledger


def lose_a_replica(ledger):
    ledger.add(records.SitOut((1,), "it holds still"))


def test_status_report_and_metrics_count_the_standbys_and_warn_when_none_is_left(url, ledger):
    shown = run("status").output
    assert "All 3 replicas are training, 1 standby among them." in shown
    assert "1 of 1 left (replica 2)" in shown
    assert "No standby" not in shown
    assert "Standbys: 1 of 1 left.\n" in run("report").output
    assert "firstfault_standbys_left 1.0" in httpx.get(f"{url}/metrics", trust_env=False).text

    lose_a_replica(ledger)
    shown = run("status").output
    assert "A standby keeps steps at full strength." in shown
    assert "0 of 1 left\n" in shown
    assert "No standby is left" in shown
    assert "Standbys: 0 of 1 left. Steps will lack" in run("report").output
    metrics = httpx.get(f"{url}/metrics", trust_env=False).text
    assert "firstfault_standbys_left 0.0" in metrics
    assert "firstfault_standbys 1.0" in metrics


def test_so_does_the_page(page, url, ledger):
    page.goto(url)
    expect(page.locator("#pool")).to_contain_text("1 of 1 left")
    expect(page.locator("#pool")).to_contain_text("With no seat: replica 2")
    lose_a_replica(ledger)
    expect(page.locator("#pool")).to_contain_text("0 of 1 left")
    expect(page.locator("body")).to_contain_text("No standby is left")


@pytest.mark.parametrize(
    ("flags", "advice"),
    [
        ("--pp 2 --elastic --spares s[1-4]", "with standby = 1 under [job], 2 spares of 4"),
        ("--pp 2 --elastic --spares s[1-3]", None),  # none would be left to replace a replica
        ("--pp 2 --spares s[1-4]", None),
        ("--pp 2 --elastic --spares s[1-6] --standby 1", None),
        ("--tp 4 --elastic --spares s[1-2]", "with standby = 2 under [job], 1 spare of 2"),
    ],
)
def test_init_and_doctor_suggest_as_many_as_cover_a_host(tmp_path, flags, advice):
    made = run("init", "-o", tmp_path, "--hosts", "gpu[1-8]", "--tp", 8, *flags.split())
    checked = run("doctor", "-c", tmp_path / "firstfault.toml", "--offline")
    for done in (made, checked):
        assert done.exit_code == 0, done.output
        assert advice in done.output if advice else "standby =" not in done.output
    job = load_config(tmp_path / "firstfault.toml").job_spec()
    assert job.standby == ("--standby" in flags)


def test_init_refuses_a_standby_with_too_few_spares(tmp_path):
    flags = "--hosts gpu[1-8] --tp 8 --pp 2 --elastic --spares s1 --standby 1"
    made = run("init", "-o", tmp_path, *flags.split())
    assert made.exit_code == 1
    assert "takes 2 of the spares, but the job has 1" in made.output
    assert not list(tmp_path.iterdir())
