// Requests to the cluster. The token goes in a header, to coordinators only: browsers drop it on the way to a store.

import { parseNpy } from "./picture.js";

const ANSWER_MS = 4000;
export const PICTURE_ANSWER_MS = 8000;
const SILENT_MS = 5000;
const TAKEOVER_MS = 5000;
const RETRY_MS = 250;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A refusal, or status 503 for no answer at all. */
export class Problem extends Error {
  constructor({ status, code, detail, ...extra }) {
    super(detail.startsWith("No answer from") ? "A node of the cluster is not answering." : detail); // The rest is for logs.
    Object.assign(this, { status, code, extra });
  }
}

const noAnswer = () => new Problem({ status: 503, code: "no_answer", detail: "No coordinator is answering." });
const escaped = (scan) => scan.split("/").map(encodeURIComponent).join("/");
export const scanPath = (scan) => `/v1/scans/${escaped(scan)}`;
export const scanLink = (scan) => `#/scans/${escaped(scan)}`;

/** Sends the events "answered" and "silent", with the request's signal and any problem, and "unauthorized". */
export class Api extends EventTarget {
  #token;
  #endpoints;

  constructor(token, endpoints) {
    super();
    this.#token = token;
    this.#endpoints = [...new Set([location.origin, ...endpoints])];
  }

  /** Asks each coordinator in turn until one answers, and stays with that one. Every request here may be repeated. */
  async ask(path, signal, options) {
    const timer = setTimeout(() => this.#tell("silent", signal, noAnswer()), SILENT_MS); // Asking them all may take long.
    try {
      return await this.#askEach(path, signal, options);
    } finally {
      clearTimeout(timer);
    }
  }

  async #askEach(path, signal, { method = "GET", body } = {}) {
    let silence;
    for (const endpoint of this.#endpoints) {
      try {
        const options = { method, body: JSON.stringify(body) };
        const answer = await this.#fetch(endpoint + path, options, signal, ANSWER_MS, (reply) => reply.json());
        this.#answeredBy(endpoint, signal);
        return answer;
      } catch (problem) {
        if (problem.status !== 503) {
          if (problem instanceof Problem) this.#answeredBy(endpoint, signal);
          throw problem;
        }
        if (!silence?.extra.stopped) silence = problem; // That one says the most.
      }
    }
    this.#tell("silent", signal, silence);
    throw silence;
  }

  /** For what a user asked for, which no loop repeats. It outlasts a takeover. */
  async change(method, path, signal, body) {
    for (const untilMs = performance.now() + TAKEOVER_MS; ; await sleep(RETRY_MS)) {
      const isLast = performance.now() > untilMs; // A silent leader can make one round outlast the takeover.
      try {
        return await this.ask(path, signal, { method, body });
      } catch (problem) {
        if (problem.status !== 503 || isLast) throw problem;
      }
    }
  }

  /** A slice, a preview or a cut. A failure may be the store's, so it says nothing about the coordinator. */
  picture(path, signal, answerMs = PICTURE_ANSWER_MS) {
    return this.#fetch(this.#endpoints[0] + path, {}, signal, answerMs, async (reply) => ({
      ...parseNpy(await reply.arrayBuffer()),
      projections: Number(reply.headers.get("Slicefarm-Projections")),
      side: Number(reply.headers.get("Slicefarm-Columns")),
      assumed: JSON.parse(reply.headers.get("Slicefarm-Assumed") ?? "[]"),
      // Only an explicit word makes a preview final.
      partial: path.split("/").at(-2) === "previews" && reply.headers.get("Slicefarm-Partial") !== "false",
    }));
  }

  /** The picture behind a signed link, which needs no token. */
  linked(url, signal) {
    return this.#fetch(url, { headers: {} }, signal, PICTURE_ANSWER_MS, async (reply) => parseNpy(await reply.arrayBuffer()));
  }

  /** A frame's pixels, which come from a store too. */
  pixels(path, signal) {
    return this.#fetch(this.#endpoints[0] + path, {}, signal, PICTURE_ANSWER_MS, (reply) => reply.arrayBuffer());
  }

  #answeredBy(endpoint, signal) {
    this.#endpoints = [endpoint, ...this.#endpoints.filter((other) => other !== endpoint)];
    this.#tell("answered", signal);
  }

  #tell(type, signal, problem) {
    if (!signal.aborted) this.dispatchEvent(new CustomEvent(type, { detail: { signal, problem } }));
  }

  /** An answer may take as long as it likes, but may not stand still for `answerMs`. */
  async #fetch(url, options, signal, answerMs, read) {
    const timeout = new AbortController();
    let timer;
    function waitAnew() {
      clearTimeout(timer);
      timer = setTimeout(() => timeout.abort(), answerMs);
    }
    /** Firefox reports an error if a piped stream is aborted, so the chunks are gathered here. */
    async function whole(reply) {
      const [reader, chunks] = [reply.body.getReader(), []];
      for (let next = await reader.read(); !next.done; next = await reader.read()) {
        waitAnew();
        chunks.push(next.value);
      }
      return new Response(new Blob(chunks), reply);
    }
    try {
      waitAnew();
      const reply = await fetch(url, {
        headers: { Authorization: `Bearer ${this.#token}` },
        ...options,
        cache: "no-store",
        credentials: "omit",
        signal: AbortSignal.any([signal, timeout.signal]),
      });
      waitAnew();
      if (reply.ok) {
        const answer = await read(await whole(reply));
        signal.throwIfAborted(); // An abort does not stop the parsing, and a view that was left must not draw.
        return answer;
      }
      if (reply.status === 401 && !reply.redirected && !options.headers) this.dispatchEvent(new Event("unauthorized"));
      if (reply.headers.get("Content-Type")?.includes("problem+json")) throw new Problem(await reply.json());
      const detail = `The answer was an error (${reply.status}). The coordinator's log may say why.`;
      throw new Problem({ status: 503, code: "unavailable", detail });
    } catch (error) {
      signal.throwIfAborted();
      if (error instanceof Problem) throw error;
      throw noAnswer();
    } finally {
      clearTimeout(timer);
    }
  }
}
