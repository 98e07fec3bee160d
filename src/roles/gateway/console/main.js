// Sign-in and the refresh loop.

import { callApi, fetchMetrics, getKey, setKey } from "./api.js";
import { loadDeclarations, submitChange, submitDeclaration } from "./attributes.js";
import { renderCluster, renderLogOutage } from "./cluster.js";
import { submitProduct } from "./product.js";
import { submitSearch } from "./search.js";
import { renderTraffic } from "./traffic.js";
import { createBadge, setContent } from "./view.js";

const REFRESH_INTERVAL_MS = 1000;

function changeKey(key) {
  setKey(key);
  document.querySelector("#sign-in").hidden = Boolean(key);
  document.querySelector("#sign-out").hidden = !key;
  document.querySelector("main").hidden = !key;
  setContent("health");
  setContent("summary");
  setContent("problems");
  if (key) loadDeclarations();
}

async function refreshPage() {
  if (!getKey()) return;
  const samples = fetchMetrics();
  try {
    await Promise.all([callApi("v1/status").then(renderCluster), samples.then(renderTraffic)]);
    setContent("connection-error");
  } catch (error) {
    setContent("connection-error", `Cannot load the cluster status. ${error.message}`);
    setContent("health", createBadge("unknown", "bad"));
    renderLogOutage(await samples.catch(() => []));
    if (error.status === 401 || error.status === 403) changeKey("");
  }
}

async function refreshPeriodically() {
  await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

document.querySelector("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  changeKey(event.target.elements.key.value.trim());
  event.target.reset();
  refreshPage();
});
document.querySelector("#sign-out").addEventListener("click", () => changeKey(""));
document.querySelector("#search").addEventListener("submit", submitSearch);
document.querySelector("#product").addEventListener("submit", submitProduct);
document.querySelector("#declaration").addEventListener("submit", submitDeclaration);
document.querySelector("#attribute-change").addEventListener("submit", submitChange);
changeKey(getKey() ?? "");
refreshPeriodically();
