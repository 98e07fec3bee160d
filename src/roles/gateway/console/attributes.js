// The attribute forms: declare an attribute, and change the values of a product or merchant.

import { callApi, sendWrite } from "./api.js";
import { createNote, createTable, formatCount, setContent } from "./view.js";

const DECLARATIONS_PATH = "v1/admin/attributes";

// Returns undefined for an empty field.
export function parseJsonField(label, text) {
  try {
    return text.trim() === "" ? undefined : JSON.parse(text);
  } catch (error) {
    throw new Error(`${label}: invalid JSON: ${error.message}`);
  }
}

// JSON shows where a tag ends, whatever characters it has.
export function formatValues(values) {
  return Object.entries(values).map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(", ");
}

async function showOutcome(getOutcome) {
  for (const id of ["attribute-error", "attribute-outcome"]) setContent(id);
  try {
    setContent("attribute-outcome", await getOutcome());
  } catch (error) {
    setContent("attribute-error", error.message);
  }
}

async function renderDeclarations() {
  const { attributes } = await callApi(DECLARATIONS_PATH);
  const table = createTable(attributes, {
    "Name in a filter": ({ name, target }) => (target === "merchant" ? `merchant.${name}` : name),
    Type: ({ type }) => type,
    Target: ({ target }) => target,
  });
  setContent("attribute-count", formatCount(attributes.length, "declaration"));
  setContent("declarations", attributes.length ? table : createNote("No attribute is declared."));
}

export function loadDeclarations() {
  return showOutcome(() => renderDeclarations().then(() => ""));
}

export function submitDeclaration(event) {
  event.preventDefault();
  const { name, type, target } = Object.fromEntries(new FormData(event.target));
  if (!confirm(`Declare ${name} (${type}, of ${target}s)? A declaration is permanent.`)) return;
  showOutcome(async () => {
    await sendWrite(DECLARATIONS_PATH, { name: name.trim(), type, target });
    await renderDeclarations();
    return `${name} is declared.`;
  });
}

export function submitChange(event) {
  event.preventDefault();
  const { target, id, set, unset } = Object.fromEntries(new FormData(event.target));
  showOutcome(async () => {
    const change = {
      [`${target}_id`]: id.trim(),
      set: parseJsonField("Set", set),
      unset: unset.match(/[^\s,]+/g) ?? undefined,
    };
    const saved = await sendWrite(`v1/${target}s/attributes`, { changes: [change] });
    return `The change of ${target} ${id} is saved at position ${saved.log_position}.`;
  });
}
