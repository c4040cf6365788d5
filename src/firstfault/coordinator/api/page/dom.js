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

// Changes only what differs, so that polling keeps the reader's focus, selection and scrolling.
export function show(target, ...children) {
  morph(target, el("div", {}, children));
}

function morph(old, fresh) {
  const wanted = [...fresh.childNodes];
  const keys = new Set(wanted.map(keyOf));
  wanted.forEach((node, index) => {
    while (old.childNodes[index] && !keys.has(keyOf(old.childNodes[index]))) old.childNodes[index].remove();
    const present = old.childNodes[index];
    if (!present || keyOf(present) !== keyOf(node)) old.insertBefore(node, present ?? null);
    else if (!present.isEqualNode(node)) update(present, node);
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

// A row of a list that grows at the top has a key, so that it stays the same element.
const keyOf = (node) => node.dataset?.key ?? node.nodeName;

function update(old, fresh) {
  if (fresh.nodeType === Node.TEXT_NODE) {
    old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name) && name !== "open") old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = fresh.style.cssText;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  morph(old, fresh);
}

export const number = (value) => value.toLocaleString("en-US");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export function seconds(value) {
  if (value < 1) return `${Math.round(value * 1000)} ms`;
  if (value < 120) return `${value.toFixed(1)} s`;
  return value < 7200 ? `${Math.round(value / 60)} min` : `${(value / 3600).toFixed(1)} h`;
}

export const time = (wallNs) =>
  `${new Date(wallNs / 1e6).toISOString().slice(0, 19).replace("T", " ")} UTC`;

// The server marks commands with backticks.
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", {}, part) : part));

export const pill = (text, kind = text) => el("span", { class: `pill ${kind}` }, text);

export const route = () => new URLSearchParams(location.hash.slice(1));

// The address that changes one choice and keeps the other. An empty value removes it.
export function address(name, value) {
  const choices = route();
  if (value) choices.set(name, value);
  else choices.delete(name);
  return `#${choices}`;
}

export const hostLink = (host) => el("a", { class: "host", href: address("host", host) }, host);

export const incidentLink = (incident, attributes, ...children) =>
  el("a", { href: address("incident", incident), ...attributes }, children);

export function hostLinks(hosts, limit = 8) {
  const links = (some) => some.map((host) => [hostLink(host), " "]);
  return [links(hosts.slice(0, limit)), hosts.length > limit && more(links(hosts.slice(limit)), hosts.length - limit)];
}

export const more = (children, hidden) =>
  el("details", {}, el("summary", {}, `and ${number(hidden)} more`), children);
