// Requests to the gateway that served the page.

const TIMEOUT_MS = 5000;

export const getKey = () => sessionStorage.getItem("key");
export const setKey = (key) => sessionStorage.setItem("key", key);

// A thrown Error has `status` if the gateway answered.
export async function callApi(path, body, method = body ? "POST" : "GET", headers = {}) {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${getKey()}`, "Content-Type": "application/json", ...headers },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  const error = new Error(`${reply.error.code}: ${reply.error.message}`);
  throw Object.assign(error, { status: response.status });
}

// The latest write and its Idempotency-Key, until it has succeeded.
let pendingWrite;

// Sending a write again after a failure is its retry, as is the browser's own repeat of it.
export async function sendWrite(path, body, method) {
  const request = JSON.stringify([path, body, method]);
  if (pendingWrite?.request !== request) {
    pendingWrite = { request, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }
  const write = pendingWrite;
  const reply = await callApi(path, body, method, { "Idempotency-Key": write.key });
  if (pendingWrite === write) pendingWrite = undefined;
  return reply;
}

export async function fetchMetrics() {
  const response = await fetch("metrics", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const lines = (await response.text()).matchAll(/^kestrel_(\w+)(\{.*\})? (\S+)$/gm);
  return Array.from(lines, ([, name, labels, value]) => ({ name, labels, value: Number(value) }));
}
