"""A real browser and a real Prometheus, watching real coordinators through a hang and its storm."""

import shutil
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import pytest
from playwright.sync_api import expect

from tests.operator.live import SCENARIO, Site, free_ports
from tests.operator.staged import reserved_port, run, until

pytestmark = pytest.mark.processes

ALERTS = Path(__file__).parents[2] / "deploy" / "prometheus" / "alerts.yml"
HANG = """
collective_timeout_s = 5

[storm]
events = 20000

[[fault]]
id = "first"
kind = "gpu_fatal"
target = ["h0"]
at_s = 8
storm = true

[[fault]]
id = "hang"
kind = "gpu_hang"
target = ["h3"]
on = "recovered"
of = "first"
delay_s = 5
"""


class Prometheus:
    """It scrapes the site four times a second, under the shipped rules."""

    def __init__(self, site, stack):
        if not shutil.which("prometheus"):
            pytest.skip("this test needs prometheus on PATH")
        targets = [str(each.api_address) for each in site.config.coordinators]
        path = site.folder / "prometheus.yml"
        path.write_text(
            "global: {scrape_interval: 250ms, evaluation_interval: 250ms}\n"
            f"rule_files: [{ALERTS}]\n"
            f"scrape_configs: [{{job_name: firstfault, static_configs: [{{targets: {targets}}}]}}]\n"
        )
        with reserved_port() as port:
            self.address = f"127.0.0.1:{port}"
            command = ["prometheus", f"--config.file={path}", "--log.level=error"]
            command += [f"--web.listen-address={self.address}"]
            process = subprocess.Popen([*command, f"--storage.tsdb.path={site.folder / 'tsdb'}"])
            stack.callback(process.wait)
            stack.callback(process.terminate)
            until(lambda: len(self.ask("firstfault_quorum == 1")) == len(targets))

    def ask(self, query):
        with suppress(httpx.HTTPError):
            url = f"http://{self.address}/api/v1/query"
            answer = httpx.get(url, params={"query": query}, trust_env=False).raise_for_status()
            return answer.json()["data"]["result"]
        return []

    def pages(self):
        """The alerts that would page if things stayed as they are."""
        return {each["metric"]["alertname"] for each in self.ask('ALERTS{severity="page"}')}


def test_every_screen_tells_one_story_of_a_hang(page, tmp_path):
    with ExitStack() as stack:
        site = Site(tmp_path, stack, SCENARIO.replace("spares = 2", "spares = 4") + HANG)
        urls = [f"http://{each.api_address}" for each in site.config.coordinators]
        page.goto(urls[0])
        expect(page.locator("#incidents a.row")).to_have_count(1)
        first = page.locator("#incidents a.row[data-key='1']")
        first.focus()
        expect(page.locator("h1")).to_contain_text("All 3 replicas are training")
        site("pause")
        prometheus = Prometheus(site, stack)

        expect(page.locator(".verdict")).to_contain_text("rank 3 on h3")
        expect(page.locator("h1")).to_contain_text("2 of 3 replicas are training; replica 1 sit")
        expect(page).to_have_title("ACT NOW - firstfault")
        until(lambda: prometheus.pages() == {"FirstfaultNeedsOperator"})
        site("resume")
        expect(page.locator("h1")).to_contain_text("All 3 replicas are training")
        expect(page.locator("#incident h2")).to_contain_text("recovered")
        expect(first).to_be_focused()
        until(lambda: not prometheus.pages())

        until(lambda: site.read("explain")["incident"]["cost"]["settled"])
        cost, report = site.read("explain")["incident"]["cost"], site.read("report")
        assert cost["replica_steps_dropped"] > 0
        assert cost["text"] in site("status")
        for name, url in zip(site.config.names, urls, strict=True):
            page.goto(url)
            expect(page.locator("#cost")).to_have_text(cost["text"])
            site.kill_coordinator(name)
            expect(page).to_have_title("OLD - firstfault")
            site.start_coordinator(name)
            until(lambda: run("doctor", "-c", site.path).exit_code == 0)
            page.reload()
            expect(page).to_have_title("training - firstfault")
            expect(page.locator("#cost")).to_have_text(cost["text"])
        lost_s = [f"{report['lost_s']:g}"] * len(urls)
        until(lambda: [m["value"][1] for m in prometheus.ask("firstfault_lost_seconds")] == lost_s)
        assert not prometheus.pages()

        for name in site.config.names[:2]:
            site.kill_coordinator(name)
        expect(page).to_have_title("OLD - firstfault")
        until(lambda: prometheus.pages() == {"FirstfaultNoQuorum"})


def test_the_address_that_up_prints_is_served(tmp_path):
    command = ["firstfault", "up", "--dir", tmp_path / "up", "--port", str(free_ports(100))]
    with subprocess.Popen([sys.executable, "-m", *command], stdout=subprocess.PIPE) as up:
        try:
            url = next(line for line in up.stdout if b"http://" in line).split()[-1].decode()
            assert httpx.get(url, trust_env=False, timeout=60).status_code == 200
        finally:
            up.terminate()
            up.communicate()
