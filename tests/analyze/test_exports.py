"""A log service's export gives the answer of the plain file. All of it is model-labelled."""

import json
import random
from datetime import UTC, datetime, timedelta, timezone

import pytest

from firstfault.analyze.read import order
from firstfault.analyze.read.wrappers import Unwrapped
from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, raised, timed_out, torchrun, xid
from tests.analyze.test_collected import saved, shown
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


@pytest.mark.parametrize(("form", "claim"), [("UTC", "fault"), ("no zone", None)])
def test_a_row_with_no_zone_is_given_none(tmp_path, form, claim):
    files = logs({}) | {"kernel.txt": table([(TIMES[form](STALL), BROKEN, XID)])}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (shown(verdict)[1], verdict.claim) == ((BROKEN,), claim)


@pytest.mark.parametrize("form", TIMES)
def test_a_programs_own_stamps_outweigh_those_of_its_rows(tmp_path, form):
    def row(host, line):
        late = timedelta(minutes=10) * ("NCCL INFO" not in line and "step:" not in line)
        return TIMES[form](STALL + late - timedelta(hours=8)), host, line

    rows = [row(h, x) for h, lines in zip(HOSTS, logs({}).values(), strict=True) for x in lines]
    files = {"job.log": json_rows(rows), f"{BROKEN}/dmesg": [xid()]}
    verdict = analyze(saved(tmp_path, files)).verdict
    assert shown(verdict) == ("lead", (BROKEN,))
    assert "and not older" in verdict.leads[0].why  # as only a record at the stall has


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
    row = json.dumps({"level": "error", key: f"{STALL.isoformat()} {XID}"})
    assert judged(tmp_path, logs({}) | {f"{BROKEN}/out.log": [row]})[1] == (BROKEN,)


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


# ---- as people save them

ROWS = [
    ("2026-05-04T09:00:44Z", host, line)
    for host, lines in zip(HOSTS, logs({2: dies('Halt: no, not "now"')}).values(), strict=True)
    for line in lines
]
OBJECTS = [{"timestamp": at, "host": host, "message": text} for at, host, text in ROWS]


def sheet(header="timestamp,host,message", between=",", rows=ROWS):
    quoted = ((at, host, '"' + text.replace('"', '""') + '"') for at, host, text in rows)
    return [header, *map(between.join, quoted)]


def by_paragraph():
    """One row for all that a host printed."""
    told = {host: "\n".join(x for _, each, x in ROWS if each == host) for host in HOSTS}
    return [(ROWS[0][0], host, text) for host, text in told.items()]


SAVED = {
    "a title": ["Last night,,", *sheet()],
    "settings above": ["Query: job=61", "Exported by,kim", "", *sheet()],
    "sep=": ["sep=;", *sheet("timestamp;host;message", ";")],
    "two headers": ["When,Where,What", *sheet()],
    "spaces": sheet(" Timestamp , Host Name , Message ", ", "),
    "a fence": ["```csv", *sheet(), "```"],
    "tabs": sheet("Date\tNode\tContent", "\t"),
    "empty columns": [f"{line},," for line in sheet()],
    "cells of several lines": sheet(rows=by_paragraph()),
    "an array": [json.dumps(OBJECTS, indent=2)],
    "an array on one line": [json.dumps(OBJECTS)],
    "a row on each line of an array": ["[", ",\n".join(map(json.dumps, OBJECTS)), "]"],
    "a comment": ["// last night", *map(json.dumps, OBJECTS)],
    "a fenced array": ["```json", json.dumps(OBJECTS, indent=1), "```"],
    "objects one after another": [json.dumps(each, indent=2) for each in OBJECTS],
    "a search's answer": [json.dumps({"hits": {"hits": [{"_source": x} for x in OBJECTS]}})],
    "messages of several lines": json_rows(by_paragraph()),
}


@pytest.mark.parametrize("form", SAVED)
def test_an_export_as_it_is_saved_gives_the_clean_files_answer(tmp_path, form):
    name = "export-2026.json" if "{" in "".join(SAVED[form][:2]) else "export-2026.csv"
    report = analyze(saved(tmp_path, {name: SAVED[form]}))
    assert (report.verdict.outcome, report.verdict.hosts) == ("attributed", (BROKEN,))
    assert (report.skipped, report.notes) == ([], [])


@pytest.mark.parametrize("form", ["a title", "an array", "a comment"])
def test_a_cited_line_is_where_its_row_begins(tmp_path, form):
    verdict = analyze(saved(tmp_path, {"export": SAVED[form]})).verdict
    at = int(verdict.findings[0].chain[0].text.split(":")[1])
    row = (tmp_path / "export").read_text().splitlines()[at - 1 :][: 4 if "array" in form else 1]
    assert "Halt" in row[-1]


def test_an_array_may_be_larger_than_what_is_kept_in_memory(tmp_path):
    filler = [OBJECTS[0] | {"message": "x" * 1000}] * 5000
    assert judged(tmp_path, {"export": [json.dumps(filler + OBJECTS)]}) == ("attributed", (BROKEN,))


@pytest.mark.parametrize(
    ("lines", "told"),
    [
        ([*sheet()[:3], '2026,"a stray quote', *sheet()[3:]], "one, line 4"),
        ([*json_rows(ROWS), '{"date": "2026-'], f"one, line {len(ROWS) + 1}"),
        ([json.dumps(OBJECTS, indent=2).replace('"host"', "host", 1)], "line 2"),
    ],
)
def test_a_row_that_cannot_be_read_is_reported_and_takes_no_other(tmp_path, lines, told):
    report = analyze(saved(tmp_path, {"export": lines}))
    assert report.verdict.hosts == (BROKEN,)
    assert [note for note in report.notes if "no rows" in note and note.endswith(told)]


@pytest.mark.parametrize(
    "lines",
    [
        sheet("timestamp,host,payload"),
        [json.dumps({"time": at, "host": host, "payload": x}) for at, host, x in ROWS],
        [json.dumps([{"time": at, "host": h, "payload": x} for at, h, x in ROWS], indent=2)],
    ],
)
def test_an_export_with_no_known_message_is_reported(tmp_path, lines):
    assert "has no known message" in analyze(saved(tmp_path, {"export": lines})).notes[0]


def test_json_that_is_nested_without_end_is_refused(tmp_path):
    lines = [json.dumps(OBJECTS, indent=2), '{"a":' * 200_000]
    assert "nested too deeply" in analyze(saved(tmp_path, {"export": lines})).skipped[0].why


def test_a_table_that_a_script_prints_makes_its_log_no_export(tmp_path):
    files = logs({2: dies("KeyError: 1")})
    files[f"{BROKEN}/train.log"][1:1] = ["time,host,message", f"0,{SOUND},ready"]
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


# ---- the order of rows, and whose they are

HUNG = logs({2: timed_out(4) + torchrun(2, 0, -6)})
IN_ORDER = [
    (host, line) for host, lines in zip(HOSTS, HUNG.values(), strict=True) for line in lines
]
MIDNIGHT = datetime(2026, 5, 12, 23, 59, 30, tzinfo=UTC)
LOCAL_TIMES = ["%m/%d/%Y %T", "%d/%m/%Y %T", "%d.%m.%Y %T", "%m/%d/%y %I:%M:%S %p"]


def timed(form="%FT%TZ"):
    at = (MIDNIGHT + timedelta(seconds=n) for n in range(len(IN_ORDER)))
    return [(each.strftime(form), *row) for each, row in zip(at, IN_ORDER, strict=True)]


@pytest.mark.parametrize("form", ["%FT%TZ", *LOCAL_TIMES])
@pytest.mark.parametrize("column", ["Time", "Time (UTC)", "TimeGenerated [UTC]", "ts"])
def test_rows_in_any_order_are_read_by_their_times(form, column):
    rows = timed(form)
    random.Random(0).shuffle(rows)
    lines = Unwrapped(iter([f"{x}\n" for x in sheet(f"{column},host,message", rows=rows)]))
    assert [x.partition("] ")[2] for x in lines] == [text for _, text in IN_ORDER]


def test_more_rows_than_are_kept_in_memory_are_sorted_too():
    count = 2 * order.ROWS_PER_RUN + 7
    rows = [(n, "", f"{STALL + timedelta(seconds=n):%FT%TZ}") for n in range(count)]
    random.Random(0).shuffle(rows)
    assert [number for number, _ in order.of_export(iter(rows))] == list(range(count))


@pytest.mark.parametrize(("column", "form"), [("When", "%FT%TZ"), ("time", "%M:%S.0")])
@pytest.mark.parametrize("way", [1, -1])
def test_rows_with_no_known_time_go_by_their_messages_own(tmp_path, column, form, way):
    lines = sheet(f"{column},host,message", rows=timed(form)[::way])
    assert judged(tmp_path, {"export.csv": lines}) == ("attributed", (BROKEN,))


def test_an_export_that_cannot_be_put_in_order_is_refused(tmp_path):
    rows = [("yesterday", BROKEN, line) for line in raised("KeyError: 1", 4)]
    report = analyze(saved(tmp_path, {"export.csv": sheet(rows=rows)}))
    assert (report.verdict.outcome, report.verdict.hosts) == NOBODY
    assert "cannot be put in order by a time such as 'yesterday'" in report.skipped[0].why


def test_a_reversed_journal_may_have_two_lines_out_of_order(tmp_path):
    rows = [f"{at} {host} torchrun[44]: {text}" for at, host, text in timed("%b %d %T")[::-1]]
    rows[:2] = rows[1::-1]
    assert judged(tmp_path, {"journal.txt": rows}) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("shipper", [HOSTS[0], "login-1"])
@pytest.mark.parametrize("form", ["an export", "a launcher's pod"])
@pytest.mark.parametrize("has_an_xid", [False, True])
def test_one_name_on_every_hosts_lines_is_only_the_shippers(tmp_path, shipper, form, has_an_xid):
    lines = [x for each in logs({2: dies("KeyError: 1")}, stepping=[0]).values() for x in each]
    if form == "an export":
        files = {"export.csv": sheet(rows=[("", shipper, line) for line in lines])}
    else:
        files = {"job.log": [f"[pod/{shipper}/mpi] {line}" for line in lines]}
    files |= {f"dmesg/{BROKEN}.txt": [f"{STALL.isoformat()} {XID}"]} if has_an_xid else {}
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


def test_nodes_that_each_run_two_pods_keep_their_names(tmp_path):
    each = enumerate(logs({2: dies("KeyError: 1")}).values())
    rows = [("", f"node-{at // 2 + 7}", line) for at, lines in each for line in lines]
    files = {"export.csv": sheet(rows=rows), "dmesg/node-8.txt": [f"{STALL.isoformat()} {XID}"]}
    assert judged(tmp_path, files) == ("attributed", ("node-8",))


@pytest.mark.parametrize("way", [1, -1])
def test_rows_that_are_months_apart_are_sorted_by_their_years_too(way):
    days = range(0, 800, 50)
    rows = [(n, "", f"{STALL + timedelta(days=n):%FT%TZ}") for n in days]
    assert [number for number, _ in order.of_export(iter(rows[::way]))] == list(days)
