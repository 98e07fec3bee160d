// Requests to the gateway that served the page.

const TIMEOUT_MS = 5000;

export const getKey = () => sessionStorage.getItem("key");
export const setKey = (key) => sessionStorage.setItem("key", key);

// A thrown Error has `status` if the gateway answered.
export async function callApi(path, body, method = body ? "POST" : "GET") {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${getKey()}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  const error = new Error(`${reply.error.code}: ${reply.error.message}`);
  throw Object.assign(error, { status: response.status });
}

export async function fetchMetrics() {
  const response = await fetch("metrics", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const lines = (await response.text()).matchAll(/^kestrel_(\w+)(\{.*\})? (\S+)$/gm);
  return Array.from(lines, ([, name, labels, value]) => ({ name, labels, value: Number(value) }));
}
