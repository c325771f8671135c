// The node's HTTP interface. The console has no other way in than any client has.

const TOKEN = "apiary-token";
const PATIENCE_MS = 60_000;
const RETRY_PAUSE_MS = 1000;

export class Refusal extends Error {
  constructor(status, message, code) {
    super(message);
    this.code = code;
    this.status = status;
  }
}

export const token = () => sessionStorage.getItem(TOKEN) ?? localStorage.getItem(TOKEN);

export function keepToken(secret, forGood) {
  forgetToken();
  (forGood ? localStorage : sessionStorage).setItem(TOKEN, secret);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN);
  localStorage.removeItem(TOKEN);
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export function freshId() {
  const words = crypto.getRandomValues(new Uint32Array(4));
  return ["console", ...Array.from(words, (word) => word.toString(16))].join("-");
}

export async function call(path, options = {}) {
  const headers = { ...options.headers, ...(token() && { Authorization: `Bearer ${token()}` }) };
  const response = await fetch(`v1/${path}`, { ...options, headers, cache: "no-store" });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  const message = body?.error?.message ?? `${response.status} ${response.statusText}`.trim();
  const refusal = new Refusal(response.status, message, body?.error?.code);
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthenticated", { detail: refusal }));
  throw refusal;
}

export const get = async (path) => (await call(path)).json();

const queryPath = (id) => `queries/${encodeURIComponent(id)}`;

export const progress = (id) => get(queryPath(id));

export const cancel = async (id, signal) => (await call(queryPath(id), { method: "DELETE", signal })).json();

/** Whether the node or the way to it was busy or away, so that another try may do better. */
const mayPass = (error) => !(error instanceof Refusal) || [408, 429, 502, 503, 504].includes(error.status);

/** Whether the request that ended so may have been applied. */
export const isInDoubt = (error) => mayPass(error) || error.status >= 500 || Boolean(error.followsDoubt);

/** Whether a node has judged the request by its id, so that no earlier try has been applied either. */
export const isVerdict = (error) => !isInDoubt(error) && Boolean(error.code) && ![401, 403].includes(error.status);

/** Sends a request that is safe to repeat, again and again for as long as that may help. */
export async function patiently(path, request, onRetry) {
  let giveUpAt;
  for (;;) {
    try {
      return await call(path, request);
    } catch (error) {
      error.followsDoubt = giveUpAt !== undefined && !isVerdict(error);
      giveUpAt ??= performance.now() + PATIENCE_MS;
      if (request.signal?.aborted || !mayPass(error) || performance.now() > giveUpAt) throw error;
      onRetry?.(explain(error));
      await sleep(RETRY_PAUSE_MS);
    }
  }
}

export const insist = async (path, request) => (await patiently(path, request)).json();

/**
 * The whole answer to a statement, as CSV. It is sent under an id, so that it is never applied twice.
 * `onPart` is given all that has arrived, each time that more has.
 */
export async function sql(text, { id = freshId(), signal, onRetry, onPart } = {}) {
  const body = JSON.stringify({ sql: text, query_id: id });
  const response = await patiently("sql", { method: "POST", headers: { Accept: "text/csv" }, body, signal }, onRetry);
  const [reader, parts] = [response.body.getReader(), []];
  try {
    for (let part; !(part = await reader.read()).done; ) {
      parts.push(new Blob([part.value])); // A browser can keep a blob on its disk.
      await onPart?.(parts);
    }
    // A proxy can make a cut answer end like a whole one, but only that ends its last line.
    if (parts.length && (await parts.at(-1).slice(-1).text()) !== "\n") throw new Error("it is cut");
  } catch (error) {
    if (signal?.aborted) throw error;
    const { state, failure } = await progress(id).catch(() => ({}));
    if (state === "cancelled") throw new Refusal(409, "it was cancelled", state);
    throw new Error(`The answer broke off midway, so none of it is shown${failure ? `: ${failure}` : "."}`);
  }
  const [versions, notice] = ["Apiary-Versions", "Apiary-Notice"].map((name) => response.headers.get(name));
  return { csv: new Blob(parts, { type: "text/csv" }), versions, notice };
}

/** A browser says little of a connection that failed. */
export const explain = (error) =>
  error instanceof TypeError ? "this node cannot be reached, but any other will do" : error.message;
