// A line plot of the last two minutes.

import { createCard, createElement, setAttributes } from "./dom.js";

const WINDOW_MS = 120_000;
const MAX_SAMPLE_GAP_MS = 4000;
const AREA = { left: 58, right: 356, top: 10, bottom: 160 };

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  element.textContent = text;
  return setAttributes(element, attributes);
}

export class TimePlot {
  /** @type {{time: number, values: Map<string, number | undefined>}[]} */
  samples = [];

  /**
   * @param {string} title
   * @param {(value: number) => string} formatValue
   */
  constructor(title, formatValue) {
    this.title = title;
    this.formatValue = formatValue;
  }

  /**
   * Returns the updated plot.
   * @param {[string, number | undefined][]} values One value for each series; `undefined` leaves a gap.
   */
  appendSample(values) {
    const now = Date.now();
    this.samples = this.samples.filter(({ time }) => now - time < WINDOW_MS);
    this.samples.push({ time: now, values: new Map(values) });
    const largest = Math.max(
      1,
      ...this.samples.flatMap((sample) => [...sample.values.values()].map((value) => value ?? 0)),
    );
    const magnitude = 10 ** Math.floor(Math.log10(largest));
    const maximum = Math.ceil(largest / magnitude) * magnitude;
    /** @type {(value: number) => number} */
    const scaleValue = (value) => AREA.bottom - (value / maximum) * (AREA.bottom - AREA.top);

    const svg = createSvgElement("svg", {
      viewBox: "0 0 360 182",
      role: "img",
      "aria-label": this.title,
    });
    for (const value of [0, maximum / 2, maximum]) {
      const y = scaleValue(value);
      svg.append(
        createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: y, y2: y }),
        createSvgElement(
          "text",
          { x: AREA.left - 6, y: y + 4, "text-anchor": "end" },
          this.formatValue(value),
        ),
      );
    }
    svg.append(
      createSvgElement("text", { x: AREA.left, y: 177 }, "2 min ago"),
      createSvgElement("text", { x: AREA.right, y: 177, "text-anchor": "end" }, "now"),
    );
    const legend = values.map(([name], index) => {
      let path = "";
      let previousTime = 0;
      for (const sample of this.samples) {
        const value = sample.values.get(name);
        if (value === undefined) continue;
        const x = AREA.right - ((now - sample.time) / WINDOW_MS) * (AREA.right - AREA.left);
        path += `${sample.time - previousTime > MAX_SAMPLE_GAP_MS ? "M" : "L"}${x},${scaleValue(value)}h0`;
        previousTime = sample.time;
      }
      svg.append(createSvgElement("path", { d: path, class: `series-${index % 5}` }));
      return createElement("span", "legend", createElement("span", `series-${index % 5}`), name);
    });
    return createCard(this.title, svg, ...legend);
  }
}
