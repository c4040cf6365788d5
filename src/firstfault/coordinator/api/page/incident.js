// One incident: what broke, why we believe it, what was done, and what it cost.

import { count, el, hostLink, hostLinks, incidentLink, more, number, pill, prose, seconds, svg, time } from "./dom.js";

const MAX_FINDINGS = 6;
const MAX_LEADS = 5;
const MAX_STORM_KINDS = 6;
const MAX_SWAPS = 4;
const ROW_HEIGHT = 22;

const RELATIONS = {
  root: "the root",
  candidate: "a candidate",
  chain: "waits on the chain",
  waits: "waits, further down",
  later: "a later symptom",
  unrelated: "not a root",
};
// Only these are in the ledger, and so the same on every coordinator.
const STAGES = {
  notice: "noticing on the host",
  acknowledge: "syncing the evidence",
  decide: "the rules, or no quorum",
};

// What is shown by now, which a failed diagnosis can make more than the verdict claimed.
export const claimPill = ({ claim, broken }) => claim && pill(broken.length ? "fault" : claim);

export const statusPill = ({ provisional, status }) => pill(provisional ? "provisional" : status);

function leadsView(leads) {
  const lead = ({ host, why }) => el("p", { class: "verdict lead" }, "Lead, not blamed: ", hostLink(host), ` ${why}`);
  return [leads.slice(0, MAX_LEADS).map(lead),
    leads.length > MAX_LEADS && more(leads.slice(MAX_LEADS).map(lead), leads.length - MAX_LEADS)];
}

export function incidentView(detail, ordering) {
  const { incident, completed: verdict } = detail;
  const hidden = verdict.findings.length - MAX_FINDINGS;
  return [
    el("h2", {}, `Incident ${incident.number}`, pill(incident.outcome), claimPill(incident), statusPill(incident),
      incident.closed && pill(incident.cleared_by ? "cleared" : incident.closed),
      el("span", { class: "dim" }, time(incident.wall_ns))),
    el("p", { class: "verdict" }, verdict.summary),
    leadsView(incident.leads),
    incident.provisional && el("p", { id: "provisional" }, el("b", {}, "Provisional: "), hostLinks(incident.hosts),
      "may return, so nobody is paged and nothing restarts until the stall limit."),
    incident.shown && el("p", { id: "claim" }, el("b", {}, "What is shown: "), `${incident.shown}.`),
    incident.diagnosis && el("p", { id: "diagnosis" }, el("b", {}, "Diagnosis: "), `${incident.diagnosis}. `,
      [...new Set(incident.tested.map(({ stage }) => stage))].map((stage) => pill(stage))),
    verdict.refines && el("p", {}, "It refines ", incidentLink(verdict.refines, {}, `incident ${verdict.refines}`), "."),
    incident.supersedes.map((one) =>
      el("p", {}, "It came before the replacement of ", incidentLink(one, {}, `incident ${one}`), " had trained.")),
    incident.superseded_by && el("p", {}, "Its replacement had not trained when ",
      incidentLink(incident.superseded_by, {}, `incident ${incident.superseded_by}`), " restarted it again."),
    incident.closing && el("p", {}, `Closed as ${incident.closing}.`),
    detail.advice.map((text) => el("p", {}, el("b", {}, "To do: "), prose(text))),
    el("h3", {}, "Why we believe it"),
    verdict.findings.slice(0, MAX_FINDINGS).map((one) => finding(one, verdict.findings.length > 1, detail)),
    hidden > 0 && el("p", { class: "dim" }, `${count(hidden, "more finding")}: `,
      el("code", {}, `firstfault explain ${incident.number} --full`)),
    el("div", { class: "panels" },
      panel("order", "Clock order beside causal order", ordering && orders(ordering, incident.broken), cleared(verdict, detail.follow_up, ordering)),
      panel("plan", "What was done", plan(detail)),
      panel("storm", "The storm, by kind", storm(detail.storm), detail.logged && el("p", {}, `Errors: ${detail.logged}.`)),
      panel("spent", "What it cost", spent(detail))),
  ];
}

const panel = (id, title, ...children) => el("div", { id }, el("h3", {}, title), children);

function finding(one, several, { incident, follow_up: followUp, needed_by: neededBy }) {
  const line = (link) =>
    el("li", {}, el("span", { class: "kind" }, link.kind),
      el("span", { class: ["record", "stack"].includes(link.kind) ? "log" : "" }, link.text));
  return el("div", { class: "finding" },
    several && el("p", {}, el("b", {}, one.summary)),
    chain(one, (!several && followUp?.explained) || {}, several ? 0 : neededBy, incident.broken),
    el("ol", { class: "links" }, one.chain.map(line),
      one.check && line({ kind: "check", text: one.check })));
}

// The root, then a tree of who waits on whom, then everyone who waits in the end.
function chain({ hosts, outcome, rule, chain: links, waiting_ranks: waiting, symptoms }, explained, neededBy, broken) {
  const node = (kind, title, note) =>
    el("div", { class: `node ${kind}` }, el("b", {}, title), el("small", {}, note));
  const hop = (label, ...to) =>
    el("div", { class: "hop" }, el("div", { class: "arrow" }, el("small", {}, label)), to);
  const waits = links.filter((link) => link.kind === "waits");
  const parent = (link) =>
    waits.slice(0, waits.indexOf(link)).find((earlier) => earlier.rank === link.on_rank);
  const branches = (from) =>
    el("div", { class: "branches" }, waits.filter((link) => parent(link) === from).map((link) => {
      const { op, host, rank, on_host: on } = link;
      const via = from || hosts.includes(on) ? "" : `via ${on ?? "others"}: `;
      const note = `rank ${rank} waits${op ? ` in ${op[0].split("@")[0]}` : ""}`;
      return hop(via + (op ? `${op[2]} #${op[1]}` : "blocks"),
        node("waiter", hostLink(host), note), branches(link));
    }));
  const needs = neededBy > waiting || links.some((link) => link.kind === "needs");
  const crowd = Math.max(neededBy, waiting);
  const claim = hosts.length ? (hosts.every((host) => broken.includes(host)) ? "fault" : "origin") : "";
  const total = (counts) => counts.reduce((sum, [, each]) => sum + each, 0);
  const logged = total(Object.entries(symptoms));
  const stored = total(Object.entries(explained).filter(([kind]) => kind.startsWith("symptom/")));
  return el("div", { class: "chain" },
    node(`${outcome} ${claim}`, hosts.length ? hostLinks(hosts, 3) : "no host", `rule: ${rule}`),
    branches(undefined),
    crowd > 0 && hop("in all", node("crowd", `${count(crowd, "rank")} ${needs ? "need it" : "affected"}`,
      logged ? `${count(logged, "symptom")} in evidence` : "as far as is known")),
    stored > logged &&
      hop("then", node("crowd storm", count(stored, "symptom"), "counted after the verdict")));
}

function orders({ hosts, sightings }, broken) {
  if (hosts < 2) {
    return el("p", { class: "dim" }, "No two hosts logged an error, so there is nothing to order.");
  }
  const timed = sightings.filter((one) => one.clock_order !== null);
  timed.sort((a, b) => a.clock_order - b.clock_order);
  const tone = ({ relation, host }) => (relation === "root" && !broken.includes(host) ? "root origin" : relation);
  const entry = (one, before, after) =>
    el("li", { class: tone(one), title: one.text },
      el("span", { class: "dim place" }, before), hostLink(one.host), el("span", { class: "dim" }, after));
  const y = (row) => (row + 0.5) * ROW_HEIGHT;
  const thread = (one, row) => {
    const [from, to] = [y(row), y(sightings.indexOf(one))];
    return svg("path", { class: tone(one), d: `M0 ${from} C 35 ${from} 35 ${to} 70 ${to}` });
  };
  return el("div", { class: "orders" },
    el("small", {}, `First errors of ${count(hosts, "host")}, by clock`), el("span"),
    el("small", {}, "By cause"),
    el("ol", {}, timed.map((one) => entry(one, `#${number(one.clock_order)}`, `+${seconds(one.after_ms / 1000)}`))),
    svg("svg", { width: 70, height: sightings.length * ROW_HEIGHT }, timed.map(thread)),
    el("ol", {}, sightings.map((one) =>
      entry(one, "", RELATIONS[one.relation] + (one.clock_order === null ? ", logged nothing" : "")))));
}

// An error that was stored late can be earlier than any that the verdict saw.
const isOvertaken = ({ host, suspected_as: as }, ordering) =>
  as === "earliest" && ordering?.sightings.some((one) => one.clock_order === 1 && one.host !== host);

// The storm is counted in full only once it has passed. Until then the ordering has a running count.
function cleared(verdict, followedUp, ordering) {
  const running = followedUp ? [] : ordering?.cleared ?? [];
  const older = verdict.cleared.filter((one) => !running.some((each) => each.suspected_as === one.suspected_as));
  const when = (one) => (followedUp ? "" : running.includes(one) ? " so far" : " before the verdict");
  return [...running, ...older].filter((one) => !isOvertaken(one, ordering)).map((one) =>
    el("p", { class: "cleared" }, hostLink(one.host), ` was the ${one.suspected_as.replace("_", " ")}${when(one)}: ${one.because}`));
}

function plan({ incident, plan: done, would_plan: would, swaps, milestones, replacing }) {
  const reason = (done ?? would)?.reason ?? incident.summary;
  const phases = Object.values(replacing);
  const ready = phases.filter((phase) => phase !== "loading" && phase !== "down").length;
  const holder = (host) => (host ? hostLink(host) : "nobody");
  const swap = ({ place, left, came }) =>
    el("p", { class: "swap" }, `Place ${place}: `, holder(left),
      left && left === came ? " returned to it" : [" left, ", holder(came), " came"]);
  const step = ({ name, after_s: after }) =>
    el("li", { class: after === null ? "" : "reached" }, name,
      el("small", {}, after === null ? "pending" : `+${seconds(after)}`));
  return [
    el("p", {}, el("b", {}, incident.action[0].toUpperCase() + incident.action.slice(1))),
    reason !== incident.summary && el("p", { class: "dim" }, reason),
    swaps.slice(0, MAX_SWAPS).map(swap),
    swaps.length > MAX_SWAPS && more(swaps.slice(MAX_SWAPS).map(swap), swaps.length - MAX_SWAPS),
    milestones.length > 1 && el("ol", { class: "steps" }, milestones.map(step)),
    ready < phases.length && el("p", {}, `${ready} of ${count(phases.length, "host")} caught up`),
  ];
}

function bars(entries, spell) {
  const most = Math.max(...entries.map(([, value]) => value)) || 1;
  const bar = ([label, value, kind = ""]) => [
    el("span", { title: label }, label),
    el("span", {}, el("i", { class: kind, style: { width: `${(100 * value) / most}%` } })),
    el("span", { class: "figure" }, spell(value)),
  ];
  return el("div", { class: "bars" }, entries.map(bar));
}

function spent({ incident, spent_s: stages, sat_out_s: satOut, sat_out_because: because }) {
  const entries = Object.keys(STAGES).filter((stage) => stage in stages).map((stage) => [STAGES[stage], stages[stage]]);
  return [
    el("p", { id: "cost" }, el("b", {}, incident.cost.text)),
    satOut !== null &&
      el("p", { class: "dim" }, `Its replica sat out ${seconds(satOut)} before the verdict (${because}), and the others trained on.`),
    entries.length > 0 && [el("p", { class: "dim" }, "How long the verdict took:"), bars(entries, seconds)],
  ];
}

function storm(kinds) {
  const ranked = Object.entries(kinds).sort((a, b) => b[1] - a[1]);
  if (!ranked.length) return el("p", { class: "dim" }, "No event of its epoch is stored here.");
  // The one record that matters is the rarest, so it is kept among the common ones.
  const shown = ranked.filter(([kind], place) => place < MAX_STORM_KINDS || kind.startsWith("hardware/"));
  const total = ranked.reduce((sum, [, value]) => sum + value, 0);
  return [
    bars(shown.map(([kind, value]) => [kind, value, kind.split("/")[0]]), number),
    el("p", { class: "dim" }, `${count(total, "event")} of ${count(ranked.length, "kind")} in its epoch`),
  ];
}
