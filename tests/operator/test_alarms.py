import asyncio

import httpx
import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.config.hooks import HooksTable
from firstfault.coordinator.api import alarm_watch, hooks
from firstfault.coordinator.api.alarm_watch import AlarmWatch
from firstfault.job.spec import Job
from firstfault.report.alarms import Alarm, standing
from firstfault.report.history import History
from tests.operator.staged import HOSTILE, run, serving, until
from tests.operator.test_hooks import webhook  # noqa: F401

NO_SPARE = Alarm("no_spare", "No spare is ready.")


def park(ledger, epoch, replica, **more):
    moves = {2 * replica: "", 2 * replica + 1: ""}
    plan = records.Plan(epoch=epoch, scope="partial", trigger="eviction", reason="no spare",
                        replicas=(replica,), parked=(replica,), moves=moves, **more)  # fmt: skip
    ledger.add(records.Replan(plan))


def alarms_owed(ledger):
    history = History()
    for value in ledger.values:
        history.apply(value)
    owed = hooks.owed(history, HooksTable(webhook="http://127.0.0.1:1/"), 0)
    return [hook.payload for hook in owed if hook.payload["alarm"]]


def test_a_failed_job_reaches_status_the_metrics_and_the_webhook(tmp_path, ledger, webhook):  # noqa: F811
    ledger.add(records.End("failed", failure=HOSTILE))
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}) as url:
        (body,) = until(lambda: [body for body in webhook.bodies if body["alarm"]])
        metrics = httpx.get(f"{url}/metrics", trust_env=False).text
        shown = run("status", "--config", tmp_path / "firstfault.toml")
    assert body["alarm"]["kind"] == "failed"
    assert "&lt;!channel&gt;" in body["text"]
    assert 'firstfault_alarm{kind="failed"} 1.0' in metrics
    assert shown.exit_code == 4
    assert "Nothing needs you" not in shown.output


@pytest.mark.parametrize("reason", ["finished", "stopped", "terminated"])
def test_a_job_that_ends_otherwise_raises_no_alarm(ledger, reason):
    ledger.add(records.End(reason))
    assert alarms_owed(ledger) == []


def test_a_failure_is_owed_even_if_the_next_job_began_at_once(ledger):
    (begin,) = ledger.records(records.Begin)
    ledger.add(records.End("failed", failure="it diverged"))
    ledger.add(records.Begin(replace(begin.job, name="next")))
    (payload,) = alarms_owed(ledger)
    assert payload["job"] == begin.job.name


def test_each_further_replica_that_is_parked_is_told_of_once(ledger):
    park(ledger, 2, 0)
    ledger.add(records.Pause())
    park(ledger, 3, 1)
    found = [(each["alarm"]["kind"], each["alarm"]["replicas"]) for each in alarms_owed(ledger)]
    assert found == [("parked", (0,)), ("parked", (0, 1))]


def test_a_pool_with_no_ready_spare_is_told_of_and_so_is_its_end(
    tmp_path, ledger, webhook, monkeypatch  # noqa: F811
):  # fmt: skip
    monkeypatch.setattr(alarm_watch, "RAISED_AFTER_S", 0.0)
    monkeypatch.setattr(alarm_watch, "OVER_AFTER_S", 0.0)
    monkeypatch.setattr(hooks, "LOOK_EVERY_S", 0.05)

    def told():
        return [(b["alarm"]["kind"], b["alarm"]["over"]) for b in webhook.bodies if b["alarm"]]

    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        until(lambda: sum(note.topic == "hook" for note in ledger.records(records.Note)) == 2)
        ledger.live = replace(ledger.live, ready_spares=("h3",))
        until(lambda: len(told()) == 2)
    assert told() == [("no_spare", False), ("no_spare", True)]


def test_a_brief_lack_is_not_told_and_a_successor_gives_an_episode_the_same_id():
    watch, successor = AlarmWatch(), AlarmWatch()
    for at_s, alarms in enumerate([[NO_SPARE], [], [NO_SPARE]]):
        watch.see(alarms, 6.0 * at_s)
    assert list(watch.due(7, set(), 18.0)) == []
    (first,) = watch.due(7, set(), 22.0)
    successor.see([NO_SPARE], 100.0)
    assert list(successor.due(7, set(), 110.0)) == [first]
    settled = {f"hook/{first.id}"}
    assert list(successor.due(7, settled, 110.0)) == []
    (second,) = successor.due(7, settled | {f"hook/{first.id}-over"}, 110.0)
    assert second.id != first.id


def test_a_coordinator_that_misses_a_host_does_not_call_failing_checkpoints_over():
    watch, sent = AlarmWatch(), {"hook/checkpoints-1-7"}
    for at_s in (0.0, 100.0):
        watch.see([], at_s, hears_all=False)
    assert list(watch.due(7, sent, 101.0)) == []
    watch.see([], 170.0)
    assert [each.is_over for each in watch.due(7, sent, 170.0)] == [True]


def test_an_alarm_that_ends_before_its_webhook_is_taken_is_still_told_with_its_end(
    tmp_path, ledger, webhook, monkeypatch  # noqa: F811
):  # fmt: skip
    monkeypatch.setattr(alarm_watch, "RAISED_AFTER_S", 0.0)
    monkeypatch.setattr(alarm_watch, "OVER_AFTER_S", 0.0)
    monkeypatch.setattr(hooks, "LOOK_EVERY_S", 0.05)
    post = hooks.Hooks._post

    async def mended_meanwhile(self, hook):
        await post(self, hook)
        if hook.payload["alarm"]:
            ledger.live = replace(ledger.live, ready_spares=("h3",))
            await asyncio.sleep(4 * hooks.POLL_S)

    def ids():
        return [body["id"] for body in webhook.bodies if body["alarm"]]

    monkeypatch.setattr(hooks.Hooks, "_post", mended_meanwhile)
    with serving(tmp_path, ledger, hooks={"webhook": webhook.url}):
        until(lambda: len(ids()) == 2)
    assert ids()[1] == f"{ids()[0]}-over"


def history_of(*entries):
    history = History()
    for record, more in entries:
        history.apply(records.encode(records.Entry(record=record, by="c0", wall_ns=1, **more)))
    return history


def test_a_pool_of_added_spares_that_runs_out_raises_the_alarm(ledger):
    plan = records.Plan(epoch=1, scope="full", trigger="eviction", reason="", replicas=(0,),
                        moves={0: "added"})  # fmt: skip
    begin = records.Begin(Job(hosts=("h0",)))
    used_up = begin, records.AddSpares(("added",)), records.Evict(("h0",), "", plan)
    live = replace(ledger.live, ready_spares=())
    for made, kinds in ((used_up[:1], []), (used_up, ["no_spare"])):
        state = history_of(*((record, {}) for record in made)).state
        assert [alarm.kind for alarm in standing(state, live)] == kinds


def test_an_alarm_that_is_over_is_not_sent_as_one_that_stands(ledger):
    park(ledger, 2, 0)
    ledger.add(records.End("finished"))
    assert alarms_owed(ledger) == []


def test_an_upgrade_sends_no_failure_that_a_later_job_has_followed():
    begin = records.Begin(Job(hosts=("h0",)))
    made = begin, records.End("failed"), begin
    history = history_of(*((record, {"format": 4}) for record in made))
    assert hooks.owed(history, HooksTable(webhook="http://127.0.0.1:1/"), 0) == []
