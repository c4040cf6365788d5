// Polls the coordinator that served the page, and shows its answers. The page changes nothing:
// actions are for the command line, which asks before it does harm.

import {
  address, byId, count, el, hostLink, hostLinks, incidentLink, number, pill, prose, route, seconds, show, time,
} from "./dom.js";
import { Grid } from "./grid.js";
import { claimPill, incidentView, statusPill } from "./incident.js";
import { reportView } from "./report.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const UNCONFIRMED_MS = 3000; // a busy coordinator misses a confirmation now and then
const MORE_ROWS = 50;

const grid = new Grid(byId("grid"));
const orderings = new Map(); // by ledger and incident
const rows = { incidents: 30, history: 14 };
let confirmedAt = performance.now();
let chosenBefore = new URLSearchParams();
let opener = null; // what had the keyboard's focus when a host's card was opened
let answered = null; // when this coordinator last did, and with what quorum
let searching = false;
let timer;
let round = 0;

class Refused extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

async function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const answer = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!answer.ok) throw new Refused(answer.status, (await answer.json()).detail);
  if (path === "status" && !answer.headers.has("Firstfault-Stale")) confirmedAt = performance.now();
  return answer.json();
}

// A link to a host or an incident that does not exist is worth a sentence, not an outage.
async function section(path, view, missing = (text) => el("p", {}, text)) {
  try {
    return view(await get(path));
  } catch (error) {
    if (error.status !== 404 && error.status !== 400) throw error;
    return missing(error.message);
  }
}

// The two orders take a search of the store, so the rest of the page never waits for them.
async function order(incident, key) {
  if (searching) return;
  searching = true;
  try {
    const first = !orderings.has(key);
    let found;
    do found = await get(`incidents/${incident}/ordering`);
    while (found.more);
    orderings.set(key, found);
    if (first) refresh();
  } catch {
    // The next poll asks again, and reports any outage.
  } finally {
    searching = false;
  }
}

async function refresh() {
  const mine = ++round;
  clearTimeout(timer);
  try {
    const answers = await load(route());
    if (mine === round) render(answers);
  } catch (error) {
    if (mine === round) fail(error);
  }
  if (mine === round && byId("login").hidden) timer = setTimeout(refresh, POLL_MS);
}

async function load(chosen) {
  const hours = /^[1-9]\d{0,4}$/.test(chosen.get("hours")) ? chosen.get("hours") : "";
  const [status, cells, incidents, history, report] = await Promise.all([
    "status", "grid", `incidents?last=${rows.incidents}`, `history?last=${rows.history}&routine=false`,
    hours ? `report?last_s=${hours * 3600}` : "report",
  ].map(get));
  const sameJob = cells.begun === grid.layout.begun && cells.ledger === grid.layout.ledger
    && cells.replicas === grid.layout.places.length;
  const [asked, host] = [chosen.get("incident"), chosen.get("host")];
  const shown = asked === null ? status.incidents : /^\d{1,9}$/.test(asked) && Number(asked);
  const key = `${cells.ledger}/${shown}`;
  if (shown) order(shown, key);
  const [layout, incident, why] = await Promise.all([
    sameJob ? grid.layout : get("layout"),
    shown ? section(`incidents/${shown}`, (detail) => incidentView(detail, orderings.get(key)))
      : el("p", { class: "dim" }, asked === null ? "There has been no incident." : `There is no incident ${asked}.`),
    // A browser would read a name of dots or slashes as a step in the path.
    host && (/^\.*$|\//.test(host) ? noHostView(`no job has had the host ${host}`)
      : section(`hosts/${encodeURIComponent(host)}${asked && shown && shown <= status.incidents ? `?incident=${shown}` : ""}`, whyView, noHostView)),
  ]);
  return { status, cells, incidents, history, report, hours, layout, shown, incident, why, chosen };
}

// Says why the page is old, on the page and in its tab. An empty reason says that it is current.
function markOld(reason, title) {
  byId("offline").hidden = !reason;
  show(byId("offline"), reason && `${reason} Each coordinator serves the same page.`,
    reason && answered && otherPages(answered.quorum));
  document.body.classList.toggle("old", Boolean(reason));
  document.title = `${reason ? "OLD" : title} - firstfault`;
}

const otherPages = ({ members, name }) =>
  members.filter((member) => member.name !== name && member.location).flatMap(({ name: other, location: at }) => {
    const where = `${at.host.includes(":") ? `[${at.host}]` : at.host}:${at.api_port}`;
    return [" ", el("a", { href: `${location.protocol}//${where}/${location.hash}` }, `${other} at ${where}`)];
  });

function fail(error) {
  const locked = error.status === 401;
  const age = answered ? `${seconds((performance.now() - answered.at) / 1000)} ` : "";
  markOld(`This coordinator does not answer (${error.message}), so what follows is ${age}old.`);
  document.body.classList.add("unanswered");
  show(byId("quorum"), pill("no answer", "unreachable"));
  byId("login").hidden = !locked;
  if (!locked) return;
  document.title = "firstfault";
  show(byId("quorum"));
  byId("offline").hidden = !sessionStorage.getItem("token");
  byId("offline").textContent = "That token was refused.";
}

function render({ status, cells, incidents, history, report, hours, layout, shown, incident, why, chosen }) {
  const focused = document.activeElement;
  answered = { at: performance.now(), quorum: status.quorum };
  document.body.classList.remove("unanswered");
  const unconfirmed = !status.quorum.has_quorum || performance.now() - confirmedAt > UNCONFIRMED_MS;
  markOld(unconfirmed ? "No majority confirms this coordinator's view, so it may lack incidents and plans." : "",
    status.attention.length ? "ACT NOW" : status.condition);
  byId("login").hidden = true;
  byId("app").hidden = false;
  byId("why").hidden = !why;
  byId("report").hidden = !report.trained_s && !hours;
  show(byId("job"), status.job && jobLine(status));
  show(byId("quorum"), quorumView(status.quorum));
  byId("banner").className = status.attention.length ? "urgent" : status.condition;
  show(byId("banner"), bannerView(status));
  show(byId("why"), why);
  show(byId("incident"), incident);
  show(byId("report"), reportView(report, hours));
  show(byId("incidents"), incidentsView(incidents, shown));
  show(byId("pool"), poolView(status));
  show(byId("history"), historyView(history));
  grid.update(layout, cells, status);
  // "Show older" goes away at the end of its list.
  if (focused.dataset?.more && !focused.isConnected) byId(focused.dataset.more).focus({ preventScroll: true });
  reveal(chosen, focused);
}

// Brings what the reader has just chosen into sight. A host's card takes the keyboard's focus, and
// gives it back when it closes. So does an incident, if the link to it has gone.
function reveal(chosen, focused) {
  const changed = (name) => chosen.has(name) && chosen.get(name) !== chosenBefore.get(name);
  const card = (changed("host") && byId("why")) || (changed("incident") && byId("incident"));
  const closed = chosenBefore.has("host") && !chosen.has("host");
  chosenBefore = chosen;
  if (closed) (opener?.isConnected ? opener : byId("ask").elements[0]).focus();
  if (!card) return;
  if (card.id === "why" && !card.contains(focused)) opener = focused === document.body ? null : focused;
  if (card.id === "why" || !focused.isConnected) card.focus({ preventScroll: true });
  const { top } = card.getBoundingClientRect();
  if (top < 0 || top > innerHeight * 0.6) card.scrollIntoView();
}

const jobLine = ({ job, ranks, hosts, step, epoch, progress_age_s: age }) =>
  `${job} · ${count(ranks, "rank")} on ${count(hosts, "host")} · ` +
  `${step ? `step ${number(step)} · ` : ""}epoch ${epoch}` +
  (age === null ? "" : ` · last ${step ? "step" : "move"} ${seconds(age)} ago`);

const quorumView = ({ has_quorum: ok, members, name }) => [
  el("span", { class: "dim" }, ok ? "quorum" : "NO QUORUM"),
  members.map((member) =>
    pill(`${member.name}${member.name === name ? " (this)" : ""}` +
      (member.state === "voting" ? "" : ` ${member.state.replace("_", " ")}`), member.state)),
];

const bannerView = ({ condition, headline, attention, suspects, notes }) => [
  el("h1", {}, headline, el("span", {}, attention.length ? "Act now:"
    : !["stalled", "unheard"].includes(condition) && "Nothing needs you now.")),
  attention.map((text) => el("p", { class: "act" }, prose(text))),
  suspects.map(({ hosts, because }) => el("p", {}, "Suspect, not blamed: ", hostLinks(hosts), `(${because})`)),
  notes.map((text) => el("p", { class: "dim" }, prose(text))),
];

const closeLink = () => el("a", { class: "close", href: address("host", "") }, "close");

const noHostView = (text) => [el("h2", {}, "No such host", closeLink()), el("p", {}, text)];

const whyView = ({ host, answer, mentions, logged, outside, unsearched, history }) => [
  el("h2", {}, host.host, pill(host.standing), host.state === "probation" && pill(host.state), el("span", { class: "dim" }, host.doing),
    closeLink()),
  el("p", {}, el("b", {}, answer)),
  host.against.map(({ kind, text, wall_ns: at }) =>
    el("p", {}, `Against it since ${time(at)}, ${kind.replace("_", " ")}: ${text}`)),
  host.diagnosis && diagnosisView(host.diagnosis),
  [outside ?? [], logged].flat().map(({ incidents, because, path, sample }) => [
    el("p", {}, incidents.map((one) => [incidentLink(one, {}, `Incident ${one}`), " "]), because),
    path.map((link) => el("p", { class: "dim" }, link)),
    el("p", { class: "log" }, sample),
  ]),
  mentions.map(({ incident, part, claim, because }) =>
    el("p", {}, incidentLink(incident, {}, `Incident ${incident}`), `, ${part}`, claim && pill(claim), `: ${because}`)),
  history.toReversed().map(({ wall_ns: at, text, actor }) =>
    el("p", {}, el("span", { class: "dim" }, `${time(at)} `), text, actor && `, by ${actor}`)),
  unsearched > 0 && el("p", { class: "dim" }, `For its errors in incident ${unsearched} or before, choose that incident.`),
];

const diagnosisView = ({ number: which, wall_ns: at, outcome, reason, results }) => [
  el("p", {}, `Diagnosis ${which}, at ${time(at)}`, pill(outcome), ` ${reason}`),
  el("ol", { class: "links" }, results.map(({ test, outcome: result, detail }) =>
    el("li", {}, el("span", { class: "kind" }, test.kind),
      el("span", {}, test.peer && `with ${test.peer}: `, result, detail && `, ${detail}`)))),
];

const older = (list, shown) =>
  shown.length >= rows[list] && el("button", { "data-more": list }, "Show older");

function incidentsView(incidents, shown) {
  const row = (one) =>
    incidentLink(one.number, { class: `row ${one.number === shown ? "chosen" : ""}`, "data-key": one.number },
      el("b", {}, `${one.number}. ${(one.switches.length ? one.switches : one.hosts).slice(0, 2).join(", ") || one.outcome}`),
      !one.hosts.length && one.leads.length > 0 && ` (lead: ${one.leads[0].host})`,
      one.switches.length ? ` (${one.hosts.length} hosts)` : one.hosts.length > 2 && ` +${one.hosts.length - 2}`, claimPill(one), statusPill(one),
      one.closed && pill(one.cleared_by ? "cleared" : one.closed),
      el("small", {}, time(one.wall_ns), one.cost.brief && ` · ${one.cost.brief} lost${one.cost.settled ? "" : " so far"}`));
  return [
    el("h2", {}, "Incidents", incidents.length > 0 && el("span", { class: "dim" }, `${number(incidents.at(-1).number)} in all`)),
    el("div", { class: "scroll" }, incidents.length ? incidents.toReversed().map(row) : "None.",
      older("incidents", incidents)),
  ];
}

const poolView = ({ spares, ready_spares: ready, aside, diagnosing, standby, standbys_left: left, standing_by: unseated, condition }) => [
  standby > 0 && condition !== "ended" && [
    el("h2", {}, "Standbys", el("span", { class: "dim" }, `${left} of ${standby} left`)),
    unseated.length > 0 && el("p", {}, `With no seat: replica ${unseated.join(", ")}`),
  ],
  el("h2", {}, "Spares", el("span", { class: "dim" }, `${ready.length} of ${spares.length} ready`)),
  el("p", {}, spares.length ? hostLinks(spares) : "None."),
  ready.length < spares.length && el("p", { class: "dim" }, "Not ready: ", hostLinks(spares.filter((host) => !ready.includes(host)))),
  diagnosing.length > 0 && el("p", {}, "Being tested: ", hostLinks(diagnosing)),
  el("h2", {}, "Out of the pool", el("span", { class: "dim" }, count(aside.length, "host"))),
  el("div", { class: "scroll" }, aside.map(({ host, standing, state, reason }) =>
    el("p", { title: reason }, hostLink(host), pill(standing), state === "diagnosing" && pill(state),
      el("small", { class: "line" }, reason)))),
];

const historyView = (history) => [
  el("h2", {}, "History"),
  history.toReversed().map(({ slot, wall_ns: at, text, actor, by }) =>
    el("p", { "data-key": slot }, el("small", { class: "line" }, `${time(at)} · ${actor || by}`), text)),
  older("history", history),
];

function onSubmit(id, handle) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle(event.target.elements[0].value.trim());
    event.target.reset();
  });
}

onSubmit("ask", (host) => (location.hash = address("host", host)));
onSubmit("login", (token) => {
  sessionStorage.setItem("token", encodeURIComponent(token));
  refresh();
});
addEventListener("click", ({ target }) => {
  // A link to what is chosen already changes no address.
  const again = target.closest?.("a[href]");
  if (again?.href === location.href) byId(again.matches(".host") ? "why" : "incident").scrollIntoView();
  if (!target.dataset?.more) return;
  rows[target.dataset.more] += MORE_ROWS;
  refresh();
});
addEventListener("keydown", ({ key }) => {
  if (key === "Escape" && route().has("host")) location.hash = address("host", "");
});
addEventListener("hashchange", refresh);
refresh();
