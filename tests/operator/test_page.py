"""The page, in a real browser."""

import re
import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from firstfault import records
from firstfault.attribution import bundle
from firstfault.coordinator.api.tokens import read_tokens
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint
from firstfault.observe.observed import Suspect
from tests.attribution.scene import Scene
from tests.operator.staged import Ledger, run, serving, store


def test_an_incident_is_told_whole_from_this_server_alone(page, url, ledger):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    page.goto(url)
    expect(page.locator("h1")).to_contain_text("2 of 3 replicas are training")
    expect(page.locator(".node.attributed")).to_contain_text("h2")
    # Both wait on the root itself, so neither is drawn behind the other.
    expect(page.locator("div.chain > .branches > .hop > .node")).to_have_text(
        [re.compile("h0"), re.compile("h3")]
    )
    expect(page.locator("#order li.root").first).to_contain_text("#6")
    expect(page.locator("#plan")).to_contain_text("restart replica 1, bring in spare[0-1]")
    expect(page.locator("#spent")).to_contain_text("4 ms")
    expect(page.locator("#pool")).to_contain_text("quarantined")
    expect(page.locator(".log")).to_contain_text("<img src=x")
    assert page.locator("img").count() == 0

    ledger.add(records.Admit((1,)))
    ledger.add(records.Healed((1,)))
    expect(page.locator("#plan li.reached")).to_have_count(4)
    page.get_by_label("Host to ask about").fill("h3")
    page.keyboard.press("Enter")
    expect(page.locator("#why")).to_contain_text("h3 was not blamed")
    assert all(address.startswith(url) for address in asked)


def test_the_grid_finds_one_host_in_16384(page, tmp_path):
    ledger = Ledger()
    hosts = tuple(f"gpu{number:05}" for number in range(16_384))
    ledger.add(records.Begin(Job(tp=8, pp=16, dp=1024, hosts=hosts, layout="stage_major")))
    ledger.add(records.Healed(tuple(range(1024))))
    suspect = Suspect(("gpu03072",), "all waiting ends here")  # stage 3 of replica 0
    ledger.live = replace(ledger.live, moving=False, stalled=hosts, suspects=(suspect,))
    with serving(tmp_path, ledger) as url:
        page.goto(url)
        expect(page.locator("h1")).to_contain_text("waiting on gpu03072")
        expect(page.locator("#legend")).to_contain_text("16,383 stalled")
        page.locator("#grid").click(position={"x": 53, "y": 16 + 3 * 4 + 2})
        expect(page.locator("#why")).to_contain_text("gpu03072 is not blamed, but the job waits")
    expect(page.locator("#offline")).to_contain_text("does not answer")


def test_with_credentials_it_asks_for_a_token(page, tmp_path, ledger):
    with serving(tmp_path, ledger, secure=True) as url:
        page.goto(url)
        for token, where, text in (
            ("wrong", "#offline", "refused"),
            (read_tokens(tmp_path / "credentials")["reader"], ".verdict", re.compile("h2")),
        ):
            page.get_by_label("Paste a token").fill(token)
            page.keyboard.press("Enter")
            expect(page.locator(where)).to_contain_text(text)


def test_a_coordinator_with_no_majority_marks_the_page_and_its_tab_as_old(page, tmp_path, ledger):
    with serving(tmp_path, ledger) as url:
        page.goto(url)
        expect(page).to_have_title("degraded - firstfault")
        ledger.state = "catching_up"
        expect(page).to_have_title("OLD - firstfault")
        expect(page.locator("#offline")).to_contain_text("may lack incidents")
        ledger.state = "voting"
        expect(page).to_have_title("degraded - firstfault")
    expect(page).to_have_title("OLD - firstfault")
    expect(page.locator("#quorum")).to_have_text("no answer")


def test_focus_stays_while_the_page_changes_around_it(page, url, ledger):
    page.goto(url)
    for link in ("#incidents a.row", "#plan .swap a", "#pool a"):
        page.locator(link).first.focus()
        ledger.add(records.Note("test", f"after {link}"))
        ledger.add(records.Admit((1,)))
        expect(page.locator("#history")).to_contain_text(f"after {link}")
        expect(page.locator(link).first).to_be_focused()


def test_the_keyboard_reaches_every_cell(page, url):
    page.goto(url)
    expect(page.locator("#legend")).to_contain_text("training")
    page.get_by_label("Host to ask about").focus()
    for key in ("Tab", "ArrowRight", "ArrowRight", "ArrowDown", "Enter"):
        page.keyboard.press(key)
    expect(page.locator("#why")).to_contain_text("h5 was not blamed")


def test_on_a_phone_a_link_opens_in_sight_and_keeps_the_incident(page, url):
    page.set_viewport_size({"width": 390, "height": 700})
    page.goto(f"{url}/#incident=1")
    expect(page.locator("#order")).to_contain_text("By cause")
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    order = ["banner", "incident", "incidents", "live", "pool", "report", "history"]
    assert sorted(order, key=lambda name: page.locator(f"#{name}").bounding_box()["y"]) == order
    page.locator("#pool a", has_text="h2").click()
    expect(page.locator("#why")).to_be_in_viewport()
    assert page.url.endswith("#incident=1&host=h2")


@pytest.mark.parametrize(
    ("address", "where", "text"),
    [
        ("host=.", "#why", "no job has had the host ."),
        ("host=H3", "#why", "h3 was not blamed"),
        ("incident=abc", "#incident", "There is no incident abc"),
    ],
)
def test_an_odd_address_gets_a_sentence(page, url, address, where, text):
    page.goto(f"{url}/#{address}")
    expect(page.locator(where)).to_contain_text(text)
    expect(page.locator("#offline")).to_be_hidden()


def test_checkpoints_do_not_crowd_out_history_and_older_rows_can_be_had(page, url, ledger):
    for number in range(20):
        ledger.add(records.Note("test", f"note {number}"))
    for step in range(100):
        ledger.add(records.Checkpointed(Checkpoint(0, step + 1)))
    page.goto(url)
    expect(page.locator("#history")).to_contain_text("note 19")
    page.locator("#history button").click()
    expect(page.locator("#history")).to_contain_text("incident 1: attributed h2")


def dead_gpu(plan=None, **changes):
    """Of h2, in a job that is only observed. `changes` are to the verdict's finding."""
    ledger, scene = Ledger(), Scene()
    scene.fault(2, "device", wall_ns=time.time_ns())
    verdict = scene.verdict()
    verdict = replace(verdict, findings=(replace(verdict.findings[0], **changes),))
    ledger.add(records.Begin(replace(scene.job, elastic=False)))
    ledger.add(records.Healed((0, 1, 2)))
    ledger.add(records.Ruling(verdict, bundle.encode(scene.bundle()), plan))
    return ledger


@pytest.mark.parametrize("storm_is_over", [False, True])
def test_hosts_that_tie_as_the_loudest_are_cleared_from_the_start(page, tmp_path, storm_is_over):
    ledger, now_ns = dead_gpu(), time.time_ns()
    ledger.proposer = "c0" if storm_is_over else "c1"  # which alone records the storm's end
    with serving(tmp_path, ledger) as url:
        store(tmp_path, {"h0": [(now_ns, 9)], "h4": [(now_ns, 9)], "h5": [(now_ns, 2)]})
        page.goto(url)
        when = "" if storm_is_over else " so far"
        lines = [
            re.compile(rf"{host} was the loudest{when}: .* \(9\), level with 1 other host, but")
            for host in ("h0", "h4")
        ]
        expect(page.locator("#order .cleared", has_text="loudest")).to_have_text(lines)


def test_a_dead_gpu_is_needed_by_the_whole_job_though_one_rank_had_come_to_wait(page, tmp_path):
    with serving(tmp_path, dead_gpu(chain=(), waiting_ranks=1)) as url:
        page.goto(url)
        expect(page.locator(".node.crowd")).to_contain_text("5 ranks need it")


def test_a_host_that_gets_its_own_place_back_has_returned(page, tmp_path):
    plan = records.Plan(epoch=1, scope="partial", trigger="failure", reason="", replicas=(1,),
                        parked=(1,), moves={2: ""}, incidents=(1,))  # fmt: skip
    ledger = dead_gpu(plan)
    refill = replace(plan, epoch=2, trigger="refill", parked=(), moves={2: "h2"}, incidents=())
    ledger.add(records.Replan(refill))
    with serving(tmp_path, ledger) as url:
        page.goto(url)
        expect(page.locator(".swap")).to_have_text("Place 2: h2 returned to it")
        assert "h2 returned to it" in run("explain", "-c", tmp_path / "firstfault.toml").output


def test_a_card_has_its_hosts_sit_outs_and_releases(page, url, ledger):
    ledger.add(records.SitOut((2,), "h5 is slow to answer"))
    ledger.add(records.Release(("h4",)), actor="ann")
    ledger.add(records.Release(("h2",)))
    page.goto(f"{url}/#host=h4")
    expect(page.locator("#why")).to_contain_text("replica 2 sitting out: h5 is slow to answer")
    expect(page.locator("#why")).to_contain_text("h4 released, by ann")
    expect(page.locator("#why")).not_to_contain_text("h2 released")
    assert "h4 released" in run("why", "h4").output


@pytest.mark.parametrize("width", [390, 1400])
def test_with_no_quorum_all_is_grey_but_what_to_do(page, url, ledger, width):
    is_grey = """one => {
        for (; one; one = one.parentElement) {
            const { filter, display } = getComputedStyle(one);
            if (filter !== "none" && display !== "contents") return true;
        }
        return false;
    }"""
    ledger.state = "catching_up"
    page.set_viewport_size({"width": width, "height": 700})
    page.goto(url)
    expect(page).to_have_title("OLD - firstfault")
    assert not page.locator("#banner .act").first.evaluate(is_grey)
    assert page.locator("#incident").evaluate(is_grey)


def test_a_card_takes_the_focus_and_gives_it_back(page, url):
    page.goto(url)
    link = page.locator("#pool a", has_text="h2")
    link.press("Enter")
    expect(page.locator("#why")).to_be_focused()
    page.keyboard.press("Tab")
    expect(page.locator("#why .close")).to_be_focused()
    page.keyboard.press("Enter")
    expect(page.locator("#why")).to_be_hidden()
    expect(link).to_be_focused()


def test_no_more_spares_are_ready_than_the_pool_has(page, tmp_path, ledger):
    ledger.live = replace(ledger.live, ready_spares=("h0", "h1", "h3"))  # as just before a plan
    with serving(tmp_path, ledger) as url:
        page.goto(url)
        expect(page.locator("#pool")).to_contain_text("1 of 1 ready")


def test_a_card_comes_into_view_again_and_can_be_closed_even_for_no_host(page, url):
    page.set_viewport_size({"width": 1200, "height": 400})
    page.goto(f"{url}/#host=h2")
    expect(page.locator("#why")).to_be_in_viewport()
    page.locator("#plan a.host", has_text="h2").click()
    expect(page.locator("#why")).to_be_in_viewport()
    page.goto(f"{url}/#host=h99")
    expect(page.locator("#why")).to_contain_text("h99")
    page.locator("#why .close").click()
    expect(page.locator("#why")).to_be_hidden()


def test_a_spare_behind_a_dead_path_says_why_it_is_not_ready(page, tmp_path):
    ledger = Ledger()
    ledger.add(records.Begin(Job(hosts=("h0",), spares=("s0", "s1"))))
    ledger.add(records.QueueDiagnosis(("s0", "s1")))
    ledger.add(records.Diagnose(("s0", "s1")))
    passed = dict.fromkeys(("s0", "s1"), records.Conclusion("passed", ""))
    ledger.add(records.Diagnosed(1, passed, paths=(("s0", "s1"),)))
    ledger.live = replace(ledger.live, ready_spares=("s0",))
    with serving(tmp_path, ledger) as url:
        page.goto(f"{url}/#host=s1")
        expect(page.locator("#why")).to_contain_text("not ready: its path to s0 was dead")


def test_a_hosts_card_opens_beside_an_unknown_incident_and_closes_with_escape(page, url):
    page.goto(f"{url}/#incident=9&host=h3")
    expect(page.locator("#why")).to_contain_text("h3 was not blamed")
    page.keyboard.press("Escape")
    expect(page.locator("#why")).to_be_hidden()


def test_a_hosts_card_has_its_errors_before_any_incident(page, tmp_path):
    ledger = Ledger()
    ledger.add(records.Begin(Scene().job))
    with serving(tmp_path, ledger) as url:
        store(tmp_path, {"h1": [(time.time_ns(), 22)]})
        page.goto(f"{url}/#host=h1")
        expect(page.locator("#why")).to_contain_text("It logged 22 errors in the current epoch")
        assert "22 errors" in run("why", "h1", "-c", tmp_path / "firstfault.toml").output


def test_the_keyboard_stays_in_a_list_whose_last_rows_are_shown(page, url, ledger):
    for _ in range(20):
        ledger.add(records.Pause())
    page.goto(url)
    page.locator("#history button").press("Enter")
    expect(page.locator("#history")).to_be_focused()


def test_a_page_whose_coordinator_has_died_gives_its_age_and_the_others(page, tmp_path, ledger):
    dead = []

    def with_a_peer(route):
        status = route.fetch().json()
        peer = {"name": "c1", "state": "voting", "location": {"host": "::1", "api_port": 7}}
        status["quorum"]["members"].append(peer)
        route.fulfill(json=status | {"attention": ["Do this."]})

    with serving(tmp_path, ledger) as url:
        page.route("**/v1/status", lambda route: route.abort() if dead else with_a_peer(route))
        page.goto(url)
        expect(page.locator("#banner.urgent")).to_be_visible()
        dead.append(True)
        expect(page.locator("#offline")).to_contain_text(re.compile(r"is [\d.]+ m?s old"))
        expect(page.locator("#banner")).to_have_css("filter", "grayscale(1)")
        expect(page.locator("#offline a")).to_have_attribute("href", "http://[::1]:7/")
