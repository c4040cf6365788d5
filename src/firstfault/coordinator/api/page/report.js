// What faults have cost: step times with each disturbance on them, and the totals.

import { address, count, el, hostLink, incidentLink, more, number, seconds, svg, time } from "./dom.js";

const WIDTH = 1000;
const HEIGHT = 70;
const MAX_ROWS = 5;
const LATE_HEARTBEAT_S = 2;
const PERIODS = { "": "all", 1: "hour", 24: "day", 168: "week" }; // by hours

export function reportView(report, hours) {
  const { goodput_brief: goodput, trained_s: trained, brief: lost, replica_steps_dropped: dropped } = report;
  const row = (label, note, { brief }) =>
    el("li", {}, label, el("span", { class: "dim" }, note), el("span", { class: "figure" }, brief));
  const rows = (all, each) => [all.slice(0, MAX_ROWS).map(each),
    all.length > MAX_ROWS && more(all.slice(MAX_ROWS).map(each), all.length - MAX_ROWS)];
  return [
    trained ? el("h2", {}, `Goodput ${goodput}`, el("span", { class: "dim" },
      `over ${seconds(trained)} of training: ${lost} lost, ` +
      `${count(dropped, "replica-step")} dropped`)) : el("h2", {}, "No job has trained in this period"),
    el("p", { class: "dim" }, "Period: ", Object.entries(PERIODS).map(([value, label]) =>
      [value === hours ? el("b", {}, label) : el("a", { href: address("hours", value) }, label), " "])),
    report.steps.length > 1 && timeline(report),
    report.causes.length > 0 && el("div", { class: "panels" },
      el("div", {}, el("h3", {}, "Lost time by cause"), el("ol", { class: "totals" },
        rows(report.causes, (one) =>
          row(el("span", {}, one.label), count(one.times, "time"), one)))),
      el("div", {}, el("h3", {}, "Hosts with incidents"), el("ol", { class: "totals" },
        rows(report.offenders, (one) =>
          row(hostLink(one.host), count(one.incidents.length, "incident"), one))))),
    report.slow.length > 0 && [el("h3", {}, "Slow hosts, and what each adds to a step"), el("ol", { class: "totals" },
      rows(report.slow, ({ host, ratio, delay_s: delay }) =>
        row(hostLink(host), `${ratio.toFixed(2)} times its twins`, { brief: seconds(delay) })))],
  ];
}

// Each step is a bar as wide and as tall as it was long, so a stall shows as a block.
function timeline({ steps: timed, disturbances, to_ns: to }) {
  // A rank that has restarted times only its own part of the step that the job stood still in.
  const steps = timed.map((one, index) => {
    const before = timed[index - 1] ?? one;
    const gap = (one.wall_ns - before.wall_ns) / 1e9 - one.took_s * Math.max(0, one.step - before.step - 1);
    return gap > one.took_s + LATE_HEARTBEAT_S ? { ...one, took_s: gap } : one;
  });
  const from = steps[0].wall_ns - steps[0].took_s * 1e9;
  const longest = Math.max(...steps.map((step) => step.took_s)) || 1;
  const share = (wallNs) => (wallNs - from) / (to - from);
  const bar = ({ step, wall_ns: at, took_s: took }, index) => {
    const left = WIDTH * share(index ? steps[index - 1].wall_ns : from);
    const height = Math.max(1, (HEIGHT * took) / longest);
    const width = Math.max(0.5, WIDTH * share(at) - left - 1);
    return svg("rect", { x: left, y: HEIGHT - height, width, height },
      svg("title", {}, `step ${number(step)}: ${seconds(took)}`));
  };
  const mark = ({ wall_ns: at, cause, incident, cost }) =>
    el("span", {
      class: incident ? "mark bad" : "mark wait",
      style: { left: `${100 * share(at)}%` },
      title: `${cause.replace("_", " ")} at ${time(at)}: ${cost.text}`,
    }, incident ? incidentLink(incident, {}, incident) : "");
  return [
    el("div", { class: "timeline" },
      svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img",
        "aria-label": "How long each of the latest steps took" }, steps.map(bar)),
      disturbances.filter((one) => one.wall_ns >= from).map(mark)),
    el("small", {}, `The latest ${count(steps.length, "step")}, since ${time(from)}; the longest took ${seconds(longest)}. ` +
      "A red line is an incident, and a yellow one a stall, slow host, sit-out or plan with no verdict."),
  ];
}
