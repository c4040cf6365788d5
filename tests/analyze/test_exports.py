"""A log service's export gives the answer of the plain file. All of it is model-labelled."""

import json
from datetime import UTC, datetime, timedelta, timezone

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, xid
from tests.analyze.test_collected import saved
from tests.analyze.test_innocents import BROKEN, NOBODY, SOUND, judged, logs
from tests.analyze.wrapped import dies

XID = xid().partition("] ")[2]
STALL = datetime(2026, 5, 4, 9, 0, 44, tzinfo=UTC)
TIMES = {
    "UTC": lambda at: f"{at:%FT%T}.000+0000",
    "another zone": lambda at: f"{at.astimezone(timezone(timedelta(hours=-3.5))):%FT%T%z}",
    "no zone": lambda at: f"{at:%F %T}.000",
    "milliseconds": lambda at: int(at.timestamp() * 1000),
    "seconds": lambda at: at.timestamp(),
    "words": lambda at: f"{at:%b %d, %Y @ %T}.000",
}


def table(rows):
    return ["timestamp,host,message", *(f'"{at}",{host},"{text}"' for at, host, text in rows)]


def json_rows(rows):
    return [json.dumps({"date": at, "hostname": host, "log": text}) for at, host, text in rows]


@pytest.mark.parametrize("written", TIMES.values(), ids=TIMES)
@pytest.mark.parametrize("export", [table, json_rows])
@pytest.mark.parametrize(("age_days", "claim"), [(0, "fault"), (3, "origin")])
def test_a_record_has_its_rows_date(tmp_path, export, written, age_days, claim):
    rows = [(written(STALL - timedelta(age_days)), BROKEN, XID)]
    files = logs({2: dies("KeyError: 1")}) | {"kernel.txt": export(rows)}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.hosts, verdict.claim) == ((BROKEN,), claim)


@pytest.mark.parametrize(("form", "claim"), [("UTC", "fault"), ("no zone", "origin")])
def test_a_row_with_no_zone_is_given_none(tmp_path, form, claim):
    files = logs({}) | {"kernel.txt": table([(TIMES[form](STALL), BROKEN, XID)])}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.hosts, verdict.claim) == ((BROKEN,), claim)


@pytest.mark.parametrize("form", TIMES)
def test_a_programs_own_stamps_outweigh_those_of_its_rows(tmp_path, form):
    def row(host, line):
        late = timedelta(minutes=10) * ("NCCL INFO" not in line and "step:" not in line)
        return TIMES[form](STALL + late - timedelta(hours=8)), host, line

    rows = [row(h, x) for h, lines in zip(HOSTS, logs({}).values(), strict=True) for x in lines]
    files = {"job.log": json_rows(rows), f"{BROKEN}/dmesg": [xid()]}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("head", ["Logs begin", "Journal begins"])
def test_a_journal_with_its_latest_line_first_may_have_a_heading(tmp_path, head):
    def journal(host, lines):
        rows = [f"May 04 09:00:{n:02} {host} torchrun[44]: {x}" for n, x in enumerate(lines)]
        return [f"-- {head} at Mon 2026-05-04 00:00:00 UTC. --", *reversed(rows)]

    plain = zip(HOSTS, logs({2: dies("KeyError: 1")}).values(), strict=True)
    files = {f"{host}.log": journal(host, lines) for host, lines in plain}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("zone", ["UTC", "CEST", "+04"])
@pytest.mark.parametrize("has_an_xid", [False, True])
def test_a_journal_with_full_dates_keeps_its_hosts(tmp_path, zone, has_an_xid):
    plain = zip(HOSTS, logs({2: dies("KeyError: 1")}).values(), strict=True)
    rows = [f"{host} torchrun[44]: {x}" for host, lines in plain for x in lines]
    rows += [f"{BROKEN} kernel: {XID}"] * has_an_xid
    files = {"all.txt": [f"Mon 2026-05-04 09:00:44 {zone} {row}" for row in rows]}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.outcome, verdict.hosts) == ("attributed", (BROKEN,))
    assert (verdict.claim == "fault") == has_an_xid


@pytest.mark.parametrize("key", ["content", "text"])
def test_a_record_in_a_row_of_json_whose_key_is_content(tmp_path, key):
    row = json.dumps({"level": "error", key: xid()})
    assert judged(tmp_path, logs({}) | {f"{BROKEN}/dmesg": [row]})[1] == (BROKEN,)


@pytest.mark.parametrize(
    "others",
    [
        {"role": "user"},
        {"level": "Level 5"},
        {"timestamp": "2026-05-04T09:00:44Z", "url": "a.example"},
        {"level": "warning", "event": "a bad sample"},
        {"level": "error", "msg": "cannot tokenize"},
    ],
)
def test_a_sample_in_a_row_of_json_is_still_no_record(tmp_path, others):
    row = json.dumps(others | {"content": xid()})
    assert judged(tmp_path, logs({}) | {f"{SOUND}/out.log": [row]}) == NOBODY
