// The job as a grid: a column for each replica, and a cell for each of its hosts. Columns wrap
// into bands. It is one canvas, because 16,384 elements would not redraw smoothly.

import { address, byId, el, number, show } from "./dom.js";

const MIN_CELL = 4;
const MAX_CELL_WIDTH = 160;
const MAX_CELL_HEIGHT = 26;
const BAND_HEIGHT = 140;
const LABEL_WIDTH = 52;
const LABEL_HEIGHT = 16;

// What a host is doing -> the style sheet's colour for it.
const COLOURS = {
  training: "ok",
  stalled: "wait",
  waiting: "wait",
  suspected: "root-only",
  origin: "root-only",
  blamed: "bad",
  down: "bad",
  unheard: "silent",
  loading: "heal",
  ready: "heal",
  healing: "heal",
  "swapped in": "swapped",
};

const ARROWS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

export class Grid {
  constructor(canvas) {
    this.canvas = canvas;
    this.layout = { begun: -1, places: [], stages: [], hosts: [] };
    canvas.addEventListener("mousemove", (event) => this.hover(event));
    canvas.addEventListener("mouseleave", () => (byId("tip").hidden = true));
    canvas.addEventListener("click", (event) => this.open(this.cellAt(event)));
    canvas.addEventListener("keydown", (event) => this.press(event));
    for (const name of ["focus", "blur"]) canvas.addEventListener(name, () => this.draw());
    this.cursor = { replica: 0, row: 0 };
    addEventListener("resize", () => this.draw());
  }

  open(cell) {
    if (cell?.host) location.hash = address("host", cell.host);
  }

  press(event) {
    const { replica, row } = this.cursor;
    if (event.key === "Enter") this.open(this.cell(replica, row));
    if (!ARROWS[event.key]) return;
    event.preventDefault();
    const [across, down] = ARROWS[event.key];
    this.cursor = this.cell(replica + across, row + down) ?? this.cursor;
    this.draw();
  }

  update(layout, grid, status) {
    this.layout = layout;
    this.moved = grid.moved;
    this.running = !["waiting", "ended"].includes(status.condition);
    this.moving = status.training > 0;
    this.healing = new Set(status.healing);
    this.parked = new Set(status.parked);
    this.marks = new Map();
    for (const [what, hosts] of Object.entries(grid.marks)) {
      for (const host of hosts) this.marks.set(host, what);
    }
    this.draw();
  }

  cell(replica, row) {
    const place = this.layout.places[replica]?.[row];
    if (place === undefined) return null;
    const host = this.moved[place] ?? this.layout.hosts[place];
    const usual = place in this.moved ? "swapped in" : "training";
    let doing = this.marks.get(host) ?? (this.moving ? usual : "waiting");
    if (this.healing.has(replica) && !this.marks.has(host)) doing = "healing";
    if (this.parked.has(replica)) doing = "parked";
    return { replica, row, host, doing: this.running ? doing : "idle" };
  }

  measure() {
    const replicas = this.layout.places.length;
    const rows = Math.max(...this.layout.places.map((places) => places.length));
    const room = Math.max(MIN_CELL, this.canvas.clientWidth - LABEL_WIDTH);
    const bands = Math.ceil(replicas / Math.floor(room / MIN_CELL));
    const columns = Math.ceil(replicas / bands);
    const width = Math.min(MAX_CELL_WIDTH, room / columns);
    const fitting = Math.floor(BAND_HEIGHT / rows / Math.min(bands, 2));
    const height = Math.max(MIN_CELL, Math.min(MAX_CELL_HEIGHT, fitting));
    return { rows, bands, columns, width, height, band: LABEL_HEIGHT + rows * height + 4 };
  }

  draw() {
    byId("live").hidden = !this.layout.places.length;
    if (byId("live").hidden) return;
    const size = (this.size = this.measure());
    const { canvas } = this;
    canvas.style.height = `${size.bands * size.band}px`;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = size.bands * size.band * devicePixelRatio;
    const pen = canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "11px system-ui, sans-serif";
    pen.textBaseline = "middle";
    const style = getComputedStyle(canvas);
    const colour = (name) => style.getPropertyValue(`--${name}`);
    const groups = this.groups();
    for (const [doing, cells] of groups) this.paint(pen, cells, colour, COLOURS[doing] ?? "idle");
    this.ring(pen, groups, colour("ink"));
    this.point(pen, groups, colour("ink"));
    this.label(pen, colour("dim"));
    const key = ([doing, cells]) =>
      el("span", { class: `key ${COLOURS[doing] ?? "idle"}` }, `${number(cells.length)} ${doing}`);
    show(byId("legend"), [...groups].map(key));
  }

  groups() {
    const { columns, width, height, band } = this.size;
    const groups = new Map();
    this.layout.places.forEach((places, replica) => {
      places.forEach((_, row) => {
        const cell = this.cell(replica, row);
        cell.x = LABEL_WIDTH + (replica % columns) * width;
        cell.y = Math.floor(replica / columns) * band + LABEL_HEIGHT + row * height;
        if (!groups.has(cell.doing)) groups.set(cell.doing, []);
        groups.get(cell.doing).push(cell);
      });
    });
    return groups;
  }

  paint(pen, cells, colour, name) {
    const { width, height } = this.size;
    const gap = width > 20 ? 2 : 1;
    pen.fillStyle = colour(name);
    pen.globalAlpha = name === "wait" && width <= 20 ? 0.55 : 1; // victims must not hide the root
    for (const { x, y } of cells) {
      pen.fillRect(Math.round(x), y, Math.round(x + width) - Math.round(x) - gap, height - gap);
    }
    pen.globalAlpha = 1;
    if (width < 56 || height < 16) return;
    pen.fillStyle = colour("card");
    for (const { x, y, host } of cells) pen.fillText(host, x + 6, y + height / 2, width - 12);
  }

  // One red cell among thousands is easy to miss.
  ring(pen, groups, colour) {
    const { width, height } = this.size;
    if (width > 20) return;
    pen.strokeStyle = colour;
    pen.lineWidth = 2;
    const cells = ["suspected", "origin", "blamed"].flatMap((doing) => groups.get(doing) ?? []);
    for (const { x, y } of cells.slice(0, 64)) pen.strokeRect(x - 5, y - 5, width + 9, height + 9);
  }

  // The keyboard's cell.
  point(pen, groups, colour) {
    const { replica, row } = this.cursor;
    const cell = this.canvas.matches(":focus-visible") &&
      [...groups.values()].flat().find((one) => one.replica === replica && one.row === row);
    show(byId("pointed"), cell && this.describe(cell));
    if (!cell) return;
    pen.strokeStyle = colour;
    pen.lineWidth = 2;
    pen.strokeRect(cell.x - 1, cell.y - 1, this.size.width + 1, this.size.height + 1);
  }

  describe({ host, doing, replica, row }) {
    return `${host || "vacant"}: ${doing} (replica ${replica}, stage ${this.layout.stages[row] ?? "?"})`;
  }

  label(pen, colour) {
    const { rows, bands, columns, width, height, band } = this.size;
    const every = (cell, room) => 2 ** Math.max(0, Math.ceil(Math.log2(room / cell)));
    pen.fillStyle = colour;
    for (let index = 0; index < bands; index++) {
      const top = index * band;
      pen.fillText("replica", 0, top + LABEL_HEIGHT / 2);
      for (let row = 0; row < rows; row += every(height, 14)) {
        const y = top + LABEL_HEIGHT + row * height + Math.max(height, 11) / 2;
        pen.fillText(`stage ${this.layout.stages[row] ?? ""}`, 0, y, LABEL_WIDTH - 4);
      }
      const last = Math.min(columns, this.layout.places.length - index * columns);
      for (let column = 0; column < last; column += every(width, 44)) {
        pen.fillText(index * columns + column, LABEL_WIDTH + column * width, top + LABEL_HEIGHT / 2);
      }
    }
  }

  cellAt({ offsetX, offsetY }) {
    const { columns, width, height, band } = this.size;
    const column = Math.floor((offsetX - LABEL_WIDTH) / width);
    if (column < 0 || column >= columns) return null;
    const row = Math.floor(((offsetY % band) - LABEL_HEIGHT) / height);
    return this.cell(Math.floor(offsetY / band) * columns + column, row);
  }

  hover(event) {
    const tip = byId("tip");
    const cell = this.cellAt(event);
    tip.hidden = !cell;
    if (!cell) return;
    tip.textContent = this.describe(cell);
    tip.style.left = `${event.clientX + 12}px`;
    tip.style.top = `${event.clientY + 14}px`;
  }
}
