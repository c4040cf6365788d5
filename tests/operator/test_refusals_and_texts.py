"""Commands ask, refuse and advise only on what is known."""

from types import SimpleNamespace as Plain

from msgspec.structs import replace

from firstfault import records
from firstfault.cli import ticket
from firstfault.coordinator.api import hooks
from firstfault.coordinator.api.client import Client
from firstfault.job.spec import Job
from firstfault.report import advice
from tests.operator.staged import Ledger, folded, run, serving, until
from tests.operator.test_hooks import (
    HOUR_NS,
    webhook,  # noqa: F401
)


def ended():
    ledger = Ledger()
    ledger.add(records.Begin(Job(hosts=("h0",))))
    ledger.add(records.End("stopped"))
    return ledger


def test_a_fresh_start_asks_even_if_the_ledger_knows_no_checkpoint(tmp_path):
    with serving(tmp_path, ledger := ended()):
        done = run("start", "--fresh", "--wait", 0, "-c", tmp_path / "firstfault.toml")
    assert done.exit_code == 2 and "--yes" in done.output
    assert len(ledger.records(records.Begin)) == 1


def test_a_state_that_no_majority_confirms_refuses_no_stop_and_is_warned_of(tmp_path, monkeypatch):
    monkeypatch.setattr(Client, "stale", property(lambda _: True, lambda *_: None), raising=False)
    config = "-c", tmp_path / "firstfault.toml"
    with serving(tmp_path, ledger := ended()):
        run("stop", "--yes", "--wait", 0, *config)
        assert ledger.records(records.Stop)
        assert "no majority confirmed" in run("explain", *config).stderr


def test_a_quarantined_host_that_no_job_lists_is_explained(tmp_path, ledger):
    ledger.add(records.SetAside({"x9": records.Aside("quarantined", "Xid 79")}))
    with serving(tmp_path, ledger):
        assert "x9 is quarantined" in run("why", "x9", "-c", tmp_path / "firstfault.toml").output


def test_every_broken_host_of_a_verdict_is_sent_for_repair(ledger):
    history, hosts = folded(ledger), ("h0", "h1", "h2", "h4")
    incident, course = history.state.incidents[0], history.courses[0]
    findings = tuple(replace(incident.verdict.findings[0], hosts=(host,)) for host in hosts)
    incident.verdict, course.broken = replace(incident.verdict, findings=findings), hosts
    history.state.aside.update(dict.fromkeys(hosts, history.state.aside["h2"]))
    to_do = " ".join(advice.for_hosts(history.state, incident, course))
    assert all(host in to_do for host in hosts)


def test_a_hook_that_the_next_proposer_leaves_undone_is_taken_over(
    tmp_path, ledger, webhook, monkeypatch  # noqa: F811
):  # fmt: skip
    monkeypatch.setattr(hooks, "TAKE_OVER_S", 0.0, raising=False)
    ledger.proposer = "another"
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url, "timeout_s": 2}):
        (body, *_) = until(lambda: [each for each in webhook.bodies if each["incident"]])
    assert body["incident"]["hosts"] == ["h2"]


def test_a_ticket_dates_a_repeated_record_by_its_own_incident(monkeypatch):
    def incident(number):
        return Plain(
            incident=Plain(number=number, wall_ns=number * HOUR_NS + 1, tested=()), arose_in=0
        )

    mentions = [Plain(incident=n, part="root", because="") for n in (2, 1)]
    source = Plain(why=lambda *_: Plain(answer="", mentions=mentions), incident=incident)
    logged = [Plain(text="Xid 79", hlc=n, wall_ns=n * HOUR_NS) for n in (1, 2)]
    monkeypatch.setattr(ticket, "_records", lambda *_: logged)
    for n in (1, 2):
        (line,) = [each for each in ticket._host(source, incident(n), "s0") if "Xid" in each]
        assert f"T0{n}:00:00" in line
