// Element builders and formatters. Strings always become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

export const createBadge = (text, color) => createElement("span", `badge ${color}`, text);
export const createNote = (text) => createElement("span", "muted", text);

export function createMeter(fraction, color) {
  const fill = createElement("span", "");
  fill.style.width = `${100 * Math.min(Math.max(fraction || 0, 0), 1)}%`;
  return createElement("span", `meter ${color}`, fill);
}

// `columns` maps each heading to a function from a row to the content of its cell.
export function createTable(rows, columns) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", ...[cell].flat())));
  const getCells = (row) => Object.values(columns).map((getCell) => getCell(row));
  return createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", Object.keys(columns))),
    createElement("tbody", "", ...rows.map((row) => createRow("td", getCells(row)))),
  );
}

export const formatInteger = (value) => BigInt(value).toLocaleString("en");
export const formatCount = (count, noun, suffix = "s") => `${count} ${noun}${count === 1 ? "" : suffix}`;
export const formatTime = (time) => `${time.slice(0, 10)} ${time.slice(11, 16)}`;

export function formatNumber(value) {
  return value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatBytes(byteCount) {
  return byteCount < 1e9 ? `${Math.round(byteCount / 1e6)} MB` : `${(byteCount / 1e9).toFixed(1)} GB`;
}
