// Requests to the node that served the page, with the key that this tab remembers.

const KEY_ITEM = "snapdex-key";
const TIMEOUT_MS = 30_000;

export class HttpError extends Error {
  /**
   * @param {number} status
   * @param {string} reason
   */
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

/** @param {unknown} error */
export function needsAnotherKey(error) {
  return error instanceof HttpError && (error.status === 401 || error.status === 403);
}

/** @param {string} key */
export function rememberKey(key) {
  sessionStorage.setItem(KEY_ITEM, encodeURI(key.trim()));
}

export function hasKey() {
  return Boolean(sessionStorage.getItem(KEY_ITEM));
}

/**
 * @param {string} method
 * @param {string} path Relative, so that a proxy may serve the node under a prefix.
 * @param {string} [body]
 */
export function send(method, path, body) {
  const key = sessionStorage.getItem(KEY_ITEM);
  return fetch(path, {
    method,
    body,
    headers: { "content-type": "application/json", ...(key && { authorization: `Bearer ${key}` }) },
    // Otherwise the browser would answer a 401 with a dialogue of its own.
    credentials: "omit",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
}

/**
 * Returns the reply's JSON, or throws its reason.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body]
 */
export async function request(method, path, body) {
  const response = await send(method, path, JSON.stringify(body));
  const reply = JSON.parse(await response.text(), keepLongNumbers);
  if (!response.ok) throw new HttpError(response.status, reply.error?.reason ?? response.statusText);
  return reply;
}

/**
 * Keeps the digits of a `bigint` or a `numeric` that a JavaScript number would round, as a string.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepLongNumbers(_key, value, context) {
  const source = context?.source ?? "";
  if (typeof value !== "number" || !source) return value;
  const isExact = /^-?\d+$/.test(source) ? Number.isSafeInteger(value) : significantDigits(source) === significantDigits(String(value));
  return isExact ? value : source;
}

/** @param {string} number */
function significantDigits(number) {
  return number.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
}

/**
 * Wraps a request that may be made again before its reply comes. Only the newest reply is handed on.
 * @template Reply
 * @param {HTMLElement} results It is marked as busy until that reply has come.
 * @param {() => Promise<Reply>} ask
 * @param {(reply: Reply) => void} onReply
 */
export function newestOnly(results, ask, onReply) {
  let asked = 0;
  return async () => {
    const turn = ++asked;
    results.ariaBusy = "true";
    const reply = await ask();
    if (turn !== asked) return;
    results.ariaBusy = "false";
    onReply(reply);
  };
}

/**
 * Runs a task for ever, with a pause after each run. It rests while the tab is hidden.
 * @param {() => Promise<void>} task
 */
export async function poll(task) {
  try {
    if (!document.hidden) await task();
  } finally {
    setTimeout(() => poll(task), 2000);
  }
}
