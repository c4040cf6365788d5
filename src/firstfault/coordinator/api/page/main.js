// Polls the coordinator that served the page, and shows its answers. The page changes nothing:
// actions are for the command line, which asks before it does harm.

import { byId, count, el, hostLink, hostLinks, number, pill, show, time } from "./dom.js";
import { Grid } from "./grid.js";
import { incidentView } from "./incident.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const MAX_INCIDENTS = 30;
const MAX_HISTORY = 14;

const grid = new Grid(byId("grid"));
const orderings = new Map();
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
  return answer.json();
}

// A link to a host or an incident that does not exist is worth a sentence, not an outage.
async function section(path, view) {
  try {
    return view(await get(path));
  } catch (error) {
    if (error.status !== 404 && error.status !== 400) throw error;
    return el("p", {}, error.message);
  }
}

// The two orders take a search of the store, so the rest of the page never waits for them.
async function order(incident) {
  if (searching) return;
  searching = true;
  try {
    const first = !orderings.has(incident);
    let found;
    do found = await get(`incidents/${incident}/ordering`);
    while (found.more);
    orderings.set(incident, found);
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
    const answers = await load(new URLSearchParams(location.hash.slice(1)));
    if (mine === round) render(answers);
  } catch (error) {
    if (mine === round) fail(error);
  }
  if (mine === round && byId("login").hidden) timer = setTimeout(refresh, POLL_MS);
}

async function load(route) {
  const [status, cells, incidents, history] = await Promise.all(
    ["status", "grid", `incidents?last=${MAX_INCIDENTS}`, `history?last=${MAX_HISTORY}`].map(get),
  );
  const chosen = Number(route.get("incident")) || status.incidents;
  const host = route.get("host");
  if (chosen) order(chosen);
  const [layout, incident, why] = await Promise.all([
    cells.begun === grid.layout.begun ? grid.layout : get("layout"),
    chosen && section(`incidents/${chosen}`, (detail) => incidentView(detail, orderings.get(chosen))),
    host && section(`hosts/${encodeURIComponent(host)}`, whyView),
  ]);
  return { status, cells, incidents, history, layout, chosen, incident, why };
}

function fail(error) {
  const locked = error.status === 401;
  byId("login").hidden = !locked;
  byId("offline").hidden = locked && !sessionStorage.getItem("token");
  byId("offline").textContent = locked
    ? "That token was refused."
    : `This coordinator does not answer (${error.message}), so what follows is old. ` +
      "Any other coordinator serves the same page.";
  document.body.classList.add("old");
}

function render({ status, cells, incidents, history, layout, chosen, incident, why }) {
  document.body.classList.remove("old");
  byId("offline").hidden = byId("login").hidden = true;
  byId("app").hidden = false;
  byId("why").hidden = !why;
  document.title = `${status.attention.length ? "ACT NOW" : status.condition} - firstfault`;
  show(byId("job"), status.job && jobLine(status));
  show(byId("quorum"), quorumView(status.quorum));
  byId("banner").className = status.attention.length ? "urgent" : status.condition;
  show(byId("banner"), bannerView(status));
  show(byId("why"), why);
  show(byId("incident"), incident || el("p", { class: "dim" }, "There has been no incident."));
  show(byId("incidents"), incidentsView(incidents, chosen));
  show(byId("pool"), poolView(status));
  show(byId("history"), historyView(history));
  grid.update(layout, cells, status);
}

const jobLine = ({ job, ranks, hosts, step, epoch }) =>
  `${job} · ${count(ranks, "rank")} on ${count(hosts, "host")} · ` +
  `${step ? `step ${number(step)} · ` : ""}epoch ${epoch}`;

const quorumView = ({ has_quorum: ok, members, name }) => [
  el("span", { class: "dim" }, ok ? "quorum" : "NO QUORUM"),
  members.map((member) =>
    pill(`${member.name}${member.name === name ? " (this)" : ""}` +
      (member.state === "voting" ? "" : ` ${member.state.replace("_", " ")}`), member.state)),
];

// The server marks commands with backticks.
const prose = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", {}, part) : part));

const bannerView = ({ condition, headline, attention, suspects, notes }) => [
  el("h1", {}, headline, el("span", {}, attention.length ? "Act now:"
    : !["stalled", "unheard"].includes(condition) && "Nothing needs you now.")),
  attention.map((text) => el("p", { class: "act" }, prose(text))),
  suspects.map(({ hosts, because }) => el("p", {}, "Suspect, not blamed: ", hostLinks(hosts), because)),
  notes.map((text) => el("p", { class: "dim" }, prose(text))),
];

const whyView = ({ host, answer, mentions }) => [
  el("h2", {}, host.host, pill(host.standing), el("span", { class: "dim" }, host.doing),
    el("a", { class: "close", href: "#" }, "close")),
  el("p", {}, el("b", {}, answer)),
  mentions.map(({ incident, part, because }) =>
    el("p", {}, el("a", { href: `#incident=${incident}` }, `Incident ${incident}`), `, ${part}: ${because}`)),
];

function incidentsView(incidents, chosen) {
  const row = (one) =>
    el("a", { class: `row ${one.number === chosen ? "chosen" : ""}`, href: `#incident=${one.number}` },
      el("b", {}, `${one.number}. ${one.hosts.slice(0, 2).join(", ") || one.outcome}`),
      one.hosts.length > 2 && ` +${one.hosts.length - 2}`, pill(one.status),
      one.closed && pill(one.cleared_by ? "cleared" : one.closed),
      el("small", {}, time(one.wall_ns)));
  return [
    el("h2", {}, "Incidents"),
    el("div", { class: "scroll" }, incidents.length ? incidents.toReversed().map(row) : "None."),
  ];
}

const poolView = ({ spares, ready_spares: ready, aside }) => [
  el("h2", {}, "Spares", el("span", { class: "dim" }, `${ready.length} of ${spares.length} ready`)),
  el("p", {}, spares.length ? hostLinks(spares) : "None."),
  el("h2", {}, "Quarantine", el("span", { class: "dim" }, count(aside.length, "host"))),
  el("div", { class: "scroll" }, aside.map(({ host, standing, reason }) =>
    el("p", { title: reason }, hostLink(host), pill(standing), el("small", { class: "line" }, reason)))),
];

const historyView = (history) => [
  el("h2", {}, "History"),
  history.toReversed().map(({ wall_ns: at, text, actor, by }) =>
    el("p", {}, el("small", { class: "line" }, `${time(at)} · ${actor || by}`), text)),
];

function onSubmit(id, handle) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle(event.target.elements[0].value.trim());
    event.target.reset();
  });
}

onSubmit("ask", (host) => (location.hash = `host=${encodeURIComponent(host)}`));
onSubmit("login", (token) => {
  sessionStorage.setItem("token", encodeURIComponent(token));
  refresh();
});
addEventListener("hashchange", refresh);
refresh();
