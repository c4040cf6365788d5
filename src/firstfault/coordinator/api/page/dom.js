// Builds elements from data. Strings only ever become text nodes, so a log line stays text.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    // The page's content security policy forbids style attributes, but not the style object.
    if (name === "style") Object.assign(element.style, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const el = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const byId = (id) => document.getElementById(id);

// Leaves an unchanged part alone, so that polling does not drop the reader's selection.
export function show(target, ...children) {
  const fresh = el("div", {}, children);
  if (fresh.innerHTML !== target.innerHTML) target.replaceChildren(...fresh.childNodes);
}

export const number = (value) => value.toLocaleString("en-US");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export function seconds(value) {
  if (value < 1) return `${Math.round(value * 1000)} ms`;
  return value < 120 ? `${value.toFixed(1)} s` : `${Math.round(value / 60)} min`;
}

export const time = (wallNs) =>
  `${new Date(wallNs / 1e6).toISOString().slice(5, 19).replace("T", " ")} UTC`;

export const pill = (text, kind = text) => el("span", { class: `pill ${kind}` }, text);

export const hostLink = (host) =>
  el("a", { class: "host", href: `#host=${encodeURIComponent(host)}` }, host);

export function hostLinks(hosts, limit = 8) {
  const more = hosts.length > limit && `and ${number(hosts.length - limit)} more`;
  return [hosts.slice(0, limit).map((host) => [hostLink(host), " "]), more];
}
