// The product form: lists a product's images, and replaces them.

import { callApi, sendWrite } from "./api.js";
import { createBadge, createNote, createTable, formatCount, formatTime, setContent } from "./view.js";

// JavaScript would round an ID or version above 2^53 to another one.
function parseBody(text) {
  return JSON.parse(text, (name, value) => {
    const isExact = name.endsWith("_id") || name === "version";
    if (isExact && typeof value === "number" && !Number.isSafeInteger(value)) {
      throw new Error(`${name}: write ${name === "version" ? "a version" : "an ID"} of this size as a string`);
    }
    return value;
  });
}

function renderImages({ images, next_cursor: nextCursor }) {
  const table = createTable(images, {
    Image: (image) => image.image_id,
    Merchant: (image) => image.merchant_id,
    Category: (image) => String(image.category_id),
    Tier: (image) => createBadge(image.tier, image.tier),
    State: (image) => (image.listed ? "listed" : createBadge("delisted", "warning")),
    Uploaded: (image) => formatTime(image.uploaded_at),
  });
  setContent("product-summary", `${nextCursor ? "first " : ""}${formatCount(images.length, "image")}`);
  setContent("product-images", images.length ? table : createNote("The product has no images."));
}

let latestEvent;

export async function submitProduct(event) {
  event.preventDefault();
  const { product_id: productId, body } = Object.fromEntries(new FormData(event.target));
  const path = `v1/products/${encodeURIComponent(productId.trim())}/images`;
  const isReplacement = event.submitter.id === "replace-images";
  if (isReplacement && !confirm(`Delete the images of product ${productId} and upload these?`)) return;
  for (const id of ["product-error", "product-summary", "product-images"]) setContent(id);
  latestEvent = event;
  const showError = (message) =>
    setContent("product-error", (event === latestEvent ? "" : `Product ${productId}: `) + message);
  let writeOutcome;
  try {
    const saved = isReplacement ? await sendWrite(path, parseBody(body), "PUT") : { log_position: 0 };
    const isStale = saved.stale_ids?.length > 0;
    if (isStale) writeOutcome = "Nothing was replaced: the version is not above the stored one.";
    else if (isReplacement) writeOutcome = "The replacement is saved.";
    const reply = await callApi(`${path}?limit=1000&min_log_position=${saved.log_position}`);
    if (event === latestEvent) renderImages(reply);
    if (isStale) showError(writeOutcome);
  } catch (error) {
    showError(writeOutcome ? `${writeOutcome} Listing the images failed: ${error.message}` : error.message);
  }
}
